package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// lookAtSite binds a command to the site as it is now, by a clock that shows the given second.
func (f fixture) lookAtSite(c Command, second int64) Order {
	f.do(Barrier{})
	return Order{Command: c, Event: Event{Action: fmt.Sprintf("%T", c), Detail: fmt.Sprint(c)}, Seen: &Seen{f.Index, time.Unix(second, 0)}}
}

func pauseAt(second int64, on bool) SetPause {
	return SetPause{Pause: Pause{On: on, Issued: time.Unix(second, 0)}, Sites: []cluster.Site{"a"}, Direct: true}
}

func TestALateOrderForASettingIsRefusedWhateverTheClocksSay(t *testing.T) {
	drain, undrain := StartDrain{Node: "a/2"}, EndDrain{Node: "a/2"}
	name, forget := NameImage{"base", Image{Size: 1}}, ForgetImage{Name: "base"}
	for _, c := range []struct {
		late, meanwhile Command
		refused         bool
	}{
		{pauseAt(9, true), pauseAt(1, false), true},
		{pauseAt(9, false), pauseAt(1, true), true},
		{drain, undrain, true},
		{undrain, drain, true},
		{StartDrain{To: []cluster.Site{"b"}}, EndDrain{}, true},
		{SetUplink{Mbit: new(10.0)}, SetUplink{Mbit: new(100.0)}, true},
		{forget, name, true},
		{name, forget, true},
		{name, NameImage{"base", Image{Size: 2}}, true},

		{drain, EndDrain{Node: "a/3"}, false},
		{drain, pauseAt(1, true), false},
		{name, ForgetImage{Name: "other"}, false},
	} {
		f := newFixture(t, 3).upgraded()
		late := f.lookAtSite(c.late, 9)
		require.NoError(t, f.give(f.lookAtSite(c.meanwhile, 1)))
		before := fmt.Sprint(f.Pause, f.Drains, f.Uplink, f.Images, f.Events.Last)
		err := f.give(late)
		require.Equal(t, c.refused, before == fmt.Sprint(f.Pause, f.Drains, f.Uplink, f.Images, f.Events.Last), "%+v", c)
		if c.refused {
			require.ErrorIs(t, err, ErrOvertaken, "%+v", c)
			err = f.give(f.lookAtSite(c.late, 0))
		}
		require.NoError(t, err, "%+v", c)
	}
}

func TestASecondCopyOfAPauseActsOnceAndDoesNotUndoTheResume(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	pause := f.lookAtSite(pauseAt(5, true), 5)
	require.NoError(t, f.give(pause))
	events := f.Events.Last
	require.NoError(t, f.give(pause))
	require.Equal(t, events, f.Events.Last)

	require.NoError(t, f.give(f.lookAtSite(pauseAt(6, false), 6)))
	require.ErrorIs(t, f.give(pause), ErrOvertaken)
	require.NoError(t, f.Pause.Err("a"))

	require.NoError(t, f.give(f.lookAtSite(pauseAt(4, true), 4))) // a new order, through a node whose clock is behind
	require.ErrorIs(t, f.Pause.Err("a"), ErrPaused)
}

func TestASecondCopyOfAPauseThatHasNoRevisionDoesNotUndoTheResume(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	unseen := func(second int64, on bool) Order { // as from the release before
		c := pauseAt(second, on)
		return Order{Command: c, Event: c.Pause.Event(), Seen: &Seen{At: c.Pause.Issued}}
	}
	require.NoError(t, f.give(unseen(5, true)))
	require.NoError(t, f.give(unseen(6, false)))
	require.ErrorIs(t, f.give(unseen(5, true)), ErrOvertaken)
	require.NoError(t, f.Pause.Err("a"))
}

func TestAnOrderThatIsPassedOnAndOneThatIsHeldUpAreRankedByTheirTimes(t *testing.T) {
	for _, passedOnAt := range []int64{4, 6} {
		for _, heldUpComesFirst := range []bool{false, true} {
			f := newFixture(t, 3).upgraded()
			first, second := pauseAt(passedOnAt, false).Pause.PassedOn("a"), f.lookAtSite(pauseAt(5, true), 5)
			if heldUpComesFirst {
				first, second = second, first
			}
			require.NoError(t, f.give(first))
			_ = f.give(second)
			require.Equal(t, passedOnAt < 5, f.Pause.On)
		}
	}
}

func TestMarksAreBoundedAndADroppedOneStillRefuses(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	late := f.lookAtSite(ForgetImage{Name: "0"}, 1)
	for i := range 2 * keptMarks {
		require.NoError(t, f.give(f.lookAtSite(NameImage{Name: fmt.Sprint(i)}, 2)))
	}
	require.LessOrEqual(t, len(f.Marks), keptMarks+1)
	require.ErrorIs(t, f.give(late), ErrOvertaken)
	require.NoError(t, f.give(f.lookAtSite(late.Command, 3)))
}

// The release before would make just this of the same entries.
func TestALedgerInTheFirstVersionMarksNoSettingAndBindsNoClaim(t *testing.T) {
	f := newFixture(t, 3)
	late := f.lookAtSite(StartDrain{Node: "a/2"}, 1)
	require.NoError(t, f.give(f.lookAtSite(EndDrain{Node: "a/2"}, 2)))
	require.NoError(t, f.give(late))
	require.Empty(t, f.Marks)
	f.do(Create{Name: "ann", Spec: specOf("ann"), Expected: 1})
	require.Zero(t, f.Claims["ann"].Expected)
}

func TestANameThatIsGrantedLaterThanExpectedIsGivenBack(t *testing.T) {
	for granted, want := range map[cluster.Epoch]Presence{3: Resident, 5: Deleted} {
		f, spec := newFixture(t, 3).upgraded(), specOf("ann")
		f.do(Create{Name: "ann", Spec: spec, Expected: 3})
		f.do(Grant{Name: "ann", ID: spec.ID, Epoch: granted, By: "b"})
		require.Equal(t, want, f.Desktop("ann").Presence)
		require.Empty(t, f.Claims)
	}
}
