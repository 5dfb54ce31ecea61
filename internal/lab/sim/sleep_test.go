package sim

import (
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestSeedsWithSleep(t *testing.T) {
	eachSeed(t, *seeds, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			w.sleepy = true
			chaos(w)
		})
	})
}

// sleeps puts the desktop to sleep, and returns the node that has the second copy.
func (s stage) sleeps() *node {
	require.NoError(s, s.wait(s.d.sleep()))
	s.until("the desktop is asleep", soon, func() bool { return s.d.record.Asleep() && s.d.record.Started })
	return s.node(s.d.record.Bed.Holders[1].Node)
}

func (s stage) wakes(place string) {
	s.d.wake()
	s.runsOn(place, s.failoverAfter+failoverWithin+soon)
	s.keepsWriting(time.Second)
}

// bootsInsteadOfWaking waits for a reboot that has the cause.
func (s stage) bootsInsteadOfWaking(cause string) {
	s.d.wake()
	s.until("the desktop boots", 4*soon, func() bool { return s.d.boots == 2 && s.d.record.Started })
	last := s.d.record.Stalls[len(s.d.record.Stalls)-1]
	require.True(s, last.Rebooted)
	require.Contains(s, last.Cause, cause)
}

func TestASleeperOutlivesEachOfItsNodesAndAPowerCut(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.sleeps()
		for range 3 {
			host := s.node(s.d.record.Host.Node)
			lost := host.crashOnto(memfs.New())
			s.until("two other nodes have the save", s.failoverAfter+failoverWithin, func() bool { return !s.d.record.Bed.Has(host.name) })
			lost.heal()
			s.rest()
		}
		for _, n := range s.site("a") {
			s.after(time.Second, n.crash().heal)
		}
		s.rest()
		s.wakes("a")
		s.neverRebooted()
		require.Empty(s, s.d.record.Stalls)
	})
}

func TestASleeperMovesWithNoProcessAndIsOnTwoNodesAsItArrives(t *testing.T) {
	play(t, func(s stage) {
		s.sleeps()
		for _, to := range []string{"b", "b/3", "c"} {
			s.run(time.Second)
			s.d.move(to)
			s.until("it has arrived", 2*soon, func() bool {
				require.Empty(s, slices.DeleteFunc(slices.Clone(s.d.processes), (*process).Exited))
				return within(to)(s.node(s.d.record.Host.Node)) && s.d.record.Attempt == nil
			})
			require.GreaterOrEqual(s, len(s.d.record.Bed.Holders), ledger.SaveCopies)
		}
		s.node(s.d.record.Host.Node).crash()
		s.wakes("c")
		s.neverRebooted()
	})
}

func TestAHostThatDiesBeforeTheSaveIsVoidCostsNoMemory(t *testing.T) {
	play(t, func(s stage) {
		s.sleeps()
		s.run(2 * time.Second)
		host := s.node("a/1")
		s.stormy, host.bootsHang = true, true
		s.d.wake()
		s.run(time.Second)
		unheard := lose[consensus.Raft](s, from(host.name))
		host.bootsHang = false
		s.until("a process has the memory", soon, func() bool { return slices.ContainsFunc(host.guests, func(p *process) bool { return p.epoch != 0 }) })
		s.staysStopped(200 * time.Millisecond)
		host.crash()
		unheard.stop()
		s.runsOn("a", 2*s.failoverAfter+failoverWithin)
		s.neverRebooted()
	})
}

func TestAHostThatDiesJustAfterTheWakingIsAnOrdinaryFailover(t *testing.T) {
	play(t, func(s stage) {
		s.sleeps()
		s.d.wake()
		s.stormy = true
		s.runsOn("a/1", soon).crash()
		s.failsOver("a")
	})
}

func TestADaemonThatRestartsAtAnyStepOfSleepRebootsNobody(t *testing.T) {
	play(t, func(s stage) {
		host := s.node("a/1")
		for _, reached := range []func(*ledger.Desktop) bool{
			(*ledger.Desktop).Dozing,
			func(d *ledger.Desktop) bool { return d.Save != nil },
			(*ledger.Desktop).Asleep,
		} {
			s.d.sleep()
			s.until("the step is reached", soon, func() bool { return reached(s.d.record) })
			host.crashDaemon().heal()
			s.until("the desktop is asleep", 2*soon, func() bool { return s.d.record.Asleep() })
			s.rest()
			s.run(time.Second)
			s.d.wake()
			s.until("a process is bound", soon, func() bool { return slices.ContainsFunc(host.guests, func(p *process) bool { return p.epoch != 0 }) })
			host.crashDaemon().heal()
			s.rest()
			s.runsOn("a/1", 0)
		}
		s.neverRebooted()
		require.Equal(s, 3, s.d.wakings)
	})
}

func TestADozeThatCannotEndInSleepLeavesTheDesktopRunning(t *testing.T) {
	for name, hinder := range map[string]func(stage){
		"a connection": func(s stage) { s.d.wake() },
		"a move":       func(s stage) { s.d.move("b") },
		"full disks": func(s stage) {
			for _, n := range s.site("a")[1:] {
				n.failDisk("no save fits", func(_ memfs.Op, name string) error {
					if strings.HasPrefix(name, savesDir) {
						return syscall.ENOSPC
					}
					return nil
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.d.sleep()
				s.until("the desktop dozes", soon, func() bool { return s.d.record.Dozing() })
				hinder(s)
				s.until("it stops dozing", 2*soon, func() bool { return !s.d.record.Dozing() })
				if s.rest(); s.d.record.Asleep() { // the order came too late, which is as good
					require.NotEqual(s, "full disks", name)
					s.wakes("")
				}
				s.keepsWriting(time.Second)
				s.neverRebooted()
			})
		})
	}
}

func TestASaveWaitsForItsHoldersAndIsGivenUpOnlyOnceBothLackIt(t *testing.T) {
	playOn(t, config{sites: []int{5}, failoverAfter: shortFailover}, *plays, func(s stage) {
		second := s.sleeps()
		s.rest()
		s.stormy, s.savesAtRisk = true, true
		away := second.crash()
		s.must(s.node("a/1").fs.RemoveAll(savesDir))
		s.d.wake()
		s.staysStopped(3 * s.failoverAfter)
		require.True(s, s.d.record.Waking())
		s.must(second.fs.RemoveAll(savesDir))
		away.heal()
		s.until("the save is given up", time.Minute, func() bool { return s.d.record.Save == nil })
		s.bootsInsteadOfWaking("no sound copy")
	})
}

func TestNothingWritesToASleepersDisk(t *testing.T) {
	play(t, func(s stage) {
		s.sleeps()
		var answer error
		host := s.node("a/1").daemon
		host.post(func() {
			host.agent.Write(s.d.name, s.d.record.Epoch, []store.Block{newHistory().begin(s.world, 0).content}, false, func(err error) { answer = err })
		})
		s.run(time.Second)
		require.ErrorIs(s, answer, replica.ErrFenced)
		require.ErrorIs(s, s.wait(s.d.order(ledger.SetHardware{Name: s.d.name, MemoryBytes: 1, DiskBytes: s.d.spec().DiskBytes})), ledger.ErrAsleep)
		s.wakes("a/1")
		s.neverRebooted()
	})
}

func TestASaveNeverRunsOnAnotherDisk(t *testing.T) {
	play(t, func(s stage) {
		s.sleeps()
		s.rest()
		s.savesAtRisk = true
		write, host := s.d.disk.begin(s.world, 0), s.node("a/1").daemon
		host.post(func() {
			host.agent.Replica(s.d.name).Writer().Write([]store.Block{write.content}, false, func(error) {})
		}) // past the agent, as no caller can
		s.run(time.Second)
		s.bootsInsteadOfWaking("its disk was not the one")
	})
}

func TestAStopOrADeletionEndsASaveOnEveryNode(t *testing.T) {
	for name, end := range map[string]func(*desktop){
		"stop":   func(d *desktop) { d.power(false) },
		"delete": func(d *desktop) { d.trash(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				away := s.sleeps().crash()
				end(s.d)
				s.until("the save is void", soon, func() bool { return s.d.record.Off() })
				away.heal()
				s.d.restore()
				s.rest()
				s.d.power(true)
				s.failsOver("a")
			})
		})
	}
}

func TestASleepersMemoryIsHeldForIt(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: shortFailover, room: 1}, *plays, func(s stage) {
		s.sleeps()
		s.create("bob", "a")
		s.rest()
		s.create("cy", "a")
		require.ErrorIs(s, s.wait(s.orders[len(s.orders)-1]), ledger.ErrFull)
		s.stormy = true
		s.node("a/1").crash()
		s.wakes("a")
		s.neverRebooted()
	})
}

func TestASaveFromABackupDoesNotWakeOnceItsDesktopHasGoneOn(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(stage)
		part  string
		boots int
	}{
		"at another site": {func(s stage) { s.tour("b") }, dataDir, 1},
		"on a later disk": {func(stage) {}, ledgerFile, 2},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.sleeps()
				s.rest()
				backups := s.backups()
				s.wakes("a")
				c.then(s)
				s.rest()
				s.stormy, s.doubtful = true, true
				s.powerCut("a", func(n *node) {
					s.copyBack(n.fs, backups[n], c.part)
					s.copyBack(n.fs, backups[n], savesDir)
				})
				s.listings = map[cluster.Site]listing{}
				s.run(soon)
				s.order(&order{site: "a", command: ledger.Rouse{Name: s.d.name}}).done = true // it may be refused for good
				s.until("it runs", restWithin, func() bool { return s.d.running() != nil })
				s.keepsWriting(2 * soon)
				require.Equal(s, c.boots, s.d.boots)
			})
		})
	}
}
