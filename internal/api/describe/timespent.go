package describe

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var punctualities = map[ledger.Punctuality]apiv1.Punctuality{
	ledger.OnTime: apiv1.Punctuality_PUNCTUALITY_ON_TIME,
	ledger.Late:   apiv1.Punctuality_PUNCTUALITY_LATE,
}

// describeTime says what a move has taken, and where that went. A timeline ends with the last delta, and is by
// another clock than the arrival, so sending is given whatever makes the parts add up.
func (v View) describeTime(out *apiv1.Move, m *ledger.Move, t ledger.Timeline) {
	now := time.Now()
	took := m.Took(now)
	out.Took, out.Punctuality = durationpb.New(took), punctualities[m.Punctuality(v.Due, now)]
	if t == (ledger.Timeline{}) {
		return
	}
	queued := min(t.Queued, took)
	held := min(t.Held, took-queued)
	out.TimeSpent = &apiv1.TimeSpent{
		Queued: durationpb.New(queued), Sending: durationpb.New(took - queued - held), Held: durationpb.New(held), QueuedAt: string(t.QueuedAt), HeldBy: t.HeldBy,
	}
}
