package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestARestartOnASlowDiskWaitsForNoSync(t *testing.T) {
	play(t, func(s stage) {
		host := s.node("a/1")
		host.slowDisk(never)
		s.keepsWriting(soon)
		for _, torn := range []bool{false, false, true} {
			down := host.crashDaemon()
			if name, content := host.segment(s.d); torn {
				f, err := host.fs.Open(name)
				require.NoError(s, err)
				_, err = f.WriteAt([]byte("the start of a record"), int64(len(content)))
				require.NoError(s, err)
			}
			down.heal()
			s.run(recovery)
			s.keepsWriting(time.Second)
		}
		s.neverRebooted()
	})
}

func TestARestartOnASlowDiskInACutoverWaitsForNoSync(t *testing.T) {
	for _, place := range []string{"a/2", "b"} {
		t.Run("to "+place, func(t *testing.T) {
			play(t, func(s stage) {
				s.stormy = true
				host := s.node("a/1")
				s.atStep(handoff.Seal{}, place)
				host.slowDisk(never)
				host.crashDaemon().heal()
				s.d.cancel()
				s.run(2 * soon)
				s.keepsWriting(time.Second)
				s.neverRebooted()
			})
		})
	}
}

func TestAFailoverSaysWhenItMayHaveLostWrites(t *testing.T) {
	recorded := func(s stage, action string) bool {
		return slices.ContainsFunc(s.node("a/3").daemon.agent.State().Events.Others, func(e ledger.Event) bool { return e.Action == action })
	}
	for name, c := range map[string]struct {
		crashed, emptied []cluster.Node
		trusted, doubted bool
	}{
		"one empty disk":                 {emptied: []cluster.Node{"a/1"}},
		"a power cut":                    {crashed: []cluster.Node{"a/1", "a/2", "a/3"}, trusted: true},
		"two sound machines":             {crashed: []cluster.Node{"a/1", "a/2"}},
		"a power cut that emptied a few": {crashed: []cluster.Node{"a/3"}, emptied: []cluster.Node{"a/1", "a/2"}, doubted: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.stormy, s.d.idle = true, true
				s.run(time.Second)
				for _, name := range c.crashed {
					s.node(name).crash()
				}
				for _, name := range c.emptied {
					s.node(name).crashOnto(memfs.New())
				}
				if s.heal(); c.doubted {
					s.staysStopped(3 * soon)
					s.acceptsLoss("a")
				}
				s.rest()
				require.Equal(s, c.trusted, recorded(s, "disk.trusted"))
				require.Equal(s, c.doubted, recorded(s, "disk.doubted"))
				require.Equal(s, c.doubted, !s.d.record.Doubted.IsZero())
			})
		})
	}
}

func TestARebootsLengthCountsTheTimeWithoutAQuorum(t *testing.T) {
	const dark = time.Minute
	outage := func(s stage, crashed ...cluster.Node) time.Duration {
		s.stormy = true
		s.run(soon)
		for _, name := range crashed {
			s.node(name).crash()
		}
		s.run(dark)
		s.rest()
		i := slices.IndexFunc(s.d.record.Stalls, func(stall ledger.Stall) bool { return stall.Rebooted })
		return s.d.record.Stalls[i].Length
	}
	for name, crashed := range map[string][]cluster.Node{"a power cut": {"a/1", "a/2", "a/3"}, "two nodes": {"a/1", "a/2"}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) { require.InDelta(s, dark+soon, outage(s, crashed...), float64(soon)) })
		})
	}
	t.Run("a process that ends with its daemon", func(t *testing.T) {
		playOn(t, config{sites: []int{3}, failoverAfter: 2 * dark}, 1, func(s stage) {
			s.stormy = true
			s.run(soon)
			process := s.d.running()
			process.node.crashDaemon()
			process.crash()
			s.run(dark)
			s.rest()
			require.InDelta(s, dark, s.d.record.Stalls[len(s.d.record.Stalls)-1].Length, float64(soon))
		})
	})
	for name, late := range map[string]time.Duration{"a host that returns after the others": soon, "a host that returns once it has been given up": 2 * large.failoverAfter} {
		t.Run(name, func(t *testing.T) {
			playOn(t, large, 1, func(s stage) {
				s.d.move("a/4")
				host := s.runsOn("a/4", 2*soon)
				s.rest()
				s.stormy = true
				s.run(soon) // for each node to have probed its disk once
				began := s.now
				var voters []*fault
				for _, n := range s.site("a") {
					if f := n.crash(); n != host {
						voters = append(voters, f)
					}
				}
				s.run(dark)
				for _, f := range voters {
					f.heal()
				}
				s.run(late)
				outage := s.now - began
				s.rest()
				require.InDelta(s, outage, s.d.record.Stalls[len(s.d.record.Stalls)-1].Length, float64(soon))
			})
		})
	}
}

func TestDesktopsAreMovedOffASlowPort(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute}, (*plays+3)/4, func(s stage) {
		s.stormy = true
		slow := s.node("a/1")
		slow.portDelay = 100 * time.Millisecond
		s.until("the site notices", noticedWithin, func() bool { return s.ailment("a/1").Cause == ledger.Delayed })
		s.run(20 * time.Second)
		require.Equal(s, slow.name, s.d.record.Host.Node, "a port that is slow for a moment moves nobody")
		s.run(40 * time.Second)
		require.NotEqual(s, slow.name, s.d.record.Host.Node)
		slow.portDelay = 0
		s.until("the drain ends", time.Minute, func() bool { return len(slow.daemon.agent.State().Drains) == 0 })
		s.neverRebooted()
	})
}
