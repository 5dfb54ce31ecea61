package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// fill creates desktops at site a until it refuses one, and returns the reason.
func (s stage) fill() error {
	for i := 0; ; i++ {
		s.create(fmt.Sprint("filler", i), "a")
		if err := s.wait(s.orders[len(s.orders)-1]); err != nil {
			s.rest()
			return err
		}
	}
}

func TestFullSiteRefusesAndCanFailAnyNodeOver(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		const room = 5
		playOn(t, config{sites: []int{nodes, 3}, failoverAfter: shortFailover, room: room}, *plays, func(s stage) {
			err := s.fill()
			require.ErrorIs(s, err, ledger.ErrFull)
			require.ErrorContains(s, err, "fail a node over")
			require.GreaterOrEqual(s, len(s.holders), room*(nodes-1)-1)

			// Only peers that are not heirs hear the last writes, so the newest disks are where the memory is not.
			victim := pick(s.world, s.site("a")...)
			lose[replica.Append](s, from(victim.name), func(p packet) bool {
				return s.named(p.msg.(replica.Append).Disk()).record.Heir == p.to.name
			})
			s.run(300 * time.Millisecond)
			victim.die()
			s.net.taps = nil
		})
	}
}

func TestAFullSiteThatAFailoverHasLeftUnevenCanFailAnotherNodeOver(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		playOn(t, config{sites: []int{nodes, 3}, failoverAfter: shortFailover, room: 4}, *plays, func(s stage) {
			require.ErrorIs(s, s.fill(), ledger.ErrFull)
			s.stormy = true
			for _, victim := range s.site("a")[:3] {
				down := victim.crash()
				s.run(s.failoverAfter)
				s.until("every desktop runs", 4*failoverWithin, func() bool {
					return !slices.ContainsFunc(s.desktops, func(d *desktop) bool { return d.exists() && d.running() == nil })
				})
				down.heal()
				s.rest()
			}
		})
	}
}

func TestFullSiteOutlivesOverlappingFaults(t *testing.T) {
	script := func(s stage) {
		require.ErrorIs(s, s.fill(), ledger.ErrFull)
		s.stormy = true
		backups := s.backups()
		for range 12 {
			if f := s.strike(pick(s.world, s.site("a")...), backups); f != nil {
				s.after(s.between(0, 3*s.failoverAfter), f.heal)
			}
			s.run(s.between(0, 2*s.failoverAfter))
			s.noteRepairs()
		}
	}
	for _, nodes := range []int{3, 5} {
		cfg := config{sites: []int{nodes, 3}, failoverAfter: 2 * time.Second, room: 2}
		playOn(t, cfg, 2**plays, script)
		const onceFailed = 9012
		require.NoError(t, staged(cfg, script)(onceFailed, nil))
	}
}

func TestDesktopForWhichNoNodeHasMemoryWaitsForSome(t *testing.T) {
	const room, survivors = 4, 4
	playOn(t, config{sites: []int{survivors + 2, 3}, failoverAfter: shortFailover, room: room}, *plays, func(s stage) {
		require.ErrorIs(s, s.fill(), ledger.ErrFull)
		s.stormy = true
		s.node("a/6").die()
		s.run(soon)
		s.node("a/1").crash()
		s.run(s.failoverAfter + failoverWithin)
		waiting := slices.DeleteFunc(slices.Clone(s.desktops), func(d *desktop) bool { return !d.exists() || d.running() != nil })
		require.Len(s, waiting, len(s.holders)-survivors*room)

		// Memory comes free on the one node that has no copy of the first of them.
		i := slices.IndexFunc(s.desktops, func(d *desktop) bool {
			return d.running() != nil && !slices.Contains(waiting[0].record.Copies(), d.last.node.name)
		})
		for _, d := range waiting[1:] {
			d.power(false)
		}
		s.run(time.Second)
		s.desktops[i].power(false)
		s.until("the desktop runs", soon, func() bool { return waiting[0].running() != nil })
	})
}

func TestCopiesGoOnlyToNodesThatHaveTheDisk(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		report := func(name cluster.Node, free int64) {
			s.node(name).daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: free})
			s.run(soon)
		}
		report("a/4", 0)
		bob := s.create("bob", "a")
		s.rest()
		require.NotContains(s, bob.record.Copies(), cluster.Node("a/4"))

		report("a/3", 0)
		s.create("cy", "a")
		require.ErrorContains(s, s.wait(s.orders[len(s.orders)-1]), "has 0 B of 1.0 TiB of disk free")
		report("a/3", 1<<30)
		cy := s.create("cy", "a")
		s.rest()
		require.NotNil(s, cy.running())
	})
}

func TestPeersThatTheHostCannotReachAreReplaced(t *testing.T) {
	playOn(t, config{sites: []int{5, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.d.limit = s.failoverAfter + time.Second
		s.net.listen(func(p packet) bool {
			return laneOf(p.msg) == bulk && p.from.Node == "a/1" && (p.to.name == "a/2" || p.to.name == "a/3")
		})
		s.run(s.failoverAfter)
		s.keepsWriting(time.Second)
		s.rest()
		require.ElementsMatch(s, []cluster.Node{"a/1", "a/4", "a/5"}, s.d.record.Copies())
		require.Empty(s, s.d.record.Shunned)
		s.neverRebooted()
	})
}

func TestHostThatReachesNoOtherDiskGivesItsDesktopUp(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.d.limit = 2 * s.failoverAfter
		s.node("a/1").loseLane(bulk)
		s.run(s.failoverAfter)
		s.neverRebooted()
		require.NotEqual(s, s.node("a/1"), s.failsOver("a"))
		s.keepsWriting(time.Second)
	})
}
