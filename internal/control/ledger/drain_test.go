package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// as applies a command from a desktop's host.
func (f fixture) as(d *Desktop, c Command) error { return f.commit(f.batch(d.Host.Node, c))[0] }

// boot starts a desktop, if the site has room for it.
func (f fixture) boot(name string, memory int64) {
	if f.try(Create{Name: name, Spec: Spec{ID: name, MemoryBytes: memory}}) != nil {
		return
	}
	f.do(Grant{Name: name, ID: name, Epoch: 1})
	require.NoError(f.t, f.as(f.Desktop(name), Start{Name: name, Epoch: 1}))
}

// stew takes the steps that are due, as a site's leader does, and returns how many there were.
func (f fixture) stew() (due int) {
	for _, step := range f.Evacuation(time.Time{}) {
		if step.Due {
			f.do(Evacuate{Name: step.Name, MoveID: fmt.Sprint("m", f.Index)})
			due++
		}
	}
	return due
}

// work does the hosts' part of the replacements and the moves inside the site that are under way.
func (f fixture) work() (done int) {
	for _, name := range f.Names() {
		switch d := f.Desktop(name); {
		case d.Joining != "":
			require.NoError(f.t, f.as(d, List{Name: name, Term: d.Term, Member: f.Member(d.Joining), Replaces: d.Leaving}))
		case d.Pending() != nil:
			m := d.Pending()
			if err := f.as(d, Open{Name: name, Epoch: d.Epoch, MoveID: m.ID, To: m.ToNode, Replicas: []cluster.Member{f.Member(m.ToNode), d.Host}}); err != nil {
				f.do(EndMove{Name: name, ID: m.ID, Outcome: Refused, Reason: err.Error()})
			} else {
				f.do(Close{Name: name, Epoch: f.Desktop(name).Attempt.Epoch, Moved: true})
			}
		default:
			continue
		}
		done++
	}
	return done
}

func TestAnyNodeOfAFullSiteCanBeEmptied(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f, nodes := newSizedFixture(t, 0, 0), rapid.IntRange(3, 6).Draw(r, "nodes")
		for i := range nodes {
			f.memory = rapid.Int64Range(8, 40).Draw(r, "memory")
			f.join(cluster.Node(fmt.Sprint("a/", i+1)))
		}
		for i := range 60 {
			f.boot(fmt.Sprint("d", i), rapid.Int64Range(1, 8).Draw(r, "size"))
		}
		node, removing := rapid.SampledFrom(slices.Sorted(maps.Keys(f.Nodes))).Draw(r, "node"), nodes > 3 && rapid.Bool().Draw(r, "removing")
		f.do(StartDrain{Node: node, Removing: removing})
		for round := 0; f.stew()+f.work() > 0; round++ {
			require.Less(r, round, 200)
			f.boot(fmt.Sprint("late", round), 1)
		}
		require.Empty(r, f.Evacuation(time.Time{}))
		require.Zero(r, f.Load(node).Desktops)
		require.True(r, !removing || f.Load(node).Copies == 0)
		for _, name := range f.Names() {
			require.False(r, f.Degraded(f.Desktop(name)))
			require.GreaterOrEqual(r, f.Free(f.Desktop(name).Host.Node), int64(0))
		}
	})
}

func TestRemovalsLeaveThreeNodes(t *testing.T) {
	f := newFixture(t, 4)
	f.do(StartDrain{Node: "a/4", Removing: true})
	require.ErrorIs(t, f.try(StartDrain{Node: "a/3", Removing: true}), ErrTooFew)
	f.do(StartDrain{Node: "a/4"})
	require.True(t, f.Removing("a/4"))
	f.do(EndDrain{"a/4"})
	f.do(StartDrain{Node: "a/3", Removing: true})
	f.do(LoseNode{"a/3"})
	require.Empty(t, f.Drains)
}

func TestADrainKeepsAFewMovesGoingAndUndrainCancelsThem(t *testing.T) {
	f := newSizedFixture(t, 3, 100)
	for i := range 30 {
		f.boot(fmt.Sprint("d", i), 1)
	}
	f.do(RequestMove{Name: "d0", ID: "in", To: "a", ToNode: "a/2"})
	f.do(StartDrain{Node: "a/2"})
	require.Equal(t, Refused, f.Desktop("d0").Move("in").Outcome)
	require.Equal(t, drainMoves, f.stew())
	require.Zero(t, f.stew())
	f.do(EndDrain{"a/2"})
	require.Zero(t, f.work())
}

func TestASitesDrainTriesEachSiteAndThenRests(t *testing.T) {
	f := newFixture(t, 3)
	f.boot("ann", 1)
	f.do(Prepare{Name: "ann", Site: "c"})
	f.do(StartDrain{To: []cluster.Site{"b", "c"}})
	ended := time.Time{}.Add(time.Minute)
	for _, site := range []cluster.Site{"c", "b"} {
		require.Equal(t, 1, f.stew())
		m := f.Desktop("ann").Pending()
		require.Equal(t, site, m.To)
		refusal := f.batch("a/1", EndMove{Name: "ann", ID: m.ID, Outcome: Refused, Reason: "no room"})
		refusal.Now = ended
		f.commit(refusal)
	}
	require.Len(t, f.Desktop("ann").Moves, 1)
	require.Regexp(t, "to b .*no room", f.Evacuation(ended)[0].Obstacle)
	require.True(t, f.Evacuation(ended.Add(retryDrain))[0].Due)
}

func TestRehearsalChangesNothing(t *testing.T) {
	f := newFixture(t, 3)
	f.boot("ann", 1)
	before, loads := f.Snapshot()(), maps.Clone(f.loads)
	keep := Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: specOf("bob")}
	keeper, err := f.Rehearse(keep, time.Time{})
	require.NoError(t, err)
	_, err = f.Rehearse(Keep{Sighting: f.Desktop("ann").Sighting(), On: "a/3"}, time.Time{})
	require.NoError(t, err)
	require.Equal(t, before, f.Snapshot()())
	require.Equal(t, loads, f.loads)
	f.do(keep)
	require.Equal(t, keeper, f.Desktop("bob").Host.Node)
}

func TestAPauseThatIsPassedOnLateDoesNotUndoALaterOrder(t *testing.T) {
	f, at := newFixture(t, 3), time.Unix(1000, 0)
	here := []cluster.Site{"a"}
	f.do(SetPause{Pause: Pause{Issued: at}, Sites: here, Direct: true})
	f.do(SetPause{Pause: Pause{On: true, Issued: at.Add(-time.Second)}, Sites: here})
	require.NoError(t, f.Pause.Err("a"))
	f.do(SetPause{Pause: Pause{On: true, Issued: at.Add(-time.Second)}, Sites: here, Direct: true})
	require.ErrorIs(t, f.Pause.Err("a"), ErrPaused)

	f.do(SetPause{Pause: Pause{Issued: at}, Sites: []cluster.Site{"b"}})
	f.do(PauseDelivered{"b", at.Add(-time.Second)})
	require.Len(t, f.OwedPauses, 1)
	f.do(PauseDelivered{"b", at})
	require.Empty(t, f.OwedPauses)
}

func TestARemovalLeavesTheMemoryForAFailover(t *testing.T) {
	f := newSizedFixture(t, 4, 3)
	f.Version = GuardedSince
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		f.create(name)
	}
	require.NoError(t, f.ErrIfNoFailover(""))
	require.ErrorIs(t, f.try(StartDrain{Node: "a/4", Removing: true}), ErrFull)
	f.do(SetPower{Name: "e"})
	f.do(StartDrain{Node: "a/4", Removing: true})
	f.do(LoseNode{Node: "a/3"})
	require.ErrorIs(t, f.ErrIfNoFailover(""), ErrFull)
}

func TestMemoryThatIsLeftOnlyInPiecesIsNoRoomForAFailover(t *testing.T) {
	f := newSizedFixture(t, 4, 3)
	f.Version = GuardedSince
	for i, name := range []string{"a", "b", "c"} {
		f.Desktops[name] = &Desktop{Name: name, Presence: Resident, Spec: Spec{MemoryBytes: 2}, Host: f.Member(cluster.Node(fmt.Sprint("a/", i+1)))}
	}
	require.NoError(t, f.ErrIfNoFailover(""))
	require.ErrorIs(t, f.ErrIfNoFailover("a/4"), ErrFull)
}

func TestADesktopWhoseMoveHasFailedGivesItsPlaceToOneThatHasHadNone(t *testing.T) {
	f := newSizedFixture(t, 3, 100)
	for i := range 30 {
		f.boot(fmt.Sprint("d", i), 1)
	}
	f.do(StartDrain{Node: "a/2"})
	f.stew()
	steps := f.Evacuation(time.Time{})
	require.NoError(t, f.at(time.Second, EndMove{Name: steps[0].Name, ID: steps[0].Pending().ID, Outcome: Refused}))
	require.Equal(t, 1, f.stew())
	require.Nil(t, f.Desktop(steps[0].Name).Pending())
	require.NotNil(t, f.Desktop(steps[drainMoves].Name).Pending())
}
