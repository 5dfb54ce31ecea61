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
		// settles has the guest take all that it is let, until that is within the bounds and the rest holds too.
		// A spell in which the guest was kept from asking says nothing of the link, and is not counted.
		settles := func(least, most int64, rest func() bool) {
			t.Helper()
			var rate int64
			for spells, giveUp := 0, time.Now().Add(3*time.Minute); spells < 30 && time.Now().Before(giveUp); {
				var longest time.Duration
				rate = 0
				for began := time.Now(); time.Since(began) < time.Second/2; {
					asked := time.Now()
					for i := 0; i < 32 && m.links["a/2"].AdmitOutside("ann", inbound, 16<<10); i++ {
						rate += 2 * 16 << 10
					}
					time.Sleep(time.Millisecond)
					longest = max(longest, time.Since(asked))
				}
				if rate >= least && rate <= most && rest() {
					return
				} else if longest < 50*time.Millisecond {
					spells++
				}
			}
			require.Failf(t, "the rates did not settle", "inbound %v: the guest's is %d, and should be from %d to %d", inbound, rate, least, most)
		}
		link := goodput(100)
		with, against := [2]cluster.Node{"a/1", "c/1"}, [2]cluster.Node{"c/1", "a/1"}
		if inbound {
			with, against = against, with
		}
		_, done := m.move(against[0], against[1], 1<<40)
		settles(link*8/10, link*12/10, func() bool { return true })
		done()

		same, done := m.move(with[0], with[1], 1<<40)
		settles(link*4/10, link*6/10, func() bool {
			rate := same.Status().Rate
			return rate >= link*4/10 && rate <= link*6/10
		})
		done()
	}
}
