package disk

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAWriteThatWaitedForRoomIsOnRecord(t *testing.T) {
	handles := newSite(t, nil)
	d := diskAt(t, handles, 8*page.Size, patchy(8))
	leave := func(free int64) {
		for node, h := range handles {
			require.Eventually(t, func() (known bool) {
				space := ledger.Space{Size: 1 << 40, Free: free}
				h.Do(func() { h.Agent.ReportSpace(space) })
				d.site.Do(func() { known = d.site.Agent.State().Nodes[node].Space == space })
				return known
			}, time.Minute, time.Millisecond)
		}
	}
	leave(1 << 20)
	written := make(chan error, 1)
	go func() { written <- d.WriteAt(t.Context(), bytes.Repeat([]byte{9}, page.Size), 0) }()
	require.Never(t, func() bool { return len(written) > 0 }, 2*handoff.MaxFreeze, 10*time.Millisecond)
	waiting := time.Now().Add(-handoff.MaxFreeze)
	leave(1 << 39)
	require.NoError(t, <-written)

	covers := func(s ledger.Stall) bool { return s.Ended.After(waiting) && s.Ended.Add(-s.Length).Before(waiting) }
	require.Eventually(t, func() bool { return slices.ContainsFunc(d.site.Record(d.name).Stalls, covers) }, time.Minute, 10*time.Millisecond, "no stall")
}
