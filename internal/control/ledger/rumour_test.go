package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// rumoured ends a review in which only site c has placed the desktop at d.
func rumoured(t *testing.T) (fixture, Sighting) {
	f, name := newReviewFixture(t)
	f.Version = Version5
	f.coldStart()
	seen := Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 2}
	f.hear("c", seen)
	f.answer("b", "d")
	require.Zero(t, f.Directory.Review)
	require.ErrorContains(t, f.ErrIfMayBeStale(f.Desktop(name)), "waits for d")
	return f, seen
}

func (s Sighting) at(site cluster.Site, epoch cluster.Epoch) Sighting {
	s.Site, s.Epoch = site, epoch
	return s
}

func TestARumourIsFollowedUntilASiteHasTheDesktop(t *testing.T) {
	f, seen := rumoured(t)
	require.ErrorIs(t, f.try(Pursue{"d", seen.at("a", 1)}), ErrStale)
	f.do(Pursue{"d", seen.at("b", 3)})
	require.ErrorContains(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)), "waits for b")
	f.do(Pursue{"b", seen.at("b", 3)})
	require.Equal(t, seen.at("b", 3), f.Desktop(seen.Name).Sighting())
	require.Equal(t, Stale, f.Doubts("a/1", seen.Name, seen.ID))
}

func TestADesktopThatIsLostWhereItWentGoesOnOnlyByItsRegistrarsGrant(t *testing.T) {
	lost := func() (fixture, Sighting) {
		f, seen := rumoured(t)
		f.do(Pursue{"d", seen.at(Nowhere, 2+epochLead)})
		require.ErrorContains(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)), "waits for b")
		return f, seen
	}
	f, seen := lost()
	f.do(Grant{Name: seen.Name, ID: seen.ID, By: "b", Epoch: 2 + 2*epochLead})
	require.NoError(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)))
	require.True(t, f.Knows(seen.Name, 2+2*epochLead))

	for id, doubt := range map[string]Doubt{seen.ID: Stale, "0b": Namesake} { // it has been recovered, or its name used again
		f, _ = lost()
		other := Sighting{Name: seen.Name, ID: id, Site: "b", Epoch: 2 + 2*epochLead}
		f.do(Pursue{"b", other})
		require.Equal(t, other, f.Desktop(seen.Name).Sighting())
		require.Equal(t, doubt, f.Doubts("a/1", seen.Name, seen.ID))
	}
}

func TestARumourOutlastsARestartAndAnOperatorsWord(t *testing.T) {
	f, seen := rumoured(t)
	f.coldStart()
	f.do(Vouch{f.Directory.Review.Round})
	require.Error(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)))
	f.answer("b", "c", "d")
	require.Error(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)))
}

func TestTheErasureOfACopyThatIsSaidToHaveLeftReachesNobody(t *testing.T) {
	f, seen := rumoured(t)
	f.do(Delete{Name: seen.Name})
	require.True(t, f.Desktop(seen.Name).Held)
	f.do(Pursue{Sighting: Sighting{Name: seen.Name}})
	require.Equal(t, seen, f.Desktop(seen.Name).Sighting())
	require.Empty(t, f.Desktop(seen.Name).Tell)
}

func TestOnlyWhatASitesAnswerHasNotCaughtUpWithIsPursued(t *testing.T) {
	f, _ := newReviewFixture(t)
	f.Version = Version5
	at := func(name string, site cluster.Site, epoch cluster.Epoch) Sighting {
		return Sighting{Name: name, ID: "0", Site: site, Epoch: epoch}
	}
	for _, name := range []string{"behind", "left", "owned", "tied", "unknown"} {
		f.do(Learn{at(name, "b", 4)})
	}
	roll := []Sighting{at("behind", "a", 3), at("left", "c", 5), at("owned", "b", 4), at("tied", "a", 4)}
	require.Equal(t, []Sighting{at("behind", "b", 4), at("tied", "b", 5), at("unknown", "b", 4)}, f.Unowned("b", roll, "", false))
	require.Equal(t, []Sighting{at("tied", "b", 5)}, f.Unowned("b", roll[1:], "behind", true))
}

func TestACopyWhoseDesktopLeftForALostSiteWaitsForAnOperator(t *testing.T) {
	lose := func(f fixture) {
		f.do(LoseSite{Site: "d"})
	}
	for when, review := range map[string]func(fixture, Sighting){
		"before the review": func(f fixture, seen Sighting) { lose(f); f.coldStart(); f.hear("c", seen); f.answer("b") },
		"in the review":     func(f fixture, seen Sighting) { f.coldStart(); f.hear("c", seen); lose(f); f.answer("b", "c") },
		"after its answer": func(f fixture, seen Sighting) {
			f.coldStart()
			f.hear("d", seen)
			lose(f)
			f.answer("b", "c")
			f.do(Confront{By: "d", Sighting: Sighting{Name: seen.Name}})
		},
	} {
		held := func() (fixture, Sighting) {
			f, name := newReviewFixture(t)
			f.Version = Version6
			seen := Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 2}
			review(f, seen)
			require.Zero(t, f.Directory.Review, when)
			require.ErrorIs(t, f.try(Pursue{Sighting: Sighting{Name: name}}), ErrStale, when)
			require.NotEqual(t, Stale, f.Doubts("a/1", name, seen.ID), when)
			require.ErrorIs(t, f.ErrIfMayBeStale(f.Desktop(name)), ErrUnchosen, when)
			return f, seen
		}
		f, seen := held()
		f.do(Choose{Name: seen.Name, Site: "a"})
		require.ErrorContains(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)), "waits for b", when)
		f.do(Grant{Name: seen.Name, ID: seen.ID, By: "b", Epoch: 2 + 2*epochLead})
		require.NoError(t, f.ErrIfMayBeStale(f.Desktop(seen.Name)), when)

		f, seen = held()
		require.ErrorIs(t, f.try(Choose{Name: seen.Name, Site: "c"}), ErrNoRival, when)
		f.do(Choose{Name: seen.Name, Site: "d"})
		require.Equal(t, seen, f.Desktop(seen.Name).Sighting(), when)
		require.Equal(t, Stale, f.Doubts("a/1", seen.Name, seen.ID), when)
	}
}

func TestALossThatIsOnlyInABackupIsAnnouncedAgain(t *testing.T) {
	f, _ := newReviewFixture(t)
	f.Version = Version6
	here := Sighting{Name: f.nameOf("b"), ID: "0", Site: "a", Epoch: 11}
	f.do(Learn{here.at(Nowhere, epochLead)})
	f.coldStart()
	for range 2 { // all are asked again, since one may have it
		f.hear("b", here)
		f.answer("c", "d")
	}
	require.Zero(t, f.Directory.Review)
	require.Equal(t, Nowhere, f.Desktop(here.Name).Site)
	require.Contains(t, f.Desktop(here.Name).Tell, cluster.Site("b"))
}
