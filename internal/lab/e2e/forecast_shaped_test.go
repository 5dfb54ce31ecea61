//go:build external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

func TestForecastsMatchRealMovesOnAShapedLink(t *testing.T) {
	w := newWorld(t, shaped(50))
	w.copyAhead(false, north, south)
	sized := func(p workload.Profile) workload.Profile {
		p.MemoryMiB, p.DiskMiB, p.BaseDataMiB, p.OverlayMiB = 128, diskBytes/mib, baseBytes/mib, 8
		return p
	}
	busy := noisy(128, 2)
	busy.HotMiB, busy.HotPercent, busy.Zipf = 8, 98, 0.8
	for name, p := range map[string]workload.Profile{"office": workload.Default(), "busy": busy} {
		w.each(name, func(w *world) {
			d := w.boot(name, sized(p))
			f, m := foresee(d, south)
			require.InEpsilon(w.t, m.GetBytesSent(), f.GetBytes(), 0.35)
			<-time.After(5 * time.Second) // for the standby to fall behind
			back, _ := foresee(d, north)
			require.Less(w.t, back.GetBytes(), f.GetBytes()/2)
			foresee(d, w.others(d.host())[0])
		})
	}
	w.each("runaway", func(w *world) {
		d := w.boot("runaway", noisy(64, 12))
		w.t.Log(w.fails(refused, "move", d.name, "south", "--dry-run"))
		w.t.Log(d.ends(request(d, south), apiv1.MoveState_MOVE_STATE_REFUSED).GetReason())
	})
}
