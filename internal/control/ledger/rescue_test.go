package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// deferring returns a site whose desktop is being rescued, and had been asked to move by its user.
func deferring(t *testing.T) fixture {
	f := newFixture(t, 3)
	f.Version = Version5
	f.create("ann")
	f.do(SetUser{Name: "ann", User: "ann"})
	f.Desktop("ann").Moves = []Move{
		{ID: "trip", To: "b", ByUser: true, Outcome: Superseded, Reason: reasonRescue},
		{ID: "rescue", To: "a", ToNode: "a/2", Drain: 1},
	}
	return f
}

func TestWhatCancelsAPendingMoveCancelsADeferredOne(t *testing.T) {
	for name, orders := range map[string][]Command{
		"a new user":       {SetUser{Name: "ann"}},
		"a pin for a time": {SetPin{Name: "ann", Pinned: true}, SetPin{Name: "ann"}},
		"a deletion":       {Trash{Name: "ann", For: time.Hour}},
	} {
		f := deferring(t)
		for _, c := range orders {
			f.do(c)
		}
		require.Equal(t, Cancelled, f.Desktop("ann").Move("trip").Outcome, name)
		require.Nil(t, f.Desktop("ann").deferred(), name)
	}
}

func TestACancelledMoveThatHadGivenWayIsListedOnceAsCancelled(t *testing.T) {
	for _, c := range []Command{EndMove{Name: "ann", ID: "trip", Outcome: Cancelled}, SetUser{Name: "ann"}} {
		f := deferring(t)
		f.Version = Version6
		(&txn{State: f.State}).noteEnd(f.Desktop("ann"), f.Desktop("ann").Move("trip"), "")
		f.do(c)
		var outcomes []Outcome
		for m := range f.Events.Moves {
			if m.ID == "trip" {
				outcomes = append(outcomes, m.Outcome)
			}
		}
		require.Equal(t, []Outcome{Cancelled}, outcomes)
	}
}

// The rescue may end between the look at the record and the entry.
func TestACancellationFollowsItsMoveToItsNewID(t *testing.T) {
	f := deferring(t)
	f.do(EndMove{Name: "ann", ID: "rescue", Outcome: Failed})
	require.Equal(t, "after-rescue", f.Desktop("ann").Pending().ID)
	f.do(EndMove{Name: "ann", ID: "trip", Outcome: Cancelled})
	require.Equal(t, Cancelled, f.Desktop("ann").Move("after-rescue").Outcome)
}

func TestALateMoveLeavesADeferredOne(t *testing.T) {
	f := deferring(t)
	d := f.Desktop("ann")
	d.recordLate(Move{ID: "late", Outcome: Superseded})
	require.Equal(t, "trip", d.MeantBy(""))
}

func TestARebootThatIsInterruptedCountsFromItsFirstFault(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = Version5
	d := f.create("ann")
	first := Stall{Ended: time.Unix(1, 0).UTC(), Cause: "its node fell silent", Rebooted: true}
	d.Outage = first
	f.join(d.Host.Node)
	require.Equal(t, first, f.Desktop("ann").Outage)
}
