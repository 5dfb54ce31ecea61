package sim

import (
	"testing"

	"github.com/driftdesk/driftdesk/internal/control/logbook"
)

func TestASnapshotFromAPlannedRebootCountsAsRestored(t *testing.T) {
	for name, both := range map[string]bool{"listeners know both boots": true, "they know only the later": false} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withListeners, *plays, func(s stage) {
				s.stormy = true
				s.keepsWriting(soon)
				s.node("a/3").crash()
				deaf := lose[logbook.Entered](s, to("b"))
				if both {
					deaf.stop()
				}
				s.run(2 * soon)
				n := s.node("a/2")
				off := n.shutDown(n.crash)
				s.until("it has stopped", soon, func() bool { return n.daemon == nil })
				old := s.snapshots()
				deaf.stop()
				off.heal()
				s.keepsWriting(3 * soon)
				s.powerCut("a", func(n *node) {
					if n.name != "a/3" {
						n.fs = old[n]
					}
				})
				s.staysStopped(6 * soon)
				s.acceptsLoss("a")
				s.failsOver("a")
			})
		})
	}
}
