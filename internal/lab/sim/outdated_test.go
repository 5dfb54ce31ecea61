package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// onOldLedgers plays a script on each version that this release only replays. Node a/4 has no vote.
func onOldLedgers(t *testing.T, script func(s stage, version int)) {
	for version := 2; version < ledger.OldestServed; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			playOn(t, config{sites: []int{4, 3, 3}, failoverAfter: shortFailover, version: version}, *plays, func(s stage) { script(s, version) })
		})
	}
}

// upgradesAllBut restarts every machine on this release, and leaves one off. It returns once that one's site has given up on it.
func (s stage) upgradesAllBut(late *node) *fault {
	s.stormy = true
	down := late.crash()
	for _, n := range s.nodes {
		n.speaks = 0
	}
	s.cycles(others(s.nodes, late)...)
	s.until("its site has seen that it is gone", restWithin, func() bool {
		d := s.node("a/1").daemon
		return d != nil && d.agent.Dormant() && d.agent.State().Nodes[late.name].Health == ledger.Gone
	})
	return down
}

// proposes gives a command to a daemon that need not serve.
func (s stage) proposes(at *node, c ledger.Command) error {
	o := new(order)
	at.daemon.post(func() { at.daemon.agent.Propose(c, func(err error) { o.done, o.err = true, err }) })
	return s.wait(o)
}

// Under such a ledger each of these orders could once lose writes, or run a desktop twice.
func TestAnOldLedgerRunsNothingAndRefusesEveryOrder(t *testing.T) {
	onOldLedgers(t, func(s stage, version int) {
		down := s.upgradesAllBut(s.node("a/4"))
		leases := see[directory.NotLost](s, to("b"), func(p packet) bool { return p.from.Node.Site() == "a" })
		rec := s.record("a/1")
		for bug, c := range map[string]ledger.Command{
			"declared-lost-site-still-runs":     ledger.Recover{Sighting: rec.Sighting()},
			"declare-lost-resumes-old-state":    ledger.LoseSite{Site: "b"},
			"source-crash-leaves-no-checkpoint": ledger.RequestMove{Name: s.d.name, ID: "1", To: "b"},
			"v3-delete-erases-later-checkpoint": ledger.Purge{Sighting: rec.Sighting()},
			"v3-wrong-word-loses-checkpoint":    ledger.Vouch{Round: s.state("a").Directory.Review.Round},
		} {
			require.ErrorIs(s, s.proposes(s.node("a/1"), c), ledger.ErrTooNew, bug)
		}
		s.staysStopped(30 * time.Second)
		require.Empty(s, leases.packets)
		require.ErrorContains(s, s.node("a/2").daemon.agent.ErrIfOutdated("a"), fmt.Sprintf("version %d, which this release only replays", version))
		require.ErrorContains(s, s.node("a/2").daemon.agent.ErrIfOutdated("b"), "start this release on a/4,")

		down.heal()
		s.runsOn("a", soon+failoverWithin)
		s.rest()
		require.Zero(s, s.record("a/1").Rewound, "a late node is no sign of a restore")
	})
}

func TestAnOldLedgerIsUpgradedOnceTheNodeThatHeldItBackIsLost(t *testing.T) {
	onOldLedgers(t, func(s stage, _ int) {
		s.upgradesAllBut(s.node("a/4"))
		s.writeOff("a/4")
		require.NoError(s, s.proposes(s.node("a/1"), ledger.LoseNode{Node: "a/4"}))
		s.runsOn("a", soon+failoverWithin)
	})
}

func TestADaemonRefusesAnOldLedgerBesideRunningDesktops(t *testing.T) {
	for name, heard := range map[string]bool{"its site answers": true, "its site is too old to": false} {
		t.Run(name, func(t *testing.T) {
			onOldLedgers(t, func(s stage, version int) {
				host, joined := s.node("a/1"), s.state("a").Nodes["a/1"]
				s.stormy, host.speaks, host.trouble.declaredLost = true, 0, true // so that it may give up
				silence := lose[any](s, func(p packet) bool { return !heard && (p.to == host || p.from.Node == host.name) })
				host.crashDaemon().heal()
				s.until("the daemon gives up", soon, func() bool { return host.daemon != nil && host.daemon.dead })
				require.Equal(s, joined.Daemon, s.node("a/2").daemon.agent.State().Nodes["a/1"].Daemon)

				silence.stop()
				host.speaks, host.trouble.declaredLost = version, false
				host.crashDaemon().heal()
				s.runsOn("a/1", soon)
				s.neverRebooted()
			})
		})
	}
}

// A site of the last release answers so while its ledger is in the version before.
func TestASiteWhoseLedgerIsTooOldIsSentNothingUntilItIsUpgraded(t *testing.T) {
	play(t, func(s stage) {
		knowing := func() int {
			return len(slices.DeleteFunc(s.site("a"), func(n *node) bool { return !n.serving() || n.daemon.agent.ErrIfOutdated("b") == nil }))
		}
		answersAsOld := func(only *node) *watch {
			return lose[directory.AmILost](s, to("b"), func(p packet) bool {
				q, _ := p.msg.(directory.AmILost)
				if q.For.Site() != "a" || p.from.Node.Site() != "a" || only != nil && q.For != only.name {
					return false
				}
				p.to.daemon.send(q.For, directory.NotLost{Nonce: q.Nonce, For: q.For, Lease: time.Minute})
				return true
			})
		}
		s.stormy = true
		old := answersAsOld(nil)
		s.cycles(s.site("a")...)
		s.until("all know", restWithin, func() bool { return knowing() == 3 })
		late := others(s.site("a"), s.leader("a"))[0]
		require.ErrorContains(s, late.daemon.agent.ErrIfOutdated("b"), "the ledger of site b is older")
		require.NoError(s, late.daemon.agent.ErrIfOutdated("c"))

		old.stop()
		old = answersAsOld(late) // which then gets the lease from its neighbours
		s.run(2 * soon)
		old.stop()
		s.until("all have heard of the upgrade", soon, func() bool { return knowing() == 0 })
	})
}
