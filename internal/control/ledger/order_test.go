package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

// upgraded returns the fixture as it is once all its nodes run this release.
func (f fixture) upgraded() fixture {
	f.Version = f.speaks
	return f
}

// look binds a command to ann as she is now. Each look is later than the one before.
func (f fixture) look(c Command) Order {
	f.do(Barrier{})
	d := f.Desktop("ann")
	e := Event{Action: fmt.Sprintf("%T", c), Subject: "ann", Detail: fmt.Sprint(c)}
	return Order{c, e, d.Spec.ID, &Seen{d.Revision(), time.Unix(int64(f.Index), 0)}}
}

func (f fixture) give(o Order) error {
	b := f.batch("a/1", o.Command)
	b.Orders, b.Desktops, b.Seen = map[int]Event{0: o.Event}, map[int]string{0: o.DesktopID}, map[int]*Seen{0: o.Seen}
	return f.commit(b)[0]
}

func TestALateOrderIsRefusedIfAnotherHasChangedWhatItDependsOn(t *testing.T) {
	var (
		erase, trash, restore = Delete{Name: "ann"}, Trash{Name: "ann", For: time.Hour}, Undelete{Name: "ann"}
		start, stop           = SetPower{Name: "ann", On: true}, SetPower{Name: "ann"}
		toBob, toCy           = SetUser{Name: "ann", User: "bob"}, SetUser{Name: "ann", User: "cy"}
		pin, unpin            = SetPin{Name: "ann", Pinned: true}, SetPin{Name: "ann"}
		commute               = SetCommute{"ann", Commute{Home: "a", Work: "b"}}
		move, hint            = RequestMove{Name: "ann", ID: "m", To: "b"}, Prepare{Name: "ann", Site: "b"}
	)
	for _, c := range []struct {
		late      Command
		meanwhile []Command
		refused   bool
	}{
		{erase, []Command{trash, restore, start}, true},
		{erase, []Command{start}, true},
		{erase, []Command{restore}, true},
		{erase, []Command{move}, true},
		{trash, []Command{pin}, true},
		{Erase(erase), []Command{trash}, true},
		{restore, []Command{trash}, true},
		{stop, []Command{stop, start}, true},
		{stop, []Command{toBob}, true},
		{stop, []Command{move}, true},
		{start, []Command{stop}, true},
		{toBob, []Command{toCy}, true},
		{pin, []Command{unpin}, true},
		{commute, []Command{SetCommute{"ann", Commute{Home: "b", Work: "b"}}}, true},
		{move, []Command{trash, restore}, true},
		{hint, []Command{toBob}, true},
		{AddToken{Name: "ann"}, []Command{toBob, SetUser{Name: "ann"}}, true},
		{EndMove{Name: "ann", ID: "m", Outcome: Cancelled}, []Command{move}, true},

		{erase, []Command{hint}, false},
		{stop, []Command{pin, commute}, false},
		{toBob, []Command{stop, pin, move}, false},
		{move, []Command{stop, start, pin}, false},
	} {
		f := newFixture(t, 3).upgraded()
		f.create("ann")
		late := f.look(c.late)
		for _, other := range c.meanwhile {
			require.NoError(t, f.give(f.look(other)))
		}
		before, events := f.Desktop("ann"), f.Events.Last
		if err := f.give(late); c.refused {
			require.ErrorIs(t, err, ErrOvertaken, "%+v", c)
			require.Same(t, before, f.Desktop("ann"))
			require.Equal(t, events, f.Events.Last)
			require.NotErrorIs(t, f.give(f.look(c.late)), ErrOvertaken)
		} else {
			require.NoError(t, err, "%+v", c)
			require.NotSame(t, before, f.Desktop("ann"))
		}
	}
}

func TestARepeatedOrderSucceedsAndActsOnce(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	for _, c := range []Command{SetPower{Name: "ann"}, SetPin{Name: "ann", Pinned: true}, Trash{Name: "ann", For: time.Hour, Renew: true}} {
		o := f.look(c)
		require.NoError(t, f.give(o))
		once := f.Desktop("ann")
		require.NoError(t, f.give(o))
		require.Same(t, once, f.Desktop("ann"))
	}
}

func TestAFailoverCancelsNoOrder(t *testing.T) {
	f := newFixture(t, 4).upgraded()
	host := f.create("ann").Host.Node
	stop := f.look(SetPower{Name: "ann"})
	f.judge(host, Gone)
	require.NoError(t, f.give(stop))
	require.True(t, f.Desktop("ann").Stopped)
}

func TestAResumeOutranksAPauseFromAClockThatWasAheadAtASilentSite(t *testing.T) {
	f, silent := newFixture(t, 3).upgraded(), []cluster.Site{"b"}
	f.do(SetPause{Pause: Pause{On: true, Issued: noon.Add(5 * time.Minute)}, Sites: silent})
	f.do(SetPause{Pause: Pause{Issued: f.AfterPauses(noon)}, Sites: silent})
	require.False(t, f.OwedPauses["b"].On)
}

func TestNoTwoHostsClocksRankMovesThatCross(t *testing.T) {
	for _, heldComesFirst := range []bool{false, true} {
		f := newFixture(t, 3).upgraded()
		host := f.create("ann").Host.Node
		first := f.look(RequestMove{Name: "ann", ID: "held", To: "c"})
		first.Seen.At = first.Seen.At.Add(5 * time.Minute)
		f.judge(host, Gone)
		d := f.Desktop("ann")
		require.NoError(t, f.commit(f.batch(d.Heir, Assign{Name: "ann", Epoch: d.Epoch, Host: f.Member(d.Heir)}))[0])
		second := f.look(RequestMove{Name: "ann", ID: "later", To: "b"})
		if !heldComesFirst {
			first, second = second, first
		}
		require.NoError(t, f.give(first))
		require.NoError(t, f.give(second))
		require.Equal(t, "later", f.Desktop("ann").Pending().ID)
	}
}

func TestOfRequestsThatCrossTheFirstToArriveStands(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	var requests []Order
	for i := range 3 {
		requests = append(requests, f.look(RequestMove{Name: "ann", ID: fmt.Sprint(i), To: "b"}))
	}
	for _, i := range []int{1, 2, 0, 0} {
		require.NoError(t, f.give(requests[i]))
	}
	d := f.Desktop("ann")
	require.Len(t, d.Moves, 3)
	require.Equal(t, "1", d.Pending().ID)
	require.Equal(t, []Outcome{Superseded, Superseded}, []Outcome{d.Move("0").Outcome, d.Move("2").Outcome})
}

func TestEveryMoveThatIsTakenIsKeptForAMinute(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	now := time.Unix(1e9, 0)
	request := func(i int) error { return f.tryAt(now, "a/1", RequestMove{Name: "ann", ID: fmt.Sprint(i), To: "b"}) }
	for i := range mostMoves {
		require.NoError(t, request(i))
	}
	now = now.Add(endedFor - 1)
	require.ErrorIs(t, request(-1), ErrTooManyMoves)
	require.Equal(t, Superseded, f.Desktop("ann").Move("0").Outcome)
	require.Len(t, f.Desktop("ann").LatestMoves(), keptMoves)

	now = now.Add(1)
	require.NoError(t, request(-1))
	require.Len(t, f.Desktop("ann").Moves, keptMoves)
}

// The release before would make just this of the same entries.
func TestALedgerInTheFirstVersionKeepsNoRevisions(t *testing.T) {
	f := newFixture(t, 3)
	f.create("ann")
	late := f.look(SetPower{Name: "ann"})
	require.NoError(t, f.give(f.look(SetPower{Name: "ann", On: true})))
	require.NoError(t, f.give(late))
	for i := range 2 * keptMoves {
		require.NoError(t, f.give(f.look(RequestMove{Name: "ann", ID: fmt.Sprint(i), To: "b"})))
	}
	require.Len(t, f.Desktop("ann").Moves, keptMoves)

	f.do(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: specOf("bob")})
	bob := f.Desktop("bob")
	marked := History{Marks: map[aspect]mark{aspectPin: {Revision: 1}}}
	attempt := Attempt{Epoch: 2, From: cluster.Member{Node: "b/1"}, To: bob.Host.Node, Replicas: bob.Replicas, History: marked}
	require.NoError(t, f.commit(f.batch(bob.Host.Node, Accept{Name: "bob", ID: "bob0", Attempt: attempt}))[0])
	for _, d := range f.Desktops {
		require.NotContains(t, string(wire.Append(nil, d)), "Marks")
	}
}

func TestAnOrderThatFindsNothingToDoLeavesAnOpenDiskAlone(t *testing.T) {
	f := annsFixture(t).upgraded()
	require.NoError(t, f.give(f.look(SetPower{Name: "ann"})))
	opened := f.look(Barrier{}).Seen
	handled := func() bool {
		powered, _ := f.Desktop("ann").Handled(opened)
		return powered
	}
	require.NoError(t, f.give(f.look(SetPower{Name: "ann"})))
	require.NoError(t, f.give(f.look(Undelete{Name: "ann"})))
	require.False(t, handled())
	require.False(t, f.Desktop("ann").Discontinued(opened))

	require.NoError(t, f.give(f.look(SetPower{Name: "ann", On: true})))
	require.NoError(t, f.give(f.look(SetPower{Name: "ann"})))
	require.NoError(t, f.give(f.look(SetPower{Name: "ann"})))
	require.True(t, handled(), "it has run meanwhile")
}

func TestAClockThatIsSetBackRanksNoMovesThatCross(t *testing.T) {
	pending := func(setBack time.Duration) string {
		f := newFixture(t, 3).upgraded()
		f.create("ann")
		held, later := f.look(RequestMove{Name: "ann", ID: "held", To: "c"}), f.look(RequestMove{Name: "ann", ID: "later", To: "b"})
		later.Seen.At = later.Seen.At.Add(-setBack)
		require.NoError(t, f.give(later))
		require.NoError(t, f.give(held))
		return f.Desktop("ann").Pending().ID
	}
	require.Equal(t, "later", pending(0))
	require.Equal(t, "later", pending(time.Minute))
}
