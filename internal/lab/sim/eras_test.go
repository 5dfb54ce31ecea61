package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// snapshotsAll returns what puts a node back to now.
func (s stage) snapshotsAll() (putBack func(*node)) {
	disks := map[*node]*memfs.FS{}
	for _, n := range s.nodes {
		disks[n] = n.fs.Snapshot()
		disks[n].Crash(s.rand)
	}
	return func(n *node) { n.fs = disks[n].Snapshot() }
}

// isolate cuts a site off, whatever power cuts follow.
func (s stage) isolate(site cluster.Site) (heal func()) {
	return s.net.sever(func(from, to *node) bool { return (from.site == site) != (to.site == site) })
}

// The world fails a second run.
func TestWitnessesThatAreRestoredTooLetNoStaleCopyBoot(t *testing.T) {
	for name, order := range map[string][]cluster.Site{
		"witnesses first":                 {"c", "d", "a"},
		"witnesses last":                  {"a", "c", "d"},
		"and then a second power cut":     {"c", "d", "a", "", "a"},
		"the other had missed the serial": {"c", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, fourSites, *plays, func(s stage) {
				s.doubtful = true
				putBack, heal := s.snapshotsAll(), func() {}
				if len(order) == 2 {
					heal = s.isolate("d")
				}
				s.asks("b")
				s.runsOn("b", soon)
				s.run(time.Second)
				defer s.isolate("b")()
				for _, site := range order {
					if site == "" {
						s.run(2 * soon)
						putBack = func(*node) {}
					} else {
						s.powerCut(site, putBack)
					}
				}
				heal()
				s.run(4 * soon)
				require.ErrorContains(s, s.state("a").ErrIfMayBeStale(s.record("a/1")), "waits for b")
			})
		})
	}
}

func TestWitnessesThatHaveRestartedEarlierVouchForAPowerCut(t *testing.T) {
	for name, restarted := range map[string][]cluster.Site{"they alone": {"c", "d"}, "along with the site": {"a", "b", "c", "d"}} {
		t.Run(name, func(t *testing.T) {
			playOn(t, fourSites, *plays, func(s stage) {
				for _, site := range restarted {
					s.powerCut(site, func(*node) {})
				}
				s.rest()
				defer s.isolate("b")()
				s.reboots(func(*node) {})
			})
		})
	}
}

func TestLateNewsOfAWitnessesEarlierEraCostsNoPowerCutItsVouching(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		earlier := s.state("c").Witnessing.Era
		s.powerCut("c", func(*node) {})
		s.rest()
		s.command("a", ledger.NoteEra{Site: "c", Era: earlier})
		s.run(time.Second)
		defer s.isolate("b")()
		s.reboots(func(*node) {})
	})
}

func TestASnapshotThatIsBehindASilentSitesCheckpointDoesNotBoot(t *testing.T) {
	for name, first := range map[string]func(stage){"its first": func(stage) {}, "a later one": func(s stage) { s.checkpoints() }} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				first(s)
				s.run(soon)
				snapshots, disk := s.snapshots(), s.d.disk.clone()
				s.keepsWriting(time.Second)
				s.checkpoints()
				heal := s.silence("b")
				s.powersUp("a", func(n *node) { n.fs, s.d.disk = snapshots[n], disk })
				s.staysStopped(4 * soon)
				heal()
				s.staysStopped(2 * soon)
				require.ErrorContains(s, s.record("a/1").ErrIfStoppedByOperator(), "site b has a later checkpoint")
				s.d.remove()
			})
		})
	}
}

func TestAPowerCutWaitsForNoSilentSiteThatHasACheckpoint(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.checkpoints()
		heal := s.silence("b")
		s.reboots(func(*node) {})
		heal()
		s.dropsStandbys()
	})
}

func TestCheckpointsShareTheirSerials(t *testing.T) {
	playOn(t, fourSites, *plays, func(s stage) {
		s.run(soon)
		before, covered := s.state("a").Witnessing.Highest, 0
		for i := range 100 {
			d := s.site("a")[i%3].daemon
			d.post(func() {
				d.agent.Directory().Cover(func(ok bool) {
					require.True(s, ok)
					covered++
				})
			})
			s.run(20 * time.Millisecond)
		}
		s.run(soon)
		require.Equal(s, 100, covered)
		require.LessOrEqual(s, s.state("a").Witnessing.Highest-before, uint64(9))
	})
}

var amongThree = config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, encode: true}

// reliesOn waits until site a has those witnesses.
func (s stage) reliesOn(sites ...cluster.Site) {
	s.until("the witnesses have changed", 9*time.Second, func() bool {
		w := s.state("a").Witnessing
		return len(w.Witnesses) == len(sites) && w.Pending.Count == 0 && !w.Due
	})
	require.Equal(s, sites, s.state("a").Witnessing.Witnesses)
	s.run(time.Second)
}

func TestAPowerCutWaitsForNoThirdSiteThatWasSilentBeforeIt(t *testing.T) {
	playOn(t, amongThree, *plays, func(s stage) {
		heal := s.isolate("c")
		s.reliesOn("b")
		s.reboots(func(*node) {})
		s.reboots(func(*node) {})
		s.asks("b")
		s.runsOn("b", 2*soon)
		heal()
		s.reliesOn()
	})
}

// The world fails a second run.
func TestAnOnlyWitnessVouchesForNoBackupThatADesktopHasLeft(t *testing.T) {
	for name, leave := range map[string]func(s stage){
		"once it is no witness": func(s stage) {
			s.reliesOn()
			defer s.isolate("b")()
			s.asks("c")
			s.runsOn("c", soon)
		},
		"while it hears nothing": func(s stage) {
			heal := s.isolate("b")
			s.asks("c")
			s.keepsWriting(4 * soon)
			s.runsOn("a", 0)
			heal()
			s.runsOn("c", 2*soon)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, amongThree, *plays, func(s stage) {
				s.doubtful, s.stormy = true, true
				heal, news := s.isolate("c"), lose[directory.Notice](s)
				s.reliesOn("b")
				backups := s.snapshots()
				heal()
				leave(s)
				s.run(time.Second)
				heal = s.isolate("c")
				s.powerCut("a", func(n *node) { n.fs = backups[n] })
				s.run(4 * soon)
				require.ErrorContains(s, s.state("a").ErrIfMayBeStale(s.record("a/1")), "waits for c")
				heal()
				news.stop()
			})
		})
	}
}

func TestAnOnlyWitnessThatIsLostHoldsMovesOnlyUntilItIsFenced(t *testing.T) {
	cfg := amongThree
	cfg.siteLease = 4 * shortSiteLease
	playOn(t, cfg, *plays, func(s stage) {
		s.stormy = true
		heal := s.isolate("c")
		s.reliesOn("b")
		s.maroon("b")
		heal()
		s.asks("c")
		s.declares([]cluster.Site{"a", "c"}, "b")
		require.ErrorContains(s, s.leader("a").daemon.agent.Directory().ErrIfUnwitnessed(), "too few witnesses without b")
		s.runsOn("a", 0)
		s.runsOn("c", 4*shortSiteLease)
		require.False(s, s.state("a").LostMayRun())
	})
}
