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

func TestTheAlarmOfACrashLoopLastsUntilAProcessDoes(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		alarm := func() bool { return s.d.record.GuestTrouble() != "" || s.d.record.CrashLoop() != "" }
		crashes := 0
		crash := func() {
			if p := s.d.running(); p != nil {
				p.crash()
				crashes++
			}
		}
		s.until("there is an alarm", time.Minute, func() bool { crash(); return crashes >= 4 && alarm() })
		s.until("the desktop has crashed at other nodes too", 5*time.Minute, func() bool {
			require.True(s, alarm(), "after %d crashes", crashes)
			crash()
			return crashes >= 12
		})
		s.until("the alarm ends", time.Minute, func() bool { return !alarm() })
		require.NotNil(s, s.d.running())
	})
}

func TestABootThatHangsOnItsNodesDiskGoesElsewhereUnderAnAlarm(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: 2 * shortFailover}, *plays, func(s stage) {
		s.stormy = true
		host := s.d.last.node
		host.bootsHang = true
		hang := host.slowDisk(never)
		s.d.last.crash()
		s.until("there is an alarm", 2*soon, func() bool { return s.d.record.HeldUp() == "the disk of "+string(host.name) })
		s.until("another node runs the desktop", time.Minute, func() bool { return s.d.running() != nil })
		host.bootsHang = false
		hang.heal()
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
