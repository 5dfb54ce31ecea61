package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

const never = time.Hour // for a sync

// smallSpills is a world in which one spill is all that a host may be ahead of its disk.
var smallSpills = config{sites: []int{3, 3}, failoverAfter: 2 * shortFailover, spillLimit: 1}

// hangs hangs the host's disk, and waits for the site to hear what that does.
func (s stage) hangs() *fault {
	s.stormy = true
	f := s.node("a/1").slowDisk(never)
	s.until("the site hears that writes wait", 2*soon, func() bool { return s.d.record.HeldUp() == "the disk of a/1" })
	return f
}

func TestADesktopWhoseHostsDiskHangs(t *testing.T) {
	t.Run("is moved with its memory", func(t *testing.T) {
		playOn(t, smallSpills, *plays, func(s stage) {
			s.hangs()
			s.until("it leaves", soon, func() bool { return s.d.record.Host.Node != "a/1" })
			s.keepsWriting(soon)
			require.Empty(s, s.d.record.HeldUp())
			s.neverRebooted()
		})
	})
	t.Run("boots elsewhere if it cannot be moved", func(t *testing.T) {
		playOn(t, smallSpills, *plays, func(s stage) {
			defer lose[round](s).stop()
			s.hangs()
			end := s.node("a/1").afflict()
			require.NotEqual(s, s.node("a/1"), s.failsOver("a"))
			end()
			s.keepsWriting(time.Second)
		})
	})
	t.Run("goes on where it is if the disk comes back", func(t *testing.T) {
		playOn(t, smallSpills, *plays, func(s stage) {
			defer lose[round](s).stop()
			s.hangs().heal()
			s.keepsWriting(s.failoverAfter + soon)
			require.Empty(s, s.d.record.HeldUp())
			s.neverRebooted()
		})
	})
	t.Run("boots elsewhere if a read never ends", func(t *testing.T) {
		play(t, func(s stage) {
			host := s.node("a/1")
			defer host.afflict()()
			lose[round](s) // a real guest cannot be paused while its read waits
			host.daemon.agent.Replica(s.d.name).Reading()
			require.NotEqual(s, host, s.failsOver("a"))
		})
	})
}

func TestDisksThatAllHangRebootNobody(t *testing.T) {
	playOn(t, smallSpills, *plays, func(s stage) {
		s.stormy = true
		for _, n := range s.site("a") {
			n.slowDisk(never)
		}
		s.run(3 * s.failoverAfter)
		s.rest()
		s.neverRebooted()
	})
}

// diskOutages are the ways in which a disk takes no write.
var diskOutages = map[string]func(*node) *fault{
	"a hang": func(n *node) *fault { return n.slowDisk(never) },
	"errors": func(n *node) *fault { return n.failSyncs(1) },
}

func TestTheHostWhoseDiskReturnsLastFromASharedFaultKeepsItsDesktop(t *testing.T) {
	for name, begin := range diskOutages {
		t.Run(name, func(t *testing.T) {
			playOn(t, smallSpills, *plays, func(s stage) {
				s.stormy = true
				begin(s.node("a/1"))
				others := []*fault{begin(s.node("a/2")), begin(s.node("a/3"))}
				ended := s.node("a/1").daemon.agent.Replica(s.d.name).Reading()
				s.run(2 * s.failoverAfter)
				for _, f := range others {
					f.heal()
				}
				s.run(soon)
				ended()
				s.rest()
				s.neverRebooted()
			})
		})
	}
}

func TestAHostWaitsForItsDrainOnlyWhileThatMakesProgress(t *testing.T) {
	slowDrain := func(s stage, left func() (bytes int64, session int)) (end func()) {
		s.remaining = func(string) (int64, int, bool) { bytes, session := left(); return bytes, session, true }
		stop := lose[round](s).stop
		s.hangs()
		return stop
	}
	for name, prepare := range map[string]func(stage) (left func() (int64, int)){
		"slow": func(s stage) func() (int64, int) { return func() (int64, int) { return int64(never - s.now), 1 } },
		"slow to hash": func(s stage) func() (int64, int) {
			began := s.now
			s.passed = func() int64 {
				return s.d.record.Spec.MemoryBytes * int64((s.now-began)/time.Millisecond) / (4 * s.failoverAfter).Milliseconds()
			}
			return func() (int64, int) { return 1, 1 }
		},
		"slow, and begun again": func(s stage) func() (int64, int) {
			began, length := s.now, 2*s.failoverAfter-soon
			return func() (int64, int) { return int64(never - (s.now-began)%length), int((s.now - began) / length) }
		},
		"slow, after drains that were called off": func(s stage) func() (int64, int) {
			rounds := lose[round](s)
			defer rounds.stop()
			for range ledger.Replication {
				s.command("a", ledger.StartDrain{Node: "a/1"})
				s.until("the drain asks for a move", soon, func() bool { return s.record("a/1").Pending() != nil })
				s.command("a", ledger.EndDrain{Node: "a/1"})
				s.until("that is cancelled", soon, func() bool { return s.record("a/1").Pending() == nil })
			}
			return func() (int64, int) { return int64(never - s.now), 1 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, smallSpills, *plays, func(s stage) {
				end := slowDrain(s, prepare(s))
				s.run(3 * s.failoverAfter)
				end()
				s.until("it leaves", 2*soon, func() bool { return s.d.record.Host.Node != "a/1" })
				s.neverRebooted()
			})
		})
	}
	t.Run("stuck", func(t *testing.T) {
		playOn(t, smallSpills, *plays, func(s stage) {
			defer s.node("a/1").afflict()()
			slowDrain(s, func() (int64, int) { return 1, 1 })
			s.run(soon)
			require.NotEqual(s, s.node("a/1"), s.failsOver("a"))
		})
	})
	t.Run("for ever beginning again", func(t *testing.T) {
		playOn(t, smallSpills, *plays, func(s stage) {
			defer s.node("a/1").afflict()()
			s.passed = func() int64 { return s.d.record.Spec.MemoryBytes * int64(s.now/(soon/4)) }
			slowDrain(s, func() (int64, int) { return 1, int(s.now / (soon / 4)) })
			s.run(2 * soon)
			require.NotEqual(s, s.node("a/1"), s.failsOver("a"))
		})
	})
}

// leavesFullHost fills the host's disk, so that the first of the given operations on the replica fails, and every write after it.
func (s stage) leavesFullHost(first memfs.Op) (left bool) {
	s.stormy, s.d.idle = true, true
	s.run(time.Second)
	host, full := s.node("a/1"), false
	for _, n := range s.site("a") {
		n.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: 1 << 39})
	}
	host.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40})
	segment, _ := host.segment(s.d)
	host.failDisk("the disk is full, but for the ledger's reserve", func(op memfs.Op, name string) error {
		if name == segment && (op == first || full && op == memfs.OpWrite) {
			full = true
			return syscall.ENOSPC
		}
		return nil
	})
	s.d.idle = false
	s.run(2 * soon)
	require.True(s, full)
	left = s.d.record.Host.Node != host.name
	s.heal()
	host.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: 1 << 39})
	s.rest()
	s.neverRebooted()
	return left
}

func TestADesktopWhoseWriteHasMetAFullDiskLeavesWithItsMemory(t *testing.T) {
	patient := config{sites: []int{3, 3}, failoverAfter: 4 * shortFailover}
	playOn(t, patient, *plays, func(s stage) { require.True(s, s.leavesFullHost(memfs.OpWrite)) })

	t.Run("on a file system that needs room to overwrite", func(t *testing.T) {
		playOn(t, patient, *plays, func(s stage) { require.True(s, s.leavesFullHost(memfs.OpSync)) })
	})
}

func TestAHostWhosePeersAreAsFullKeepsItsDesktop(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		report := func(free int64) {
			for _, n := range s.site("a") {
				n.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: free})
			}
		}
		report(0)
		host := s.node("a/1")
		segment, _ := host.segment(s.d)
		host.failDisk("the disk is full, but for the ledger's reserve", func(op memfs.Op, name string) error {
			if op == memfs.OpWrite && name == segment {
				return syscall.ENOSPC
			}
			return nil
		})
		s.run(3 * s.failoverAfter)
		s.heal()
		report(1 << 39)
		s.rest()
		s.neverRebooted()
	})
}

func TestAHostWhoseLedgerHasSpentItsReserveStaysUpToBeDrained(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: 4 * shortFailover}, *plays, func(s stage) {
		s.stormy = true
		host := s.node("a/1")
		for _, n := range s.site("a") {
			n.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: 1 << 39})
		}
		host.fillDisk()
		host.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40})
		s.until("ann leaves", 2*s.failoverAfter, func() bool { return s.d.record.Host.Node != host.name })
		s.keepsWriting(soon)
		s.neverRebooted()
		require.NotEqual(s, ledger.Up, s.node("a/2").daemon.agent.State().Nodes[host.name].Health)
		host.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: 1 << 39})
	})
}

func TestAHostThatIsTooFullForOthersWritesStaysUpToBeDrained(t *testing.T) {
	play(t, func(s stage) {
		s.stormy, s.d.idle = true, true
		bob := s.create("bob", "a")
		s.rest()
		host := s.node("a/1")
		require.NotEqual(s, host.name, bob.record.Host.Node)
		s.stormy = true
		for _, n := range s.site("a") {
			n.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: 1 << 39})
		}
		host.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40})
		segment, _ := host.segment(bob)
		host.failDisk("the disk is full, but for the ledger's reserve", func(op memfs.Op, name string) error {
			if op == memfs.OpWrite && name == segment {
				return syscall.ENOSPC
			}
			return nil
		})
		s.until("ann leaves", 2*soon, func() bool { return s.d.record.Host.Node != host.name })
		s.neverRebooted()
		host.daemon.agent.ReportSpace(ledger.Space{Size: 1 << 40, Free: 1 << 39})
	})
}

func TestAHostThatReachesNeitherPeerInASiteOfThree(t *testing.T) {
	t.Run("is named, and gives its desktop up", func(t *testing.T) {
		play(t, func(s stage) {
			s.d.limit = 2 * s.failoverAfter
			s.node("a/1").loseLane(bulk)
			s.run(s.failoverAfter - time.Second)
			require.Contains(s, s.d.record.HeldUp(), "the network port of a/1")
			s.neverRebooted()
			require.NotEqual(s, s.node("a/1"), s.failsOver("a"))
			s.keepsWriting(time.Second)
		})
	})
	for name, begin := range map[string]func(*node){
		"keeps it if the peers do not reach each other": func(n *node) { n.loseLane(bulk) },
		"keeps it if the peers' disks hang":             func(n *node) { n.slowDisk(never) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.stormy = true
				for _, name := range []cluster.Node{"a/2", "a/3"} {
					begin(s.node(name))
				}
				s.run(4 * s.failoverAfter)
				s.rest()
				s.neverRebooted()
			})
		})
	}
}

func TestSpillsTakeWhatTheyAreCountedAs(t *testing.T) {
	const limit, pageSize = 96 << 10, 4096
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute, spillLimit: limit}, *plays, func(s stage) {
		s.stormy = true
		defer lose[round](s).stop()
		host, writes := s.node("a/1"), s.d.writes
		host.slowDisk(never)
		s.until("writes wait", time.Minute, host.daemon.agent.Replica(s.d.name).Hung)
		var taken int64
		dir := "spills/" + s.d.name + "." + s.d.id
		names, err := host.ram.List(dir)
		require.NoError(s, err)
		for _, name := range names {
			f, err := host.ram.Open(dir + "/" + name)
			require.NoError(s, err)
			size, _ := f.Size()
			taken += (size+pageSize-1)/pageSize*pageSize + pageSize
		}
		require.Less(s, taken, int64(limit*5/4))
		require.Less(s, 4*len(names), s.d.writes-writes, "small writes share files")
		host.diskDelay = 0
		host.crashDaemon().heal()
		next[replica.Probe](s)
	})
}

// No failover can be recorded meanwhile, so one that was asked for would come just as the fault ends.
func TestAHostWhoseDiskIsOutWhileAPeerIsDownKeepsItsDesktop(t *testing.T) {
	for name, begin := range diskOutages {
		t.Run(name, func(t *testing.T) {
			playOn(t, smallSpills, *plays, func(s stage) {
				s.stormy = true
				s.node("a/3").crashDaemon()
				own := begin(s.node("a/1"))
				ended := s.node("a/1").daemon.agent.Replica(s.d.name).Reading()
				s.run(2 * s.failoverAfter)
				own.heal()
				ended()
				s.run(soon)
				s.rest()
				s.neverRebooted()
			})
		})
	}
}

func TestAGuestThatDoesNotRunIsToldOfAndLeftAlone(t *testing.T) {
	play(t, func(s stage) {
		const why = "its process does not answer"
		told := func() (actions []string) {
			for e := range s.node("a/1").daemon.agent.State().Events.Backward {
				if e.Action == ledger.ActionHeld || e.Action == ledger.ActionRunning {
					actions = append(actions, e.Action)
				}
			}
			return actions
		}
		guest := s.d.processes[len(s.d.processes)-1]
		guest.trouble = why
		s.keepsWriting(time.Second)
		guest.trouble = ""
		s.keepsWriting(2 * time.Second)
		require.Empty(s, told(), "a moment's trouble is no news")

		guest.trouble = why
		s.until("the site hears of it", 2*soon, func() bool { return s.d.record.GuestTrouble() == why })
		s.keepsWriting(s.failoverAfter + soon)
		guest.trouble = ""
		s.until("the site hears of its end", soon, func() bool { return s.d.record.GuestTrouble() == "" })
		s.keepsWriting(time.Second)
		require.Equal(s, []string{ledger.ActionRunning, ledger.ActionHeld}, told())
		s.neverRebooted()
	})
}
