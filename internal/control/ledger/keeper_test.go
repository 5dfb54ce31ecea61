package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

var keepAnn = Keep{Sighting: Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: 1}, Spec: specOf("ann"), Worth: Likely}

func keeping(t testing.TB, nodes int) fixture {
	f := newFixture(t, nodes)
	f.Version = MendsSince
	f.do(keepAnn)
	return f
}

// fill lists the replicas that the keeper of ann's standby would fill, and returns them.
func (f fixture) fill() (filled []cluster.Node) {
	const name = "ann"
	for _, n := range f.Desktop(name).Copies() {
		d := f.Desktop(name)
		c := List{Name: name, Term: d.Term, Unlistings: d.Unlistings, Member: f.Member(n), Replaces: n}
		if n == d.Joining {
			c.Replaces = d.Leaving
		}
		if f.Live(d.Host) && f.Live(c.Member) && !slices.Contains(d.Replicas, c.Member) && f.as(d, c) == nil {
			filled = append(filled, n)
		}
	}
	return filled
}

func TestAStandbyPassesToItsHeirWhenItsKeeperIsLost(t *testing.T) {
	for name, lose := range map[string]func(fixture, cluster.Node){
		"restarted": fixture.join,
		"silent":    func(f fixture, n cluster.Node) { f.judge(n, Gone) },
		"sick":      func(f fixture, n cluster.Node) { f.judge(n, Sick) },
		"damaged":   func(f fixture, n cluster.Node) { f.commit(f.batch(n, Unlist{Name: "ann"})) },
	} {
		f := keeping(t, 4)
		was := f.Desktop("ann")
		lose(f, was.Host.Node)
		d := f.Desktop("ann")
		require.True(t, d.KeptBy(f.Member(was.Heir)), name)
		require.Positive(t, d.Term.Compare(was.Term), name)
		require.Len(t, f.fill(), 1, name)
		require.False(t, f.Degraded(f.Desktop("ann")), name)
	}
}

func TestANodeWithoutTheDiskIsFilledBeforeItKeepsAStandby(t *testing.T) {
	f := keeping(t, 4)
	was, keep := f.Desktop("ann"), keepAnn
	keep.On = "a/4"
	require.NotContains(t, was.Copies(), keep.On)
	f.do(keep)
	require.Equal(t, was.Host, f.Desktop("ann").Host)
	chosen, err := f.Rehearse(keep, time.Time{})
	require.NoError(t, err)
	require.Equal(t, keep.On, chosen)

	require.Equal(t, []cluster.Node{keep.On}, f.fill())
	f.do(keep)
	require.True(t, f.Desktop("ann").KeptBy(f.Member(keep.On)))
}

func TestADrainKeepsAStandbyThatTheSiteHasNoMemoryFor(t *testing.T) {
	f := keeping(t, 4)
	for i := range 8 {
		f.boot(fmt.Sprint("d", i), 1)
	}
	keeper := f.Desktop("ann").Host.Node
	f.do(StartDrain{Node: keeper, Removing: true})
	f.do(Evacuate{Name: "ann"})
	require.Len(t, f.Desktop("ann").Replicas, Replication)
	require.NotContains(t, f.Desktop("ann").Copies(), keeper)
}

// Drains and requests come at any time. A node is lost only while another has the disk.
func TestAStandbysKeeperAlwaysHasItsDisk(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		f := keeping(t, rapid.IntRange(3, 6).Draw(rt, "nodes"))
		nodes, having := f.upNodes(f.byCopies), f.Desktop("ann").Copies()
		for range 40 {
			n := rapid.SampledFrom(nodes).Draw(rt, "node")
			others := slices.DeleteFunc(slices.Clone(having), func(h cluster.Node) bool { return h == n })
			spared := len(f.upNodes(f.byCopies)) == len(nodes) && len(others) > 0
			keep := keepAnn
			switch action := rapid.IntRange(0, 9).Draw(rt, "action"); {
			case action == 0 && spared:
				f.join(n)
				having = others
			case action == 1 && spared:
				f.judge(n, rapid.SampledFrom([]Health{Down, Sick, Gone}).Draw(rt, "health"))
			case action == 2:
				f.judge(n, Up)
			case action == 3:
				_ = f.try(StartDrain{Node: n, Removing: rapid.Bool().Draw(rt, "removing")})
			case action == 4:
				f.do(EndDrain{Node: n})
			case action == 5:
				_ = f.try(Evacuate{Name: "ann"})
			case action == 6:
				having = append(having, f.fill()...)
			case action == 8:
				f.commit(f.batch(n, Shift{Name: "ann", Term: f.Desktop("ann").Term, To: rapid.SampledFrom(nodes).Draw(rt, "to")}))
			case action == 7:
				keep.On = n
				fallthrough
			default:
				_ = f.try(keep)
			}
			d := f.Desktop("ann")
			having = among(having, d.Copies())
			require.Contains(rt, having, d.Host.Node)
		}
	})
}

func TestADesktopThatArrivesOnTwoReplicasGoesOnFillingTheSameThird(t *testing.T) {
	f := keeping(t, 6)
	keep := keepAnn
	keep.On = f.Desktop("ann").Heir
	f.judge(f.Desktop("ann").Host.Node, Down)
	f.do(keep)
	f.judge("a/1", Up)
	d := f.Desktop("ann")
	require.True(t, f.Degraded(d))
	from := cluster.Member{Node: "b/1"}
	require.NoError(t, f.as(d, Accept{Name: "ann", ID: "ann0", Attempt: Attempt{Epoch: 2, From: from, To: keep.On, Replicas: d.Replicas[:2]}}))
	f.do(Close{Name: "ann", Epoch: 2, Moved: true})
	require.Equal(t, d.Copies(), f.Desktop("ann").Copies())
}

func TestAKeeperThatAMoveWouldPassOverIsAnObstacleUntilItIsReplaced(t *testing.T) {
	f := keeping(t, 3).upgraded()
	keeper := f.Desktop("ann").Host.Node
	obstacleWith := func(cause Cause) error {
		require.NoError(t, f.commit(f.batch(keeper, SetAilment{Ailment{Cause: cause}}))[0])
		return f.Obstacle(f.Desktop("ann"), time.Time{})
	}
	require.NoError(t, obstacleWith(SlowDisk), "it still hands its copy over")
	require.ErrorContains(t, obstacleWith(Starved), "its keeper "+string(keeper)+" is short of processor time")
	f.do(keepAnn)
	require.NoError(t, obstacleWith(Starved))
}

func TestAStandbyLeavesAnAilingKeeperOnlyForANodeThatHasIt(t *testing.T) {
	f := keeping(t, 6)
	holders := f.Desktop("ann").Copies()
	for i, node := range holders {
		require.NoError(t, f.commit(f.batch(node, SetAilment{Ailment{Cause: Starved}}))[0])
		f.do(keepAnn)
		d := f.Desktop("ann")
		require.ElementsMatch(t, holders, d.Copies())
		require.Equal(t, i == len(holders)-1, f.Ailing(d.Host.Node))
	}
}

func TestARemovalWaitsForANodeWithRoomAndGivesUpNoStandby(t *testing.T) {
	f := keeping(t, 4)
	f.Version = GuardedSince
	was := f.Desktop("ann")
	f.commit(f.batch("a/4", SetSpace{Space{Size: 1 << 30, Free: 1}}))
	f.do(StartDrain{Node: was.Host.Node, Removing: true})
	f.do(Evacuate{Name: "ann"})
	require.ErrorIs(t, f.try(Evacuate{Name: "ann"}), ErrStale)
	require.Equal(t, was.Replicas, f.Desktop("ann").Replicas)
	require.Contains(t, f.Evacuation(time.Time{})[0].Obstacle, "has the disk for its standby")

	f.commit(f.batch("a/4", SetSpace{Space{Size: 1 << 30, Free: 1 << 29}}))
	f.do(Evacuate{Name: "ann"})
	require.Contains(t, f.Desktop("ann").Copies(), was.Host.Node, "it stays until the spare has been filled")
	require.Equal(t, []cluster.Node{"a/4"}, f.fill())
	require.Empty(t, f.Evacuation(time.Time{}))
}
