package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// backsUp returns a function that restores the desktop's site to now.
func (s stage) backsUp() (restore func()) {
	backups, disk, record := s.backups(), s.d.disk.clone(), s.d.record
	return func() {
		s.goesBack(func(n *node) {
			n.fs, s.d.disk, s.d.record, s.d.epoch, s.d.index = backups[n].Clone(), disk.clone(), record, 0, 0
			s.d.noteDisk()
		})
	}
}

// evicts has site b give up its standby as a node that is short of disk does, and reports whether it may.
func (s stage) evicts() bool { return s.evictsAt("b") }

func (s stage) evictsAt(at cluster.Site) (may bool) {
	var asked bool
	keeper := s.node(s.record(s.site(at)[0].name).Host.Node).daemon
	keeper.post(func() {
		rec := keeper.agent.State().Desktop(s.d.name)
		keeper.agent.Directory().Vouch(rec.Name, pki.TokenID{}, func(l directory.Located, err error) {
			var c ledger.Discard
			if c, may = l.Eviction(rec); may && err == nil {
				keeper.agent.Propose(c, s.must)
			}
			asked = true
		})
	})
	s.until("the search ends", 2*soon, func() bool { return asked || keeper.dead })
	s.run(time.Second)
	return may
}

func TestAnEvictionAfterARestoreDropsNoLaterCheckpoint(t *testing.T) {
	for name, down := range map[string]bool{"on any node": false, "on a node whose daemon is down": true} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				restore := s.backsUp()
				s.keepsWriting(time.Second)
				s.checkpoints()
				restore()
				s.rest()
				if s.stormy = true; down {
					s.after(soon, s.node(s.record("b/1").Replicas[2].Node).crashDaemon().heal)
				}
				require.True(s, s.evicts())
				s.run(3 * soon)
				s.hasSetLaterAside(s.site("b")...)
				s.d.remove()
			})
		})
	}
}

func TestAStandbyIsNotEvictedWhileItsDesktopsSiteMayHaveBeenRestored(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.checkpoints()
		deaf := lose[directory.NameList](s)
		s.rebootsUnanswered(func(*node) {})
		require.False(s, s.evicts())
		deaf.stop()
		s.rest()
		require.True(s, s.evicts())
		for _, n := range s.site("b") {
			require.False(s, n.holds(s.d), n)
			require.Empty(s, n.aside(s.d), n)
		}
	})
}

// The restored ledger would use the failover's epoch a second time.
func TestABackupThatWasMadeInAFailoverReplacesNoLaterCheckpoint(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		stuck := lose[site.Reading](s)
		s.powerCut("a", func(*node) {})
		s.until("the failover begins", restWithin, func() bool { return s.d.record.Recovering() })
		s.run(soon)
		restore := s.backsUp()
		stuck.stop()
		s.rest()
		s.keepsWriting(time.Second)
		s.checkpoints()
		restore()
		s.checkpoints()
		s.hasSetLaterAside(s.site("b")...)
		s.d.remove()
	})
}

// The desktop boots before the review has shown how many epochs were lost, and so in one that is below its checkpoint's.
func TestARestoredDesktopGetsNewCheckpointsThoughItsEpochHasGoneBack(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		restore := s.backsUpUnseen()
		for range 2 {
			s.reboots(func(*node) {})
		}
		s.checkpoints()
		restore()
		s.checkpoints()
		s.hasSetLaterAside(s.site("b")...)
		s.d.remove()
	})
}

func TestACheckpointByAHostsNewDaemonIsNotReplacedAfterARestore(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.checkpoints()
		restore := s.backsUp()
		s.keepsWriting(time.Second)
		s.stormy, s.d.idle = true, true
		s.run(time.Second)
		unheard := lose[replica.Appended](s, to("a/1"))
		s.node("a/1").crashDaemon().heal()
		s.checkpoints()
		unheard.stop()
		s.d.idle = false
		restore()
		s.checkpoints()
		s.hasSetLaterAside(s.site("b")...)
		s.d.remove()
	})
}

// The deletion can be undone, but that brings back only the disk from the backup.
func TestADeletionAfterARestoreDropsNoLaterCheckpoint(t *testing.T) {
	for name, deletes := range map[string]func(s stage, restore func()){
		"at rest": func(s stage, restore func()) {
			restore()
			s.rest()
			s.d.trash(time.Hour)
		},
		"on a node whose daemon is down": func(s stage, restore func()) {
			restore()
			s.rest()
			s.stormy = true
			s.after(soon, pick(s.world, s.site("b")...).crashDaemon().heal)
			s.d.trash(time.Hour)
		},
		"before the failover has ended": func(s stage, restore func()) {
			stuck := lose[site.Reading](s)
			s.after(2*soon, func() { s.d.trash(time.Hour) })
			s.after(3*soon, stuck.stop)
			s.after(4*soon, func() { s.d.restore() })
			s.after(5*soon, func() { s.d.power(true) })
			restore()
			s.d.trash(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				restore := s.backsUp()
				s.keepsWriting(time.Second)
				s.checkpoints()
				s.doubtful = true
				deletes(s, restore)
				s.run(3 * soon)
				require.NotNil(s, s.d.record.Deletion)
				require.Empty(s, s.record("b/1").Replicas)
				s.hasSetLaterAside(s.site("b")...)
				s.d.remove()
			})
		})
	}
}

func TestADeletionAfterAPowerCutSetsNoCheckpointAside(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.checkpoints()
		s.reboots(func(*node) {})
		s.d.trash(time.Hour)
		s.until("the standby is erased", 2*soon, func() bool { return !slices.ContainsFunc(s.site("b"), func(n *node) bool { return n.holds(s.d) }) })
		s.d.remove()
	})
}

// The host has no vote and is slow to come back, so the restored ledger has it as up for a while after the review.
func TestNoLaterCheckpointGoesBeforeARestoredSiteHasMissedItsHost(t *testing.T) {
	for name, ends := range map[string]func(stage){
		"by a deletion":  func(s stage) { s.command("a", ledger.Trash{Name: s.d.name, For: time.Hour}) },
		"by an eviction": func(s stage) { s.evicts() },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover, keepStandbys: true}, *plays, func(s stage) {
				s.tour("a/4")
				s.rest()
				backups, disk, record := s.backups(), s.d.disk.clone(), s.d.record
				s.keepsWriting(time.Second)
				s.checkpoints()
				s.stormy, s.doubtful = true, true
				for _, n := range s.site("a") {
					down := n.crashOnto(backups[n])
					s.after(map[bool]time.Duration{true: soon}[n.name == "a/4"], down.heal)
				}
				s.d.disk, s.d.record, s.d.epoch, s.d.index = disk, record, 0, 0
				s.until("the review ends", soon, func() bool {
					return s.node("a/1").serving() && s.node("a/1").daemon.agent.State().Directory.Review.Round == 0
				})
				ends(s)
				s.run(3 * soon)
				for _, n := range s.site("b") {
					require.True(s, n.holds(s.d), n)
				}
				s.rest()
				s.d.remove()
			})
		})
	}
}

// The node has missed the eviction, and its sweep waits for the review of its own site.
func TestAnErasureThatOvertakesASweepDropsNoLaterCheckpoint(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		restore := s.backsUp()
		s.keepsWriting(time.Second)
		s.checkpoints()
		restore()
		s.rest()
		s.stormy, s.doubtful = true, true
		s.node(s.record("b/1").Replicas[2].Node).crash()
		require.True(s, s.evicts())
		s.run(soon)
		deaf := lose[directory.NameList](s, to("b"))
		s.powerCut("b", func(*node) {})
		s.run(soon + s.between(0, time.Second))
		s.d.trash(time.Hour)
		s.run(3 * soon)
		deaf.stop()
		s.rest()
		s.hasSetLaterAside(s.site("b")...)
		s.d.remove()
	})
}

func TestSettingACheckpointAsideLeavesItsReplicaTrusted(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		restore := s.backsUp()
		s.keepsWriting(time.Second)
		s.checkpoints()
		restore()
		s.tour("b")
		s.rest()
		s.hasSetLaterAside(s.site("b")...)
		was := s.record("b/1")
		for _, n := range s.site("b") {
			s.stormy = true
			n.crashDaemon()
			s.rest()
		}
		require.Equal(s, was.Unlistings, s.record("b/1").Unlistings)
		require.Equal(s, was.Epoch, s.record("b/1").Epoch)
		s.d.remove()
	})
}
