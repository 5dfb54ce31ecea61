package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// The power goes at any phase of the nodes' probes of their disks. The host comes back with the others, or once they have given it up.
func TestARebootAfterAPowerCutIsListedWithBoundsThatHold(t *testing.T) {
	for _, late := range []time.Duration{0, soon, 2 * large.failoverAfter} {
		playOn(t, large, 2**plays, func(s stage) {
			s.tour("a/4")
			s.rest()
			s.stormy = true
			s.run(soon + s.between(0, soon))
			for _, n := range s.site("a")[:3] {
				s.after(soon, n.crash().heal)
			}
			s.node("a/4").crash()
			s.run(soon + late)
			s.listsItsRebootTruly()
		})
	}
}

func TestARebootIsListedWholeThoughItsLeadersNewsWaited(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: defaultFailover}, 4**plays, func(s stage) {
		leader := s.leader("a")
		host := s.site("a")[(slices.Index(s.site("a"), leader)+1)%3]
		if s.record("a/1").Host.Node != host.name {
			s.tour(string(host.name))
		}
		s.stormy = true
		hung := leader.slowDisk(never)
		off := host.crash()
		leader.daemon.post(func() { leader.daemon.agent.Propose(ledger.Barrier{}, nil) }) // which cannot be committed
		s.run(4 * soon)
		hung.heal()
		s.run(time.Second)
		off.heal()
		s.rest()
		listed := s.d.record.Stalls[len(s.d.record.Stalls)-1]
		require.InDelta(s, s.d.longest, listed.Length, float64(s.d.longest/20+bootBlur), "a clock may be 5% out")
	})
}

func TestARebootAfterAQuickRestartIsListedWithBoundsThatHold(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.run(soon + s.between(0, soon))
		for _, n := range s.site("a") {
			s.after(500*time.Millisecond, n.crash().heal)
		}
		s.run(time.Second)
		s.listsItsRebootTruly()
	})
}

func TestARebootAfterAQuickWipeIsListedWithBoundsThatHold(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.after(600*time.Millisecond, s.node("a/1").crashOnto(memfs.New()).heal)
		s.run(time.Second)
		s.listsItsRebootTruly()
	})
}

// With a second node down, no leader can mark the host as silent, and its empty disk has no date.
func TestARebootAfterAWipeWithNoQuorumIsListedWithBoundsThatHold(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.after(4*soon, s.node("a/2").crashDaemon().heal)
		s.after(4*soon, s.node("a/1").crashOnto(memfs.New()).heal)
		s.run(4*soon + time.Second)
		s.rest()
		listed := s.d.record.Stalls[len(s.d.record.Stalls)-1]
		require.True(s, listed.Rebooted)
		openbug.Shows(t, "wipe-without-quorum-understates-reboot", func(t openbug.T) {
			require.Greater(t, listed.Length+listed.Slack, s.d.longest-bootBlur)
		})
	})
}

// A boot is dated by its entry in the ledger, and clocks drift.
const bootBlur = 250 * time.Millisecond

func (s stage) listsItsRebootTruly() {
	s.rest()
	listed := s.d.record.Stalls[len(s.d.record.Stalls)-1]
	require.Less(s, listed.Length, s.d.longest+bootBlur)
	for e := range s.state(s.d.record.Site).Events.Backward {
		if e.Action == ledger.ActionRebooted && e.Length == listed.Length {
			require.Equal(s, listed.Slack > 0, strings.Contains(e.Detail, "at least"), e.Detail)
		}
	}
	require.Greater(s, listed.Length+listed.Slack, s.d.longest-bootBlur)
}
