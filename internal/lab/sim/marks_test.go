package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// restoresOfMarks are what may become of a node's run_dir when its data folder is put back.
var restoresOfMarks = map[string]func(old *memfs.FS) *memfs.FS{
	"copied back": func(old *memfs.FS) *memfs.FS { return old },
	"removed":     func(*memfs.FS) *memfs.FS { return memfs.New() },
}

// goesBackUnseen has writes acknowledged that one peer misses, and then puts a node's replica back together with its marks.
func (s stage) goesBackUnseen(name, lagging cluster.Node, marks func(*memfs.FS) *memfs.FS) (down *fault) {
	s.stormy, s.d.idle = true, true
	s.run(time.Second)
	n := s.node(name)
	old, ram := n.backup(), n.ram.Clone()
	lose[replica.Append](s, to(string(lagging)))
	s.d.idle = false
	s.keepsWriting(soon)
	s.d.idle = true
	s.run(time.Second)
	down = n.putBack(old, desktopsDir)
	n.ram, s.net.taps = marks(ram), nil
	return down
}

func TestAHostPutBackWithItsMarksLosesNoWriteWhileItsCurrentPeerIsSilent(t *testing.T) {
	for name, marks := range restoresOfMarks {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{5, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
				down := s.goesBackUnseen("a/1", "a/2", marks)
				lose[replica.Told](s, from("a/3"))
				lose[replica.Probed](s, from("a/3"))
				down.heal()
				s.run(soon)
				s.node("a/3").pause()
				s.d.idle = false
				s.run(2 * s.failoverAfter)
				require.Contains(s, s.d.record.HeldUp(), "word from [a/3]")
			})
		})
	}
}

func TestAPeerPutBackWithItsMarksDoesNotSpeakForTheHostsWrites(t *testing.T) {
	for name, marks := range restoresOfMarks {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				down := s.goesBackUnseen("a/2", "a/3", marks)
				lose[replica.Probe](s)
				down.heal()
				s.run(soon)
				s.node("a/1").crash()
				s.net.taps, s.d.idle = nil, false
				s.run(2 * s.failoverAfter)
			})
		})
	}
}

func TestALedgerThatIsPutBackWithItsMarkDoesNotVoteBeforeItHasCaughtUp(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		n := s.node("a/2")
		old, ram := n.backup(), n.ram.Clone()
		s.node("a/3").crashDaemon()
		s.run(soon)
		s.command("a", ledger.Barrier{}) // which a/3 lacks
		s.node("a/1").crashDaemon()
		down := n.putBack(old, ledgerFile)
		n.ram = ram
		down.heal()
		s.node("a/3").startDaemon()
		s.run(soon)
		require.False(s, n.serving())
	})
}

func TestMarksThatAreOnlyCopiedRebootNobody(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.until("no write is under way, which a peer could have and its host lack", soon, func() bool { return len(s.d.running().requests) == 0 })
		for _, n := range s.site("a") {
			n.crashDaemon()
			n.ram = n.ram.Clone()
		}
		s.rest()
		s.keepsWriting(time.Second)
		s.neverRebooted()
	})
}

func TestANewHostThatIsPutBackWithItsMarksToWhenItWasAPeerLosesNoWrite(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		n := s.node("a/2")
		old, ram := n.backup(), n.ram.Clone()
		s.goesOn()
		require.NoError(s, s.wait(s.d.move("a/2")))
		lose[replica.Append](s, from("a/2")) // so that the peers have nothing of its own term
		s.runsOn("a/2", soon)
		s.run(time.Second)
		down := n.putBackWithMarks(old, ram)
		s.net.taps, s.d.idle = nil, false
		down.heal()
	})
}

// goesBackWithMemory has writes acknowledged that a/3 misses, crashes their host, and returns a/2 to a snapshot, which keeps its marks just as they were.
// Most hypervisors return its clock too. The world fails a boot that lacks an acknowledged write.
func (s stage) goesBackWithMemory(age time.Duration, withClock bool) (host *fault) {
	n := s.node("a/2")
	s.stormy, s.d.idle = true, true
	s.run(time.Second)
	disk, ram, then := n.fs.Snapshot(), n.ram.Snapshot(), n.clock()
	lag := lose[replica.Append](s, to("a/3"))
	s.d.idle = false
	s.keepsWriting(age)
	host = s.node("a/1").crash()
	down := n.crashDaemon()
	lag.stop()
	if n.fs, n.ram = disk, ram; withClock {
		n.origin, n.trouble.ahead = n.origin-(n.clock()-then), true
	}
	n.spoilCopies()
	down.heal()
	return host
}

func TestAPeerWhoseClockIsPutBackWithItsMemoryCostsNoWrite(t *testing.T) {
	patient := config{sites: []int{3, 3}, failoverAfter: 20 * time.Second}
	t.Run("it is told, and begins again", func(t *testing.T) {
		playOn(t, patient, *plays, func(s stage) {
			was := s.node("a/2").incarnation
			s.goesBackWithMemory(10*time.Second, true)
			s.run(soon)
			require.NotEqual(s, was, s.node("a/2").incarnation)
			s.staysStopped(2 * s.failoverAfter)
		})
	})
	t.Run("a failover reads it first", func(t *testing.T) {
		playOn(t, patient, *plays, func(s stage) {
			lose[site.ClockSample](s)
			lose[logbook.Recalled](s)
			host := s.goesBackWithMemory(10*time.Second, true)
			lose[site.Reading](s, from("a/1"))
			host.heal()
			s.staysStopped(soon)
			require.True(s, s.d.record.Recovering())
			s.net.taps = nil
		})
	})
}

func TestAPeerWhoseClockIsSetForwardAfterItIsPutBackCostsNoWrite(t *testing.T) {
	for name, told := range map[string]bool{"it is told, and begins again": true, "a failover reads it first": false} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
				if !told {
					lose[site.ClockSample](s)
					lose[logbook.Recalled](s)
				}
				s.goesBackWithMemory(20*time.Second, true)
				s.run(time.Millisecond)
				s.node("a/2").origin += clock.Time(time.Minute)
				s.staysStopped(2 * s.failoverAfter)
			})
		})
	}
}

func TestAPeerWhoseHypervisorSaysThatItWasPutBackCostsNoWrite(t *testing.T) {
	play(t, func(s stage) {
		n := s.node("a/2")
		s.goesBackWithMemory(time.Second, false)
		n.loaded, n.trouble.ahead = n.incarnation, true
		s.staysStopped(3 * s.failoverAfter)
	})
}

// Its hypervisor does not say whether it ran on after it was saved.
func TestANodeThatIsSavedAndResumedRebootsItsDesktops(t *testing.T) {
	err := staged(config{sites: []int{3}, failoverAfter: shortFailover}, func(s stage) {
		n := s.node("a/1")
		s.stormy, n.loaded, n.trouble.ahead = true, n.incarnation, true
		s.run(soon)
	})(0, nil)
	require.ErrorContains(t, err, "though no host of its memory crashed")
	openbug.Shows(t, "vmclock-save-reboots", func(t openbug.T) { require.NoError(t, err) })
}

// This is why the guarantees assume that no node is put back with its memory.
func TestAPeerThatIsPutBackWithNoSignCanCostAWrite(t *testing.T) {
	err := staged(config{sites: []int{3, 3}, failoverAfter: shortFailover}, func(s stage) {
		s.goesBackWithMemory(time.Second, false)
		s.run(3 * s.failoverAfter)
	})(0, nil)
	require.ErrorContains(t, err, "C3")
	openbug.Shows(t, "put-back-with-memory", func(t openbug.T) { require.NoError(t, err) })
}

func TestADesktopThatIsPlacedBetweenTwoDaemonsIsNotSaidToHaveGoneBack(t *testing.T) {
	eachSeed(t, *plays, func(seed uint64, _ io.Writer) error {
		var log strings.Builder
		return staged(config{sites: []int{3}, failoverAfter: shortFailover}, func(s stage) {
			s.stormy = true
			away := others(s.site("a"), s.leader("a"), s.node("a/1"))[0]
			down := away.crashDaemon()
			s.d = s.create("bob", "a")
			s.until("it has booted, or waits for that node", soon, func() bool { return s.d.record != nil && (s.d.record.Started || s.d.record.Host.Node == away.name) })
			down.heal()
			s.rest()
			require.NotContains(s, log.String(), "gone back")
		})(seed, &log)
	})
}
