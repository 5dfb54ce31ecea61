package lab

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// An hour takes ten seconds. The desktop is too small to serve a user.
const commuter = `time_scale = 360
site = [{name = "a"}, {name = "b"}, {name = "refuses"}]
group = [{name = "user", site = "a", habit = "daily", profile = "tiny"}]
calendar.length = "24h"

[profile.tiny]
memory_mib = 0.0625
churn_in_use.memory_percent = 2
churn_idle.memory_percent = 1

[habit.daily]
attend_percent = [100, 100, 100, 100, 100, 0, 0]
arrive = "8h"
leave = "17h"
jitter = "0s"
sheet_percent = 100
`

func (f *fake) SetCommute(_ context.Context, r *apiv1.SetCommuteRequest) (*apiv1.SetCommuteResponse, error) {
	f.locked(func() { f.commute = r })
	return nil, nil
}

// Book has the desktop go ahead at once.
func (f *fake) Book(ctx context.Context, r *apiv1.BookRequest) (*apiv1.BookResponse, error) {
	b := r.GetBookings()[0]
	_, _ = f.RequestMove(ctx, &apiv1.RequestMoveRequest{Id: "ahead", Name: r.GetName(), To: b.GetSite()})
	return nil, f.order("book ", b.GetSite(), " from ", time.Until(b.GetBegins().AsTime()), " until ", time.Until(b.GetEnds().AsTime()))
}

func (f *fake) ExpectReboot(context.Context, *apiv1.ExpectRebootRequest) (*apiv1.ExpectRebootResponse, error) {
	return nil, f.order("expect a reboot")
}

func (f *fake) PushImage(_ context.Context, r *apiv1.PushImageRequest) (*apiv1.PushImageResponse, error) {
	return nil, f.order("push ", r.GetSites())
}

func (f *fake) StopDesktop(_ context.Context, r *apiv1.StopDesktopRequest) (*apiv1.StopDesktopResponse, error) {
	f.locked(func() {
		f.tell(f.guests[r.GetName()], probe.Event{Kind: probe.Beat})
		f.tell(f.guests[r.GetName()], probe.Event{Kind: probe.Gone})
	})
	return nil, f.order("stop")
}

func (f *fake) StartDesktop(_ context.Context, r *apiv1.StartDesktopRequest) (*apiv1.StartDesktopResponse, error) {
	time.Sleep(time.Second)
	f.locked(func() {
		g := f.guests[r.GetName()]
		g.epoch++
		g.process.Guest = fmt.Sprint(g.epoch)
		f.tell(g, probe.Event{Kind: probe.Started, Booted: true})
		f.tell(g, probe.Event{Kind: probe.Ready})
	})
	return nil, f.order("start")
}

func (f *fake) ordered(prefixes ...string) []string {
	return slices.DeleteFunc(slices.Clone(f.orders), func(order string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(order, prefix) })
	})
}

func TestACommutersDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, f := playFake(t, commuter+`office = "b"
[[event]]
kind = "patch"
target = ["user"]
at = "3h"
mib = 1
published = "0s"`, 0)
		require.NoError(t, result.Err())
		require.Empty(t, result.Outages)
		wait := new(report.Millis(fakeMove))
		require.Equal(t, []report.Trip{
			{Desktop: "user-1", Kind: "morning", Site: "b", Wait: wait, At: report.Millis(80 * time.Second)},
			{Desktop: "user-1", Kind: "evening", Site: "a", Wait: wait, At: report.Millis(170 * time.Second)},
		}, result.Trips)
		require.Equal(t, []string{"import patch-1", "push [b]", "push [refuses]", "patch", "stop", "start"}, f.ordered("import", "push", "patch", "st"))
		require.Equal(t, []string{
			"spread 8 over 1m20s, recurring every 0s", "spread 18 over 1m30s, recurring every 0s", "spread 7 over 1m10s, recurring every 0s",
		}, f.ordered("spread"))

		const day = 240 * time.Second
		asked := f.run.wall.Add(f.run.starts[0].Sub(f.run.began) + 80*time.Second)
		require.Equal(t, time.Duration(asked.UnixNano())%day, f.commute.GetLeavesHome().AsDuration()/360, "the sheet's time is that of the request")
	})
}

func TestNodesAreToldOfBookingsUsualDaysAndReboots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, f := playFake(t, strings.Replace(commuter, "100, 100, 100, 100, 100", "100, 0, 0, 0, 0", 1)+`office = "b"
books_percent = 100
wrong_booking_percent = 0
[[event]]
kind = "patch"
target = ["user"]
at = "3h"
mib = 1
published = "0s"`, 0)
		require.ElementsMatch(t, []string{"book b from 0s until 4m0s", "expect a reboot"}, f.ordered("book", "expect"))
		leaves := f.run.wall.Add(f.run.starts[0].Sub(f.run.began) + 80*time.Second)
		require.Equal(t, []uint32{uint32(policy.Scale(360).Weekday(leaves))}, f.commute.GetUsualDays().GetDays())

		require.Equal(t, new(report.Millis(0)), result.Trips[0].Wait)
		require.Len(t, result.Moves, 2)
		require.Equal(t, aheadPhase, result.Moves[1].Phase)
		require.Len(t, result.Moves[1].Pauses, 1, "its freeze counts")
	})
}

func TestAUserTakesABreakAndTravelsHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, f := playFake(t, commuter+"office = 'b'\ntravel = '30m'\nbreaks = 1\nbreak_length = '1h'", 0)
		require.NoError(t, result.Err())
		require.Len(t, result.Trips, 3)
		require.Equal(t, report.Sitting, result.Trips[1].Kind)
		require.Equal(t, new(report.Millis(0)), result.Trips[1].Wait)
		require.Equal(t, report.Millis(175*time.Second), result.Trips[2].At)
		require.Contains(t, f.ordered("spread")[2], "over 10s", "the break has the churn of an idle hour")
	})
}

func TestAUserAsksAgainUntilTheyLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, _ := playFake(t, strings.Replace(commuter, "17h", "16h57m", 1)+`office = "refuses"`, 0) // between two requests
		require.Len(t, result.Moves, 90, "once a second, for nine hours")
		require.Nil(t, result.Trips[0].Wait)
		require.Equal(t, new(report.Millis(0)), result.Trips[1].Wait)
	})
}

func TestOfEventsThatOverlapOnANodeTheGravestHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, _ := playFake(t, `event = [
{kind = "pause", target = "b/2", at = "1h", for = "4h"},
{kind = "power-cut", target = "b", at = "2h", for = "1h"},
{kind = "slow-disk", target = "b/2", at = "4h", for = "2h"},
{kind = "slow-link", target = "b", at = "23h", for = "5h"},
]
`+commuter+`office = "b"`, 0)
		require.NoError(t, result.Err())
		var got []string
		for _, f := range result.Faults {
			got = append(got, fmt.Sprint(f.Kind, " ", f.Target, " ", time.Duration(f.At), " ", time.Duration(f.For)))
		}
		require.ElementsMatch(t, []string{
			"pause b/2 10s 10s", "power-loss b/1 20s 10s", "power-loss b/2 20s 10s", "power-loss b/3 20s 10s",
			"pause b/2 30s 20s", "slow-disk b/2 50s 10s", "slow-link b 3m50s 10s",
		}, got)
	})
}
