package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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

// cycles cuts the nodes' power together, and mends no other fault.
func (s stage) cycles(nodes ...*node) {
	var cuts []*fault
	for _, n := range nodes {
		cuts = append(cuts, n.crash())
	}
	for _, cut := range cuts {
		cut.heal()
	}
}

func TestADiskWhoseSubstituteTookWritesCountsAsRestored(t *testing.T) {
	for name, c := range map[string]struct{ empty, crashes bool }{"an empty one": {empty: true}, "an older copy": {}, "one whose daemon crashes as it is listed": {true, true}} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withListeners, *plays, func(s stage) {
				s.stormy = true
				swapped, substitute := s.node("a/1"), memfs.New()
				if !c.empty {
					substitute = s.snapshots()[swapped]
				}
				s.keepsWriting(soon)
				third := s.node("a/3")
				third.crash()
				first, second := swapped.crash(), s.node("a/2").crash()
				old, record := s.snapshots(), s.d.record
				swapped.fs = substitute
				first.heal()
				second.heal()
				s.run(2 * soon)
				s.d.exposed = true // a/2 may have lagged
				if c.crashes {
					s.crashesDaemonOnceListed(swapped)
				}
				for end := s.now + restWithin; s.d.boots == 1 && s.now < end; s.run(soon) {
					s.recoverWithout(third)
				}
				s.keepsWriting(3 * soon)
				s.d.exposed = false
				s.powerCut("a", func(n *node) { n.fs = old[n] })
				s.d.record, s.d.epoch, s.d.index = record, 0, 0 // every ledger has gone back, and no other site was told of the boot
				s.staysStopped(6 * soon)
				s.acceptsLoss("a")
				s.failsOver("a")

				s.keepsWriting(2 * soon)
				s.powerCut("a", func(*node) {})
				s.failsOver("a")
			})
		})
	}
}

func (s stage) crashesDaemonOnceListed(n *node) {
	if slices.Contains(s.d.record.Replicas, cluster.Member{Node: n.name, Incarnation: n.incarnation}) {
		n.crashDaemon().heal()
	} else {
		s.after(time.Millisecond, func() { s.crashesDaemonOnceListed(n) })
	}
}

// The other desktops go on, so the empty volumes take writes. The ledger has all of that.
func TestLateVolumesWhoseSubstitutesServedOtherDesktopsNeedNoOperator(t *testing.T) {
	playOn(t, config{sites: []int{5}, failoverAfter: time.Minute}, *plays, func(s stage) {
		for i := range 5 {
			s.create(fmt.Sprint("other", i), "a").idle = true
		}
		s.rest()
		s.keepsWriting(soon)
		late, volumes := ledger.NodesOf(s.d.record.Replicas)[1:], map[*node]*memfs.FS{}
		s.powerCut("a", func(n *node) {
			if slices.Contains(late, n.name) {
				volumes[n], n.fs = n.fs, memfs.New()
			}
		})
		s.staysStopped(3 * soon)
		s.powerCut("a", func(n *node) { n.fs = cmp.Or(volumes[n], n.fs) })
		s.failsOver("a")
	})
}
