package ferry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestAStreamThatWaitsForItsNextPartHoldsNoneOfTheLink(t *testing.T) {
	const frame, now = 600, clock.Time(time.Hour)
	uplink := policy.Uplink{Rate: 50 * policy.Mbit, CopyAhead: true, OnTime: time.Hour}
	for _, haste := range []snapshots.Haste{snapshots.Spare, snapshots.Modest, snapshots.Soon} {
		var schedule policy.Schedule
		claim := policy.Claim{ID: policy.FlowID{Node: "a/1"}}
		plan := func() []policy.Grant {
			up, _, _ := claim.Tell(now, policy.Unhindered, false)
			schedule.Take(now, up)
			return schedule.Plan(now, uplink)
		}
		claim.Redirect("b/1")
		claim.Want(now, needOf(snapshots.AskPart{Haste: haste, Left: 4096}, frame), now)
		require.Positive(t, plan()[0].Rate)
		require.Positive(t, schedule.InUse())

		claim.Revise(-frame) // as a flow's write does
		plan()
		require.Zero(t, schedule.InUse(), haste)
	}
}

func TestAPartRanksByAllThatItsSnapshotLacks(t *testing.T) {
	need := func(left int64) policy.Need {
		return needOf(snapshots.AskPart{Haste: snapshots.Modest, Left: left}, 1<<20)
	}
	require.True(t, need(1<<20).Outbids(need(1<<30)))
}
