package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAUserUndoesOnlyTheGuestsOwnShutdown(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	first := f.create("ann")
	powerOff := func(d *Desktop) error { return f.commit(f.batch(d.Host.Node, PowerOff{"ann", d.Epoch}))[0] }
	require.NoError(t, powerOff(first))
	require.True(t, f.Desktop("ann").Stopped)
	f.do(Wake{"ann"})
	require.ErrorIs(t, powerOff(first), ErrStale, "a late word stopped the next boot")
	require.False(t, f.Desktop("ann").Stopped)

	for _, orders := range [][]Command{{SetPower{Name: "ann"}}, {Trash{Name: "ann", For: time.Hour}, Undelete{Name: "ann"}}} {
		require.NoError(t, powerOff(f.Desktop("ann")))
		for _, c := range orders {
			f.do(c)
		}
		require.ErrorIs(t, f.try(Wake{"ann"}), ErrStoppedByOperator)
		f.do(SetPower{Name: "ann", On: true})
	}
}

func TestOnlyARebootThatOverlapsAMoveCountsAgainstIt(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	move := &Move{Outcome: Arrived, Requested: at(10), Ended: at(20)}
	reboot := func(from, to int64) History {
		return History{Stalls: []Stall{{Ended: at(to), Length: at(to).Sub(at(from)), Rebooted: true}}}
	}
	for name, c := range map[string]struct {
		Desktop
		counts bool
	}{
		"before":             {Desktop{History: reboot(5, 9)}, false},
		"during":             {Desktop{History: reboot(12, 15)}, true},
		"across the arrival": {Desktop{History: reboot(19, 30)}, true},
		"after":              {Desktop{History: reboot(21, 30)}, false},
		"still under way":    {Desktop{Run: Run{Outage: Stall{Ended: at(19), Rebooted: true}}}, true},
		"a later one is":     {Desktop{Run: Run{Outage: Stall{Ended: at(21), Rebooted: true}}}, false},
		"a mere stall":       {Desktop{History: History{Stalls: []Stall{{Ended: at(15)}}}}, false},
	} {
		_, counts := c.RebootDuring(move)
		require.Equal(t, c.counts, counts, name)
	}
}

func TestADesktopStartsOnAnotherNodeIfItsOwnIsFull(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	for _, name := range []string{"ann", "bob"} {
		f.boot(name, 2)
		f.do(SetPower{Name: name})
	}
	f.boot("cy", 2)
	host := f.Desktop("ann").Host.Node
	require.Equal(t, host, f.Desktop("cy").Host.Node)

	f.Version = GuardedSince - 1
	require.ErrorIs(t, f.try(SetPower{Name: "ann", On: true}), ErrFull, "an older entry replays by its own rules")
	f.upgraded().do(SetPower{Name: "ann", On: true})
	ann := f.Desktop("ann")
	require.True(t, ann.Crowded)
	require.NotContains(t, []cluster.Node{"", host, f.Desktop("cy").Heir}, ann.Heir)
	require.ErrorIs(t, f.try(SetPower{Name: "bob", On: true}), ErrFull, "what is left is kept for a failover")
}

func TestAPowerCycleBootsAnewUnlessAnOperatorHasStoppedTheDesktop(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	first := f.create("ann")
	order := Order{Command: PowerCycle{Name: "ann"}, Event: Event{Action: "desktop.restart", Subject: "ann"}, Seen: &Seen{Revision: first.Revision()}}
	require.NoError(t, f.give(order))
	second := f.Desktop("ann")
	require.Greater(t, second.Epoch, first.Epoch)
	require.False(t, second.Stopped || second.Started)
	require.NoError(t, f.give(order))
	require.Equal(t, second.Epoch, f.Desktop("ann").Epoch, "a repeat of the call rebooted it again")
	f.do(SetPower{Name: "ann"})
	require.ErrorIs(t, f.try(PowerCycle{Name: "ann"}), ErrStoppedByOperator)
}

func TestAUsersRestartsAreLimited(t *testing.T) {
	f := goingAhead(t)
	f.do(SetPin{Name: "ann", Pinned: true})
	restart := PowerCycle{Name: "ann", Token: f.issue(0)}
	for range AllowanceBurst {
		require.NoError(t, f.at(0, restart))
	}
	require.ErrorAs(t, f.at(0, restart), new(*LimitError))
	require.NoError(t, f.at(0, PowerCycle{Name: "ann"}), "an operator's")
	require.NoError(t, f.at(AllowanceInterval, restart))
	f.do(SetUser{Name: "ann", User: "bob"})
	require.ErrorIs(t, f.at(2*AllowanceInterval, restart), ErrStranger)
}
