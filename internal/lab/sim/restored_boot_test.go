package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// powersUp cuts the power of a site, and waits until its ledger has given the desktop a host again, or given it up.
// After a restore of every disk an operator accepts the loss, if logbooks show only two of them to have gone back.
func (s stage) powersUp(at cluster.Site, change func(*node)) {
	restored := true
	s.powerCut(at, func(n *node) {
		disk := n.fs
		change(n)
		restored = restored && n.fs != disk
	})
	n := s.site(at)[0]
	back := func() bool {
		if !n.serving() {
			return false
		}
		rec := s.record(n.name)
		host := s.byName[rec.Host.Node]
		return rec.Presence != ledger.Resident || host != nil && host.incarnation == rec.Host.Incarnation
	}
	s.until("the site is back", restWithin, func() bool { return back() || restored && n.serving() && n.daemon.agent.Unsettled(s.d.name) > 2*soon })
	if !back() {
		s.acceptsLoss(at)
		s.d.atRisk = false // it has all that the backup had
		s.until("the site is back", soon, back)
	}
}

// saysNotRestored is 'site recover --not-restored'.
func (s stage) saysNotRestored(at cluster.Site) {
	s.command(at, ledger.Vouch{Round: s.state(at).Directory.Review.Round})
}

// goesBack is reboots for a restore. An operator starts the desktop if it is behind a checkpoint.
func (s stage) goesBack(change func(*node)) {
	boots, at := s.d.boots, s.d.record.Site
	s.powersUp(at, change)
	s.until("the desktop boots or is halted", restWithin, func() bool { return s.d.boots > boots || s.state(at).Directory.Review.Round == 0 })
	if s.record(s.site(at)[0].name).Halted != "" {
		s.command(at, ledger.SetPower{Name: s.d.name, On: true})
	}
	s.until("the desktop boots", restWithin, func() bool { return s.d.boots > boots })
	s.keepsWriting(time.Second)
}

// rebootsUnanswered is reboots on an operator's word, for a site that hears no other.
func (s stage) rebootsUnanswered(change func(*node)) {
	at := s.d.record.Site
	s.powersUp(at, change)
	s.saysNotRestored(at)
	s.runsOn(string(at), restWithin)
	s.keepsWriting(time.Second)
}

// backsUpUnseen is backsUp for a restore that leaves no sign, and after which an operator has the desktop boot before any site has answered.
func (s stage) backsUpUnseen() (restore func()) {
	snapshots, disk, record := s.snapshots(), s.d.disk.clone(), s.d.record
	return func() {
		defer lose[directory.NameList](s).stop()
		s.rebootsUnanswered(func(n *node) {
			n.fs, s.d.disk, s.d.record, s.d.epoch, s.d.index = snapshots[n].Snapshot(), disk.clone(), record, 0, 0
			s.d.noteDisk()
		})
	}
}

// eachKindOfBackup plays a script with copies of files, which a site notices, and with snapshots of whole disks.
func eachKindOfBackup(t *testing.T, cfg config, script func(s stage, backUp func() map[*node]*memfs.FS)) {
	t.Run("files", func(t *testing.T) { playOn(t, cfg, *plays, func(s stage) { script(s, s.backups) }) })
	t.Run("disks", func(t *testing.T) { playOn(t, cfg, *plays, func(s stage) { script(s, s.snapshots) }) })
}

// The world fails a second run.
func TestARestoredSiteThatIsCutOffBootsNoDesktopThatHasLeft(t *testing.T) {
	for name, sites := range map[string][]int{"two sites": {3, 3}, "three": {3, 3, 3}, "four": {3, 3, 3, 3}} {
		t.Run(name, func(t *testing.T) {
			eachKindOfBackup(t, config{sites: sites, failoverAfter: shortFailover, keepStandbys: true}, func(s stage, backUp func() map[*node]*memfs.FS) {
				s.doubtful = true
				backups, news := backUp(), lose[directory.Notice](s)
				s.asks("b")
				s.runsOn("b", soon)
				s.run(time.Second)
				destination, rest := s.silence("b"), s.silence("c", "d")
				s.powerCut("a", func(n *node) { n.fs = backups[n] })
				for _, heal := range []func(){rest, destination} {
					s.keepsWriting(4 * soon)
					require.ErrorContains(s, s.state("a").ErrIfMayBeStale(s.record("a/1")), "to confirm that it still owns the desktop")
					heal()
				}
				news.stop()
			})
		})
	}
}

func TestARestoredDiskThatIsBehindItsCheckpointWaitsForAnOperator(t *testing.T) {
	for name, then := range map[string]func(stage){
		"copied ahead": func(s stage) { s.checkpoints() },
		"left behind":  func(s stage) { s.tour("b", "a") },
	} {
		t.Run(name, func(t *testing.T) {
			eachKindOfBackup(t, withStandbys, func(s stage, backUp func() map[*node]*memfs.FS) {
				backups, disk, record := backUp(), s.d.disk.clone(), s.d.record
				s.keepsWriting(time.Second)
				then(s)
				s.rest()
				heal := s.silence("b", "c", "d")
				s.powersUp("a", func(n *node) { n.fs, s.d.disk, s.d.record, s.d.epoch, s.d.index = backups[n], disk, record, 0, 0 })
				s.staysStopped(soon)
				s.powersUp("a", func(*node) {}) // the disk now has a record of a later term
				heal()
				s.staysStopped(4 * soon)
				require.ErrorContains(s, s.record("a/1").ErrIfStoppedByOperator(), "site b has a later checkpoint")
				s.hasSetLaterAside(s.site("b")...)

				s.command("a", ledger.SetPower{Name: s.d.name, On: true})
				s.runsOn("a", soon)
				s.reboots(func(*node) {})
				s.d.remove()
			})
		})
	}
}

func TestACheckpointIsComparedWithADiskThatIsReadAfterTheReview(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		backups, disk := s.snapshots(), s.d.disk.clone()
		s.keepsWriting(time.Second)
		s.checkpoints()
		unread := lose[site.Reading](s)
		s.powerCut("a", func(n *node) { n.fs, s.d.disk = backups[n], disk })
		s.run(2 * soon)
		require.Zero(s, s.state("a").Directory.Review.Round)
		unread.stop()
		s.staysStopped(2 * soon)
		require.NotEmpty(s, s.record("a/1").Halted)
		s.d.remove()
	})
}

func TestADiskThatMayBeStaleAnswersOnlyOnceOtherSitesHave(t *testing.T) {
	for name, on := range map[string]bool{"due to boot": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				s.command("a", ledger.SetPower{Name: s.d.name, On: on})
				s.rest()
				heal := s.silence("b", "c", "d")
				s.powersUp("a", func(*node) {})
				s.run(2 * soon)
				rec, answered := s.record("a/1"), false
				host := s.node(rec.Host.Node).daemon
				host.post(func() {
					host.agent.Readable(s.d.name, rec.Epoch, false, func(_ *replica.Replica, err error) { answered = err == nil })
				})
				s.run(soon)
				require.False(s, answered)
				heal()
				s.until("the disk answers", 4*soon, func() bool { return answered })
			})
		})
	}
}
