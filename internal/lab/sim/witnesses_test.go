package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var fourSites = config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover, encode: true}

func (s stage) state(at cluster.Site) *ledger.State { return s.site(at)[0].daemon.agent.State() }

// nameOf returns a free name whose registrars begin with the given ones.
func (s stage) nameOf(registrars ...cluster.Site) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("name", i); s.named(name) == nil && slices.Equal(s.state(registrars[0]).Registrars(name)[:len(registrars)], registrars) {
			return name
		}
	}
}

// asks requests a move at site a itself, since others may be cut off.
func (s stage) asks(to cluster.Site) {
	s.command("a", ledger.RequestMove{Name: s.d.name, ID: fmt.Sprint("to ", to), To: to})
}

// snapshots is backups beneath the file system, so that no node can tell that it was restored.
func (s stage) snapshots() map[*node]*memfs.FS {
	disks := map[*node]*memfs.FS{}
	for _, n := range s.site(s.d.record.Site) {
		disks[n] = n.fs.Snapshot()
		disks[n].Crash(s.rand)
	}
	return disks
}

// stopped keeps a stale copy from running, so that only its leaving would be a fault.
func (s stage) stopped() {
	s.command("a", ledger.SetPower{Name: s.d.name})
	s.rest()
	s.doubtful = true
}

// keepsStaleCopy asks site a's stale copy to site b while the real one's site is silent, and then lets that answer.
func (s stage) keepsStaleCopy(silent cluster.Site) {
	silence := s.cut(string(silent), "", bothWays)
	s.run(soon)
	s.asks("b")
	s.run(2 * soon)
	require.NotEqual(s, ledger.Resident, s.record("b/1").Presence)
	silence.heal()
}

func TestAfterAPowerCutNothingWaitsForASilentSite(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.tour("c", "a")
		s.powerCut("a", func(*node) {})
		s.cut("c", "", bothWays)
		s.failsOver("a")
		s.asks("b")
		s.runsOn("b", 2*soon)
		name := s.nameOf("a", "c")
		s.create(name, "b")
		s.until("the name is granted", soon, func() bool { return s.named(name) != nil })
	})
}

func TestAStandbyThatASnapshotForgetsStaysListedAfterAMove(t *testing.T) {
	cfg := fourSites
	cfg.keepStandbys = true
	playOn(t, cfg, *plays, func(s stage) {
		s.stopped()
		backups := s.snapshots()
		s.command("a", ledger.Spread{Name: s.d.name, Site: "c"})
		heal := s.silence("c")
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.run(soon)
		s.asks("b")
		s.until("it has moved", 4*soon, func() bool { return s.d.record.Site == "b" })
		require.Contains(s, s.d.record.Standbys, cluster.Site("c"))
		heal()
		s.dropsStandbys()
	})
}

func TestWitnessesKnowOfAMoveThatNoRegistrarHasHeardOf(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stopped()
		backups, news := s.snapshots(), lose[directory.Notice](s)
		s.asks("c")
		s.until("it has moved", soon, func() bool { return s.d.record.Site == "c" })
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.keepsStaleCopy("c")
		news.stop()
	})
}

func TestAMoveThatWasPendingInTheBackupIsKnownToTheWitnesses(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stopped()
		news, away := lose[directory.Notice](s), s.cut("c", "", bothWays)
		s.asks("c")
		s.run(time.Second)
		require.NotNil(s, s.record("a/1").Pending())
		backups := s.snapshots()
		away.heal()
		s.until("it has moved", 2*soon, func() bool { return s.d.record.Site == "c" })
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.keepsStaleCopy("c")
		require.True(s, s.state("a").Directory.Review.Contradicted)
		news.stop()
	})
}

func TestAnAttemptThatWasOpenInTheBackupWaitsForItsDestination(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stopped()
		news, unprepared := lose[directory.Notice](s), lose[handoff.Prepare](s)
		s.asks("c")
		s.until("its attempt is witnessed", soon, func() bool { return s.record("a/1").Attempt != nil && s.record("a/1").Unwitnessed == 0 })
		s.run(100 * time.Millisecond)
		backups := s.snapshots()
		unprepared.stop()
		s.until("it has moved", 2*soon, func() bool { return s.d.record.Site == "c" })
		heal := s.isolate("c")
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.run(4 * soon)
		require.True(s, s.state("a").MayBeStale(s.record("a/1")))
		require.False(s, s.state("a").Unconfirmed(), "no other desktop waits: %+v", s.state("a").Directory)
		heal()
		news.stop()
	})
}

func TestAPowerCutWaitsForNoSiteThatADesktopHasOnlyAskedFor(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		heal := s.silence("c")
		s.asks("c")
		s.run(soon)
		s.reboots(func(*node) {})
		require.NotNil(s, s.record("a/1").Pending())
		heal()
		s.runsOn("c", 4*soon)
	})
}

func TestNoDesktopPausesBeforeItsAttemptIsWitnessed(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stormy = true
		away := s.cut("c", "", bothWays)
		s.asks("c")
		s.run(time.Second)
		serials := lose[directory.Lodge](s)
		away.heal()
		s.keepsWriting(2 * soon)
		s.runsOn("a", 0)
		serials.stop()
		s.runsOn("c", 4*soon)
	})
}

// Monday's backup has a move to c that is witnessed. By Tuesday that was cancelled.
func TestAMoveThatARestoredLedgerMakesIsKnownToALaterBackup(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stopped()
		news := lose[directory.Notice](s)
		s.cut("c", "", bothWays)
		s.asks("c")
		s.run(time.Second)
		monday := s.snapshots()
		s.command("a", ledger.EndMove{Name: s.d.name, ID: "to c", Outcome: ledger.Cancelled})
		s.run(time.Second)
		tuesday := s.snapshots()
		s.powerCut("a", func(n *node) { n.fs = monday[n] })
		s.until("it has moved", 4*soon, func() bool { return s.d.record.Site == "c" })
		s.powerCut("a", func(n *node) { n.fs = tuesday[n] })
		s.keepsStaleCopy("c")
		news.stop()
	})
}

func TestAMoveWaitsForWitnessesUntilAnOperatorDismissesThem(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stormy = true
		s.cut("c", "", bothWays)
		s.cut("d", "", bothWays)
		s.asks("b")
		name := s.nameOf("a")
		s.create(name, "b")
		s.keepsWriting(soon)
		s.runsOn("a", 0)
		require.Nil(s, s.named(name))
		require.ErrorContains(s, s.node("a/1").daemon.agent.Directory().ErrIfUnwitnessed(), "waits for 2 of its witnesses")

		s.command("a", ledger.Dismiss{Serial: s.state("a").Witnessing.Pending})
		s.runsOn("b", 2*soon)
		s.heal()
		s.until("they are witnesses again", soon, func() bool { return len(s.state("a").Witnessing.Witnesses) == 3 && s.named(name) != nil })
	})
}

func TestARestoredRegistrarGrantsNoNameTwice(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stopped()
		backups, name := s.snapshots(), s.nameOf("a", "c")
		s.create(name, "c")
		s.rest()
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.cut("c", "", bothWays)
		s.create(name, "b")
		s.run(3 * soon)
		require.NotEqual(s, ledger.Resident, s.state("b").Desktop(name).Presence)
	})
}

func TestAWitnessIsLostWhileASiteIsOff(t *testing.T) {
	playOn(t, config{sites: slices.Repeat([]int{3}, 8), failoverAfter: shortFailover}, min(*plays, 1), func(s stage) {
		s.stormy = true
		witnesses := s.state("a").Witnessing.Witnesses
		silent := slices.DeleteFunc(slices.Clone(s.roster.Sites()[1:]), func(site cluster.Site) bool { return slices.Contains(witnesses, site) })[0]
		for _, n := range s.site("a") {
			n.crash()
		}
		s.loss.site = witnesses[0]
		s.writeOffNodes(s.site(s.loss.site)...)
		for _, site := range append(slices.Clone(witnesses[1:]), silent) {
			s.command(site, ledger.LoseSite{Site: s.loss.site})
		}
		s.heal()
		s.cut(string(silent), "", bothWays)
		third := s.cut(string(witnesses[1]), "", bothWays)
		s.run(15 * time.Second)
		require.True(s, s.state("a").Unconfirmed(), "those three may have confirmed a serial")
		require.Nil(s, s.d.running())
		third.heal()
		s.run(15 * time.Second)
		require.Equal(s, []cluster.Site{silent}, s.state("a").Directory.Awaited)
		require.False(s, s.state("a").Unconfirmed())
		require.Contains(s, s.state("a").Witnessing.Witnesses, silent)
		s.asks(witnesses[2])
		s.runsOn(string(witnesses[2]), 2*soon)
	})
}

func TestALostWitnessThatIsLeftOnVouchesForNoRestoredSite(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stormy = true
		s.splits("c", "d") // which would both vouch for a backup from before now
		s.maroon("d")
		s.loss.site = "d"
		s.command("a", ledger.LoseSite{Site: "d"})
		s.asks("b")
		s.keepsWriting(2 * soon)
		s.runsOn("a", 0)

		s.command("a", ledger.SwitchedOff{Site: "d"})
		s.runsOn("b", 2*soon)
		s.net.cuts = nil
		s.maroon("d")
		s.command("b", ledger.LoseSite{Site: "d"})
		s.command("c", ledger.LoseSite{Site: "d"})
	})
}

func TestALossThatAllHaveRecordedHoldsUpNoMoveBehindACut(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.stormy = true
		s.net.sever(func(from, to *node) bool { return from.site+to.site == "ac" || from.site+to.site == "ca" })
		s.maroon("d")
		s.loss.site = "d"
		for _, site := range []cluster.Site{"a", "b", "c"} {
			s.command(site, ledger.LoseSite{Site: "d"})
		}
		s.asks("b")
		s.runsOn("b", 2*soon)
		s.net.cuts = nil
		s.maroon("d")
	})
}
