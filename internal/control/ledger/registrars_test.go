package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestNamesSpreadEvenlyAndMoveOnlyToANewSite(t *testing.T) {
	var sites []cluster.Site
	for i := range 41 {
		sites = append(sites, cluster.Site(fmt.Sprint("inner-", i)))
	}
	counts := map[cluster.Site]int{}
	for i := range 41_000 {
		name := fmt.Sprint("user-", i)
		before, after := rank(name, sites[:40]), rank(name, sites)
		counts[after[0]]++
		after = slices.DeleteFunc(after, func(s cluster.Site) bool { return s == sites[40] })
		require.Equal(t, before[:len(after)], after)
	}
	for _, site := range sites {
		require.InEpsilon(t, 1000, counts[site], 0.12)
	}
}

// nameOf returns a name whose registrar is the site.
func (f fixture) nameOf(site cluster.Site) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("d", i); f.Registrar(name) == site {
			return name
		}
	}
}

func (f fixture) enrol(site cluster.Site, roll ...Sighting) error {
	return f.try(Enrol{Site: site, View: f.Directory.View, Roll: roll, Last: true})
}

func (f fixture) addSite(site cluster.Site) {
	f.commit(batch{By: f.Member("a/2"), Daemon: f.Index + 1, After: f.Nodes["a/2"].Joined, Memory: f.memory, Sites: []cluster.Site{site}})
}

func TestSiteGrantsOnlyTheNamesThatItHasSynced(t *testing.T) {
	f := newFixture(t, 3)
	require.ErrorIs(t, f.try(Register{Name: f.nameOf("a"), ID: "1", Site: "b"}), ErrStale)
	early := Enrol{Site: "b", View: f.Directory.View, Last: true}
	f.addSite("c")
	require.ErrorIs(t, f.try(early), ErrStale)
	require.NoError(t, f.enrol("b"))
	own, inherited := f.nameOf("a"), ""
	require.False(t, f.Grants(own))
	require.NoError(t, f.enrol("c"))
	require.True(t, f.Grants(own))

	for i := 0; !slices.Equal(f.Registrars(inherited), []cluster.Site{"c", "a"}); i++ {
		inherited = fmt.Sprint("d", i)
	}
	f.do(LoseSite{Site: "c"})
	f.addSite("c")
	require.Equal(t, []cluster.Site{"a", "b"}, f.Directory.Sites)
	require.True(t, f.Grants(own))
	require.False(t, f.Grants(inherited))
	require.NoError(t, f.enrol("b", Sighting{Name: inherited, ID: "1", Site: "b", Epoch: 4}))
	f.do(Register{Name: inherited, ID: "2", Site: "a"})
	require.Equal(t, "1", f.Desktop(inherited).Spec.ID)
}

func TestGrantOfALostSiteIsRefused(t *testing.T) {
	f := newFixture(t, 3)
	f.do(Create{Name: "ann", Spec: specOf("ann")})
	f.do(LoseSite{Site: "b"})
	require.ErrorIs(t, f.try(Grant{Name: "ann", ID: "ann0", Epoch: 1, By: "b"}), ErrStale)
}

func TestDesktopThatResumesOutranksTheLostSitesWord(t *testing.T) {
	f := busyFixture(t)
	f.do(Open{Name: "ann", Epoch: 1, MoveID: "m", To: "b/1"})
	attempt := f.Desktop("ann").Attempt.Epoch
	f.do(LoseSite{Site: "b"})
	require.EqualValues(t, 1, f.Desktop("ann").Epoch)
	require.Greater(t, f.Desktop("ann").Sighting().Epoch, attempt)
}
