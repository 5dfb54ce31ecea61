package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestDesktopsAreSpreadUntilOnlyTheRoomForAFailoverIsLeft(t *testing.T) {
	f := newSizedFixture(t, 5, 10)
	for i := range 40 {
		d := f.create(fmt.Sprint("d", i))
		require.Equal(t, d.Host, d.Replicas[0])
		require.False(t, f.Degraded(d))
	}
	for node := range f.Nodes {
		require.Equal(t, 8, f.Load(node).Desktops)
		require.InDelta(t, 24, f.Load(node).Copies, 1)
	}
	err := f.try(Create{Name: "late", Spec: specOf("late")})
	require.ErrorIs(t, err, ErrFull)
	require.ErrorContains(t, err, "fail a node over")
	require.ErrorIs(t, f.try(Keep{Sighting: Sighting{Name: "late", ID: "late0", Site: "b", Epoch: 1}, Spec: specOf("late")}), ErrFull)

	f.do(SetPower{Name: "d3"})
	require.Equal(t, f.Desktop("d3").Host, f.create("late").Host)
	require.ErrorIs(t, f.try(SetPower{Name: "d3", On: true}), ErrFull)
}

func TestAnyNodeOfAFullSiteCanFailOver(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newSizedFixture(t, 0, 0)
		for i := range rapid.IntRange(3, 6).Draw(r, "nodes") {
			f.memory = rapid.Int64Range(8, 40).Draw(r, "memory")
			f.join(cluster.Node(fmt.Sprint("a/", i+1)))
		}
		for i := range 60 {
			name := fmt.Sprint("d", rapid.IntRange(0, i).Draw(r, "desktop"))
			if f.Desktop(name).Presence == Resident {
				_ = f.try(rapid.SampledFrom([]Command{SetPower{Name: name}, SetPower{Name: name, On: true}, Delete{Name: name}}).Draw(r, "command"))
			}
			name = fmt.Sprint("d", i)
			spec := Spec{ID: name, MemoryBytes: rapid.Int64Range(1, 8).Draw(r, "size")}
			if f.try(Create{Name: name, Spec: spec}) == nil {
				f.do(Grant{Name: name, ID: name, Epoch: 1})
			}
		}
		f.judge(rapid.SampledFrom(slices.Sorted(maps.Keys(f.Nodes))).Draw(r, "victim"), Gone)
		for _, name := range f.Names() {
			if d := f.Desktop(name); d.Recovering() {
				f.do(Assign{Name: name, Epoch: d.Epoch, Host: f.Member(d.Heir)})
				require.False(r, f.Desktop(name).Crowded)
			}
		}
		for node := range f.Nodes {
			require.GreaterOrEqual(r, f.Free(node), int64(0))
		}
	})
}

func TestClaimsHoldTheirMemory(t *testing.T) {
	f := newSizedFixture(t, 3, 3)
	for i := range 6 {
		f.do(Create{Name: fmt.Sprint("d", i), Spec: specOf("d")})
	}
	require.ErrorIs(t, f.try(Create{Name: "late", Spec: specOf("late")}), ErrFull)
	f.do(Grant{Name: "d0", ID: "d0"})
	f.create("late")
}

func TestMoveInsideTheSiteToAFullDiskIsRefused(t *testing.T) {
	f := newFixture(t, 4)
	f.do(Create{Name: "ann", Spec: Spec{ID: "ann0", DiskBytes: 1}})
	f.do(Grant{Name: "ann", ID: "ann0", Epoch: 1})
	f.commit(f.batch("a/4", SetSpace{Space{Size: 1000}}))
	require.ErrorIs(t, f.try(RequestMove{Name: "ann", ID: "m", To: "a", ToNode: "a/4"}), ErrFull)
}

func TestClaimOutlivesADiskThatFills(t *testing.T) {
	f := newFixture(t, 3)
	f.do(Create{Name: "ann", Spec: Spec{ID: "ann0", DiskBytes: 1}})
	f.do(SetSpace{Space{Size: 1000}})
	f.do(Grant{Name: "ann", ID: "ann0", Epoch: 1})
	require.Len(t, f.Desktop("ann").Replicas, Replication)
}

func TestCopiesAvoidFullDisks(t *testing.T) {
	f := newFixture(t, 4)
	report := func(node cluster.Node, free int64) { f.commit(f.batch(node, SetSpace{Space{Size: 1000, Free: free}})) }
	keep := func(name string, bytes int64) error {
		return f.try(Keep{Sighting: Sighting{Name: name, ID: name, Site: "b", Epoch: 1}, Spec: Spec{ID: name, DiskBytes: 500}, Bytes: bytes})
	}
	report("a/1", 49)
	report("a/2", 100)
	require.NoError(t, keep("ann", 50))
	require.NotContains(t, f.Desktop("ann").Copies(), cluster.Node("a/1"))

	err := keep("bob", 51)
	require.ErrorIs(t, err, ErrFull)
	require.ErrorContains(t, err, "disk")
	require.NoError(t, keep("ann", 51), "its copies are there already")

	f.judge("a/3", Gone)
	require.Empty(t, f.Desktop("ann").Joining)
	report("a/1", 50)
	require.EqualValues(t, "a/1", f.Desktop("ann").Joining)
}

func TestSiteWithANodeDownPlacesOnTwoAndRecruitsItLater(t *testing.T) {
	f := newFixture(t, 3)
	f.judge("a/3", Down)
	d := f.create("ann")
	require.Equal(t, []cluster.Node{"a/1", "a/2"}, d.Copies())
	require.True(t, f.Degraded(d))

	f.judge("a/2", Down)
	require.ErrorIs(t, f.try(Create{Name: "bob", Spec: specOf("bob")}), ErrDegraded)

	f.judge("a/3", Up)
	require.EqualValues(t, "a/3", f.Desktop("ann").Joining)
}

func TestReplicaIsReplacedOnlyOnceItsNodeIsGivenUp(t *testing.T) {
	f := newFixture(t, 4)
	d := f.create("ann")
	f.judge("a/2", Down)
	require.Empty(t, f.Desktop("ann").Joining)

	f.judge("a/2", Gone)
	require.ErrorIs(t, f.try(List{Name: "ann", Term: d.Term, Member: f.Member("a/4"), Replaces: "a/3"}), ErrStale)
	f.do(List{Name: "ann", Term: d.Term, Member: f.Member("a/4"), Replaces: "a/2"})
	require.Equal(t, []cluster.Node{"a/1", "a/4", "a/3"}, f.Desktop("ann").Copies())
	require.Zero(t, f.Load("a/2"))
}

func TestTargetOfAMoveInsideTheSiteJoinsOnceItIsUp(t *testing.T) {
	f := newFixture(t, 4)
	f.create("ann")
	f.judge("a/4", Down)
	f.do(RequestMove{Name: "ann", ID: "m", To: "a", ToNode: "a/4"})
	require.Empty(t, f.Desktop("ann").Joining)
	f.judge("a/4", Up)
	require.EqualValues(t, "a/4", f.Desktop("ann").Joining)
}

func TestStandbyKeepsItsNodesWhenItsKeeperChanges(t *testing.T) {
	f := newFixture(t, 5)
	keep := Keep{Sighting: Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: 1}, Spec: specOf("ann")}
	f.do(keep)
	before := f.Desktop("ann")
	keep.On = before.Replicas[2].Node
	f.do(keep)
	after := f.Desktop("ann")
	require.Equal(t, keep.On, after.Host.Node)
	require.ElementsMatch(t, before.Replicas, after.Replicas)
	require.Positive(t, after.Term.Compare(before.Term))
	require.Equal(t, Load{Expected: 1, Copies: 1}, f.Load(keep.On))
}

func TestAPeerAtItsFloorIsNoCurrentCopy(t *testing.T) {
	f := newFixture(t, 3)
	peer := f.create("ann").Replicas[1].Node
	f.commit(f.batch(peer, SetSpace{Space{Size: 1000, Free: 1}}))
	require.True(t, f.LacksCurrentCopy(f.Desktop("ann")))
	f.commit(f.batch(peer, SetSpace{Space{Size: 1000, Free: 900}}))
	require.False(t, f.LacksCurrentCopy(f.Desktop("ann")))
}
