package lab

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// fakeWaking outlasts a fake move, so a desktop that is asked for as it is woken moves asleep.
const fakeWaking = 3 * time.Second

func (f *fake) SetSleepAfter(_ context.Context, r *apiv1.SetSleepAfterRequest) (*apiv1.SetSleepAfterResponse, error) {
	f.locked(func() {
		g := f.guests[r.GetName()]
		g.sleepAfter = f.run.plan.LabTime(r.GetAfter().AsDuration())
		g.dozing = time.AfterFunc(g.sleepAfter, func() {
			f.locked(func() {
				for _, kind := range []probe.Kind{probe.Stopped, probe.Departed, probe.Gone} {
					f.tell(g, probe.Event{Kind: kind})
				}
				g.asleep = true
			})
		})
	})
	return nil, nil
}

func (f *fake) StayAwake(_ context.Context, r *apiv1.StayAwakeRequest) (*apiv1.StayAwakeResponse, error) {
	var g *fakeGuest
	var wakes bool
	f.locked(func() {
		g = f.guests[r.GetName()]
		g.dozing.Reset(r.GetLength().AsDuration() + g.sleepAfter)
		wakes = g.asleep && r.GetLength().AsDuration() > 0
	})
	if wakes {
		time.Sleep(fakeWaking)
		f.locked(func() {
			g.asleep, g.process.Guest = false, fmt.Sprint(g.epoch+1)
			f.tell(g, probe.Event{Kind: probe.Came})
			f.start(g, string(g.process.Node.Site()))
			f.tell(g, probe.Event{Kind: probe.Arrived})
		})
	}
	return nil, nil
}

func (f *fake) carryAsleep(g *fakeGuest, m *apiv1.Move) (asleep bool) {
	f.locked(func() {
		if asleep = g.asleep; asleep {
			g.process.Node, m.State = cluster.Node(m.GetTo()+"/1"), apiv1.MoveState_MOVE_STATE_ARRIVED
		}
	})
	return asleep
}

func TestASleepersDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := strings.NewReplacer(`habit = "daily"`, `habit = "daily", sleep_after = "30m"`, "churn_idle", "churn_on_waking.memory_percent = 5\nchurn_idle").Replace(commuter)
		result, f := playFake(t, text+"office = 'b'\ntravel = '1h'\nbreaks = 1\nbreak_length = '45m'\n"+
			"[[event]]\nkind = 'kill'\ntarget = 'a/2'\nat = '22h'\nfor = '1h'", 0)
		require.NoError(t, result.Err())
		require.Equal(t, 3, result.Checked.WakingsCompared, "in the morning, after the break, and to read back")

		var waits []time.Duration
		for _, trip := range result.Trips {
			waits = append(waits, time.Duration(*trip.Wait).Round(time.Second))
		}
		require.Equal(t, []time.Duration{fakeWaking, fakeWaking, rounds * roundTime}, waits, "the trip home wakes nothing")
		var outcomes []report.Outcome
		for _, m := range result.Moves {
			outcomes = append(outcomes, m.Outcome)
			require.Empty(t, m.Pauses)
		}
		require.Equal(t, []report.Outcome{report.Asleep, report.Skipped, report.Asleep}, outcomes)
		require.Len(t, f.ordered("spread 5 over 1.66"), 1, "the break is too short to catch up after, and the reading comes too late")
	})
}
