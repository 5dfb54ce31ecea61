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
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// stopsForRestores stops the desktop, so that the world has no run to compare a restored one with.
func (s stage) stopsForRestores() {
	s.command(s.d.record.Site, ledger.SetPower{Name: s.d.name})
	s.rest()
	s.doubtful = true
}

// putsBack restores whole sites together.
func (s stage) putsBack(backups map[*node]*memfs.FS, sites ...cluster.Site) {
	s.stormy = true
	var faults []*fault
	for _, at := range sites {
		for _, n := range s.site(at) {
			faults = append(faults, n.crashOnto(backups[n].Clone()))
		}
	}
	s.run(time.Second)
	clear(s.listings)
	for _, f := range faults {
		f.heal()
	}
}

// settlesAt waits until only the site has the desktop, and every node finds it there.
func (s stage) settlesAt(at cluster.Site) {
	s.await(restWithin, func() error {
		for _, n := range s.nodes {
			if !n.serving() || n.daemon.agent.State().Directory.Review.Round != 0 {
				return fmt.Errorf("%s has not ended its review", n)
			}
			rec := s.record(n.name)
			if _, rumoured := n.daemon.agent.State().Rumoured(rec); rumoured || rec.Held || len(rec.Twins) > 0 || (rec.Presence == ledger.Resident) != (n.site == at) {
				return fmt.Errorf("%s has not settled on site %s: %+v", n, at, rec.Sighting())
			}
		}
		return nil
	})
	s.d.record, s.d.index = s.record(s.site(at)[0].name), 0
	s.rest()
	for _, n := range s.nodes {
		host, err := s.find(n, s.d.name)
		require.NoError(s, err, n)
		require.Equal(s, at, host.Site(), n)
	}
}

// nameAt returns a name whose registrars are the given sites.
func (s stage) nameAt(registrars ...cluster.Site) string {
	name := "d"
	for i := 0; !slices.Equal(s.state("a").Registrars(name), registrars); i++ {
		name = fmt.Sprint("d", i)
	}
	return name
}

// renames replaces the desktop by one of such a name.
func (s *stage) renames(registrars ...cluster.Site) {
	s.d.remove()
	s.d = s.create(s.nameAt(registrars...), "a")
	s.rest()
}

func TestADesktopOutlivesARestoreOfBothEndsOfItsMove(t *testing.T) {
	for _, registrars := range [][]cluster.Site{{"a", "c"}, {"b", "c"}, {"c", "a"}} {
		for name, restores := range map[string][][]cluster.Site{"together": {{"a", "b"}}, "one by one": {{"b"}, {"a"}}} {
			t.Run(fmt.Sprint(name, registrars), func(t *testing.T) {
				play(t, func(s stage) {
					s.renames(registrars...)
					s.stopsForRestores()
					before := s.backups()
					s.movesStopped("b")
					for _, sites := range restores {
						s.putsBack(before, sites...)
						s.run(2 * soon)
					}
					s.settlesAt("a")
					for _, n := range s.site("a") {
						require.Empty(s, n.aside(s.d), n)
					}
					s.movesStopped("b")
					s.d.remove()
				})
			})
		}
	}
}

func TestDesktopsThatHaveChangedPlacesOutliveARestoreOfBothSites(t *testing.T) {
	play(t, func(s stage) {
		s.renames("c", "a")
		other := stage{s.world, s.create(s.nameAt("c", "b"), "b")}
		s.rest()
		s.stopsForRestores()
		other.stopsForRestores()
		before := s.backups()
		s.movesStopped("b")
		other.movesStopped("a")
		s.putsBack(before, "a", "b")
		s.run(4 * soon)
		other.d.record, other.d.index = other.record("b/1"), 0
		s.settlesAt("a")
		other.settlesAt("b")
	})
}

func TestADesktopThatIsSaidToHaveLeftWaitsForTheSiteThatIsNamed(t *testing.T) {
	play(t, func(s stage) {
		s.renames("c", "a")
		s.stopsForRestores()
		before := s.backups()
		s.movesStopped("b")
		heal := s.silence("b")
		s.putsBack(before, "a")
		s.run(3 * soon)
		require.ErrorContains(s, s.state("a").ErrIfDiskMayBeStale(s.record("a/1")), "waits for b")
		require.False(s, s.state("a").TakesWord())
		heal()
		s.settlesAt("b")
	})
}

// Site a's review hears nothing of the move, and then site b's hears of no later epoch. The disk at a may have been written in between.
func TestARestoreThatRedoesAMoveLeavesOneOwner(t *testing.T) {
	runs := func(s stage) {
		s.command("a", ledger.SetPower{Name: s.d.name, On: true})
		s.runsOn("a", soon)
		s.keepsWriting(time.Second)
	}
	for name, c := range map[string]struct {
		use          func(stage)
		owner, stale cluster.Site
	}{
		"it is unused":        {func(stage) {}, "b", "a"},
		"it runs":             {runs, "a", "b"},
		"it has run":          {func(s stage) { runs(s); s.stopsForRestores() }, "a", "b"},
		"its disk was opened": {stage.opensDisk, "a", "b"},
	} {
		for _, moves := range [][]cluster.Site{{"b"}, {"b", "a", "b", "a", "b"}} {
			t.Run(fmt.Sprint(name, moves), func(t *testing.T) {
				play(t, func(s stage) {
					s.stopsForRestores()
					before := s.backups()
					s.movesStopped(moves...)
					after := s.backups()
					s.putsBack(before, "a", "b", "c")
					s.settlesAt("a")
					c.use(s)
					process := s.d.running()
					s.putsBack(after, "b")
					s.settlesAt(c.owner)
					require.Same(s, process, s.d.running())
					for _, n := range s.site(c.stale) {
						require.Len(s, n.aside(s.d), 1, n)
					}
				})
			})
		}
	}
}

// opensDisk records what the API does as an operator opens the disk.
func (s stage) opensDisk() {
	s.command(s.d.record.Site, ledger.Order{Command: ledger.Once{ID: "open"}, Event: ledger.Event{Action: ledger.ActionOpenDisk, Subject: s.d.name}})
}

func TestASiteAccountsForADesktopThatOnlyAnothersBackupPlacesThere(t *testing.T) {
	undone := func(s stage, again cluster.Site) {
		s.stopsForRestores()
		before := s.backups()
		s.movesStopped("b", "a", "c", "a", "b")
		after := s.backups()
		s.putsBack(before, "a", "b", "c")
		s.settlesAt("a")
		s.putsBack(after, again)
	}
	t.Run("it is lost", func(t *testing.T) {
		playOn(t, withStandbys, *plays, func(s stage) {
			undone(s, "a")
			s.until("every site knows that it is lost", restWithin, func() bool {
				return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.serving() || s.record(n.name).Site != ledger.Nowhere })
			})
			require.True(s, s.state("a").Orphaned(s.record("a/1")))

			s.d.deleted = true
			s.command("a", ledger.Recover{Sighting: s.record("a/1").Sighting(), Recovery: ledger.Recovery{Discard: true}})
		})
	})
	t.Run("it is at a third site", func(t *testing.T) {
		play(t, func(s stage) {
			s.renames("c", "b")
			undone(s, "c")
			s.settlesAt("a")
			s.movesStopped("c")
			s.d.remove()
		})
	})
}

// A site claims no desktop that is in a cutover, and one that runs 044f7a6 neither claims nor proves any.
func TestARestoreThatRedoesAMoveBesideASiteThatSaysLess(t *testing.T) {
	for bug, c := range map[string]struct {
		claimed bool
		claim   string
	}{"second-restore-runs-twice": {false, "one is left"}, "restored-twin-kills-live-desktop": {true, "the backup gives way"}} {
		showsOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, bug, c.claim, func(s stage, trigger bool) {
			s.stopsForRestores()
			before := s.backups()
			s.movesStopped("b", "a", "b", "a", "b")
			after := s.backups()
			s.putsBack(before, "a", "b", "c")
			s.settlesAt("a")
			s.opensDisk()
			s.net.listen(func(p packet) bool {
				list, _ := p.msg.(directory.NameList)
				for i := 0; trigger && i < len(list.Roll); i++ {
					list.Roll[i].Claimed, list.Roll[i].Proven, list.Roll[i].InUse = list.Roll[i].Claimed && c.claimed, false, false
				}
				return false
			})
			s.putsBack(after, "b")
			s.run(5 * soon)
			require.NotEqual(s, s.record("a/1").Presence, s.record("b/1").Presence, "one is left")
			require.Equal(s, ledger.Resident, s.record("a/1").Presence, "the backup gives way")
			s.settlesAt("a")
		})
	}
}
