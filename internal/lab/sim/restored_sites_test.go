package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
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
