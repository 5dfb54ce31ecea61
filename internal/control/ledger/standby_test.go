package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

var friday = time.Date(2027, 1, 8, 18, 0, 0, 0, time.UTC)

// travelled returns a resident that has been to each of the sites in turn.
func travelled(route ...cluster.Site) *Desktop {
	d := &Desktop{Presence: Resident, Site: route[len(route)-1]}
	for i, to := range route[1:] {
		d.Moves = append(d.Moves, Move{From: route[i], To: to, Outcome: Arrived})
	}
	return d
}

func likely(d *Desktop, now time.Time) (sites string) {
	for _, p := range d.preferences(now) {
		sites += string(p.Site)
	}
	return sites
}

func TestProspectsFollowADesktopsHabits(t *testing.T) {
	for route, want := range map[string]string{
		"a":         "",
		"ab":        "a",
		"abb":       "a", // a move inside a site tells nothing
		"ababa":     "b",
		"abcabca":   "bc",
		"abababaca": "bc",
	} {
		var sites []cluster.Site
		for site := range strings.SplitSeq(route, "") {
			sites = append(sites, cluster.Site(site))
		}
		d := travelled(sites...)
		d.Moves = append(d.Moves, Move{From: d.Site, To: "z", Outcome: Refused})
		require.Equal(t, want, likely(d, friday), route)
	}
}

func TestHintsGoFirstUntilTheyRunOut(t *testing.T) {
	d := travelled("a", "b")
	d.Hints = []Hint{{Site: "c", Given: friday}, {Site: "b", Given: friday}, {Site: "d", Given: friday.Add(time.Minute)}}
	require.Equal(t, "dca", likely(d, friday.Add(time.Minute)))
	require.Equal(t, "da", likely(d, friday.Add(hintLife)))
}

func TestProspectsAreFewDistinctAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := rapid.SampledFrom([]cluster.Site{"a", "b", "c", "d", "e"})
		d := travelled(rapid.SliceOfN(sites, 1, keptMoves).Draw(t, "route")...)
		for _, site := range rapid.SliceOfN(sites, 0, 4).Draw(t, "hints") {
			d.Hints = append(d.Hints, Hint{Site: site, Given: friday})
		}
		seen, last, chances := map[cluster.Site]bool{d.Site: true}, Hinted, 0.0
		for _, p := range d.preferences(friday) {
			require.False(t, seen[p.Site])
			require.True(t, p.Worth >= leastWorth && p.Worth <= last)
			if seen[p.Site], last = true, p.Worth; p.Worth != Hinted {
				chances += p.Worth
			}
		}
		require.LessOrEqual(t, chances, Likely+1e-9)
		require.LessOrEqual(t, len(seen)-1, mostLearned+len(d.Hints))
		for _, h := range d.Hints {
			require.True(t, seen[h.Site])
		}
	})
}

func TestAStandbysWorthFadesButOutlastsALongWeekend(t *testing.T) {
	for _, worth := range []float64{leastWorth, Likely, Hinted, Coming} {
		d := &Desktop{Remains: Remains{Worth: worth, Valued: friday}}
		require.Equal(t, worth, d.WorthAt(friday.Add(-time.Hour)), "clocks differ")
		last := worth
		for hours := range time.Duration(1000) {
			now := d.WorthAt(friday.Add(hours * time.Hour))
			require.True(t, now > 0 && now <= last)
			last = now
		}
		require.Less(t, d.WorthAt(friday.Add(requestLife)), Coming, "a cancelled move must not keep its standby from being evicted")
		require.LessOrEqual(t, d.WorthAt(friday.Add(hintLife)), Likely)
		require.Greater(t, d.WorthAt(friday.Add(4*24*time.Hour)), min(worth, Likely)/2)
	}
}

func TestOnlyTheLatestHintsAreKept(t *testing.T) {
	f := newFixture(t, 3)
	f.create("ann")
	for i := range 2 * 4 {
		f.do(Prepare{Name: "ann", Site: cluster.Site(fmt.Sprint("s", i))})
		f.do(Prepare{Name: "ann", Site: "b"})
	}
	hints := f.Desktop("ann").Hints
	require.Len(t, hints, 4)
	require.EqualValues(t, "b", hints[4-1].Site)
	require.EqualValues(t, fmt.Sprint("s", 2*4-1), hints[4-2].Site)
	require.Error(t, f.try(Prepare{Name: "bob", Site: "b"}))
}

func TestAStandbyIsKeptUntilItIsDiscardedOrItsDesktopIsDeleted(t *testing.T) {
	f := newFixture(t, 3)
	keep := Keep{Sighting: Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: 1}, Spec: specOf("ann"), Worth: Likely}
	f.do(keep)
	old := f.Desktop("ann").Term
	f.do(Discard{Name: "ann", Term: old})
	require.Empty(t, f.Desktop("ann").Copies())

	f.do(keep)
	require.ErrorIs(t, f.try(Discard{Name: "ann", Term: old}), ErrStale)
	require.Len(t, f.Desktop("ann").Copies(), Replication)

	f.do(Learn{Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: 2, Deleted: true}})
	require.ErrorIs(t, f.try(keep), ErrStale)
	require.Empty(t, f.Desktop("ann").Copies())
}
