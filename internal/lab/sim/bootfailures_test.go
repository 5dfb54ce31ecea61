package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestABootThatKeepsFailingGoesElsewhereUnderAnAlarm(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.stormy = true
		for _, name := range s.d.record.Copies() {
			s.node(name).bootless = true
		}
		s.d.last.crash()
		s.until("there is an alarm", 2*soon, func() bool { return s.d.record.GuestTrouble() != "" })
		s.until("the spare runs the desktop", 2*time.Minute, func() bool { return s.d.running() != nil && s.d.record.Started })
		require.Empty(s, s.d.record.Unbootable)
	})
}

func TestADesktopThatNoNodeCanBootFindsTheOneThatIsMended(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		first := s.d.last.node
		for _, n := range s.site("a") {
			n.bootless = true
		}
		s.d.last.crash()
		s.until("two nodes have given up", time.Minute, func() bool { return len(s.d.record.Unbootable) == 2 })
		first.bootless = false
		s.until("the desktop runs", 2*time.Minute, func() bool { return s.d.running() != nil })
	})
}

func TestADesktopWhoseProcessKeepsEndingGoesElsewhere(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		host := s.d.last.node
		s.until("another node runs the desktop", time.Minute, func() bool {
			if p := s.d.running(); p != nil && p.node == host {
				p.crash()
			}
			return s.d.running() != nil
		})
	})
}

func TestAStoppedDesktopLeavesAHostThatCannotStoreItsLayers(t *testing.T) {
	play(t, func(s stage) {
		s = s.layered()
		host := s.runsOn("a", soon)
		s.stormy = true
		s.command("a", ledger.SetPower{Name: s.d.name})
		host.daemon.post(func() { host.daemon.agent.Propose(ledger.SetUnstored{Layers: s.d.layers}, nil) })
		s.until("another node has the desktop", 4*soon, func() bool { return s.d.record.Host.Node != host.name && s.d.record.Started })
		require.True(s, s.d.record.Stopped)
	})
}
