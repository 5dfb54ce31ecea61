package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestHearsayOfALossEndsNoDoubtAboutACutover(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	d := f.create("ann")
	f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
	for _, c := range []Command{Start{Name: "ann", Epoch: d.Epoch}, Open{Name: "ann", Epoch: d.Epoch, MoveID: "m", To: "b/1"}} {
		require.NoError(t, f.commit(f.batch(d.Host.Node, c))[0])
	}
	require.ErrorIs(t, f.try(LoseSite{Site: "b", Hearsay: true}), ErrStale)
	require.ErrorIs(t, f.try(LoseSite{Site: "a", Hearsay: true}), ErrStale)
	require.Empty(t, f.Lost())
	f.do(LoseSite{Site: "b"})
	doubt := EndDoubt{Name: "ann", Epoch: f.Desktop("ann").Attempt.Epoch}
	require.ErrorIs(t, f.try(doubt), ErrStale, "the sites answered with another view")
	doubt.View = f.Directory.View
	f.do(GiveUpCutover{"ann", doubt.Epoch})
	require.ErrorIs(t, f.try(doubt), ErrStale, "the lost site may still hold its lease")
	f.do(EndSiteLease{Site: "b"})
	f.do(doubt)
	require.True(t, f.Desktop("ann").Discontinued(&Seen{Revision: 1000}), "its disk may have been open at the lost site")
	require.Nil(t, f.Desktop("ann").Attempt)
}

func TestALeaveEndsWithItsFailover(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	f.join("a/1")
	f.judge("a/3", Gone)
	d, first, both := f.Desktop("ann"), []cluster.Node{"a/1"}, []cluster.Node{"a/1", "a/2"}
	require.True(t, d.Recovering())
	permit := Permit{Leaves: map[string]Leave{"ann": {d.Epoch, []cluster.Node{"a/3"}}}, Look: Look{Term: 1}}
	f.do(permit)
	require.True(t, f.MaySalvage(f.Desktop("ann"), both))
	f.judge("a/2", Down)
	require.False(t, f.MaySalvage(f.Desktop("ann"), first), "the operator gave up only one node")
	f.judge("a/2", Up)
	f.judge("a/3", Up)
	require.False(t, f.MaySalvage(f.Desktop("ann"), both), "that node is back")

	f.do(Assign{Name: "ann", Epoch: d.Epoch, Host: f.Member("a/1")})
	f.join("a/1")
	f.judge("a/3", Gone)
	f.do(permit)
	require.False(t, f.MaySalvage(f.Desktop("ann"), both), "this is another failover")
}

func TestANodeThatWasUpMeanwhileIsNotLost(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.judge("a/3", Down)
	late := LoseSilentNode{"a/3", Look{f.Index, 1}}
	f.judge("a/3", Up)
	f.judge("a/3", Down)
	require.ErrorIs(t, f.try(late), ErrOvertaken)
	require.ErrorIs(t, f.try(LoseSilentSite{Site: "b", Look: Look{f.Index, 0}}), ErrOvertaken)
	f.do(LoseSilentNode{"a/3", Look{f.Index, 1}})
	require.True(t, f.LockedOut("a/3"))
}

func TestADoubtThatEndsWithTheDesktopAtThisSiteReportsItAsLost(t *testing.T) {
	for _, reviewing := range []bool{false, true} {
		f := newFixture(t, 3).upgraded()
		d := f.create("ann")
		f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
		for _, c := range []Command{Start{Name: "ann", Epoch: d.Epoch}, Open{Name: "ann", Epoch: d.Epoch, MoveID: "m", To: "b/1"}} {
			require.NoError(t, f.commit(f.batch(d.Host.Node, c))[0])
		}
		epoch := f.Desktop("ann").Attempt.Epoch
		f.do(NoteAccepted{"ann", epoch})
		f.do(NoteUnknown{Name: "ann", Epoch: epoch})
		if reviewing {
			f.Directory.Review, f.Directory.Awaited = Review{Round: f.Index}, []cluster.Site{"b"}
		}
		seen := Sighting{Name: "ann", ID: d.Spec.ID, Site: "a", Epoch: epoch + 3, Setbacks: Setbacks{Trashed: epoch + 2}}
		f.do(EndDoubt{Name: "ann", Epoch: epoch, Seen: seen})
		r := f.Directory.Review
		require.True(t, f.Desktop("ann").Site == Nowhere || r.Round != 0 && r.Missing["ann"].Epoch == seen.Epoch)
		require.Equal(t, reviewing, r.Again)
	}
}
