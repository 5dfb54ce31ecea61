package uplink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAGuestsOwnTrafficSharesOnlyItsDirectionWithMoves(t *testing.T) {
	for _, inbound := range []bool{false, true} {
		m := newMesh(t)
		// settles has the guest take all that it is let, until that is within the bounds.
		settles := func(least, most int64) {
			t.Helper()
			var rate int64
			for range 30 {
				rate = 0
				for began := time.Now(); time.Since(began) < time.Second/2; time.Sleep(time.Millisecond) {
					for i := 0; i < 32 && m.links["a/2"].AdmitOutside("ann", inbound, 16<<10); i++ {
						rate += 2 * 16 << 10
					}
				}
				if rate >= least && rate <= most {
					return
				}
			}
			require.Failf(t, "the guest's rate did not settle", "inbound %v: %d is not from %d to %d", inbound, rate, least, most)
		}
		link := goodput(100)
		with, against := [2]cluster.Node{"a/1", "c/1"}, [2]cluster.Node{"c/1", "a/1"}
		if inbound {
			with, against = against, with
		}
		_, done := m.move(against[0], against[1], 1<<40)
		settles(link*8/10, link*12/10)
		done()

		same, done := m.move(with[0], with[1], 1<<40)
		settles(link*4/10, link*6/10)
		require.InEpsilon(t, link/2, same.Status().Rate, 0.2)
		done()
	}
}
