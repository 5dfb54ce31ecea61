package calendar

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const day = scenario.Day

// text is a scenario with one group, given the keys of its calendar and of its habit, and then any more tables.
func text(people int, calendar, habit string) string {
	return fmt.Sprintf(`site = [{name = "town"}, {name = "annex", count = 2}, {name = "north", count = 3}]
group = [{name = "staff", count = %d, site = "north", habit = "h"}, {name = "residents", count = 2, site = "north"}]
[calendar]
%s
[habit.h]
office = "town"
%s`, people, calendar, habit)
}

func draw(t require.TestingT, text string) *Timeline {
	s, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	return Draw(s)
}

func (t *Timeline) steps(actions ...Action) []Step {
	return slices.DeleteFunc(slices.Clone(t.Steps), func(s Step) bool { return !slices.Contains(actions, s.Action) })
}

func (t *Timeline) lines(chosen func(Step) bool) (lines []string) {
	for _, s := range t.Steps {
		if s.Person != nil && chosen(s) {
			lines = append(lines, fmt.Sprint(s.At, " ", s.Action, " ", s.Person.Name, " ", s.Site))
		}
	}
	return lines
}

func of(name string) func(Step) bool { return func(s Step) bool { return s.Person.Name == name } }

// near allows four standard deviations.
func near(t *testing.T, percent float64, count, among int, what string) {
	t.Helper()
	p := percent / 100
	require.InDelta(t, p*float64(among), count, 4*math.Sqrt(float64(among)*p*(1-p))+0.5, what)
}

func TestADayWithNothingLeftToChance(t *testing.T) {
	timeline := draw(t, "time_scale = 2\n"+text(1, "begins = 'Thu 18:00'\nlength = '40h'\nstandbys = true", `attend_percent = [0, 0, 0, 0, 100, 0, 0]
arrive = "8h"
leave = "26h"
jitter = "0s"
books_percent = 100
wrong_booking_percent = 0
early_percent = 100
sheet_percent = 100`))
	require.Equal(t, []string{
		"1h0m0s book staff-1 town", "6h15m0s sit staff-1 north-1", "6h30m0s rest staff-1 north-1",
		"7h0m0s arrive staff-1 town", "16h0m0s rest staff-1 town", "16h0m0s return staff-1 north-1",
	}, timeline.lines(of("staff-1")))
	require.Equal(t, []string{"7h0m0s sit residents-2 north-2", "11h30m0s rest residents-2 north-2"}, timeline.lines(of("residents-2")))
	require.Equal(t, 20*time.Hour, timeline.Length)
	require.Equal(t, 3*time.Hour, timeline.Midnight(1))

	staff, resident := timeline.People[0], timeline.People[1]
	require.Equal(t, &Row{"north-1", "town", &Usual{[7]bool{4: true}, 8 * time.Hour, 26 * time.Hour}}, staff.Sheet)
	require.Equal(t, &Row{Home: "north-1", Office: "north-1"}, resident.Sheet)
	require.Equal(t, []cluster.Site{"town", ""}, []cluster.Site{staff.Standby, resident.Standby})
}

func TestAShiftThatIsUnderWayAtTheBeginningStartsAtTheOffice(t *testing.T) {
	timeline := draw(t, text(1, "length = '12h'\nstandbys = true", "attend_percent = [0, 0, 0, 0, 0, 0, 100]\narrive = '22h'\nleave = '30h'\njitter = '0s'"))
	require.Equal(t, []string{"0s sit staff-1 town", "6h0m0s rest staff-1 town", "6h0m0s return staff-1 north-1"}, timeline.lines(of("staff-1")))
	require.Equal(t, []cluster.Site{"town", "north-1"}, []cluster.Site{timeline.People[0].Start, timeline.People[0].Standby})
}

func TestEveryShareIsAsStated(t *testing.T) {
	const people, weeks = 3000, 4
	attend := []float64{45, 60, 60, 55, 33, 10, 0}
	timeline := draw(t, text(people, "length = '672h'", `attend_percent = [45, 60, 60, 55, 33, 10, 0]
second_office = ["annex"]
second_percent = 15
sheet_percent = 30
books_percent = 50
early_percent = 20
evening_percent = 25
first_visit_percent = 5`))
	count := map[string]int{}
	note := func(what string, holds bool) {
		if count[what+"?"]++; holds {
			count[what]++
		}
	}
	type shift struct{ person, day int }
	began, booked, left := map[shift]Step{}, map[shift]cluster.Site{}, map[shift]time.Duration{}
	early := map[shift]time.Duration{}
	for _, s := range timeline.Steps {
		p, hour := s.Person, s.At-timeline.Midnight(s.Day)
		key := shift{p.Index, s.Day}
		if p.Group.Habit == nil || s.Day < 0 {
			continue
		}
		_, atWork := began[key]
		switch {
		case s.Action == Book:
			booked[key] = s.Site
			require.Equal(t, max(timeline.Midnight(s.Day)-4*time.Hour, 0), s.At)
		case s.Action == Rest && atWork && left[key] == 0:
			left[key] = s.At
			require.InDelta(t, p.Habit.Leave, hour, float64(20*time.Minute))
			require.InDelta(t, 17.5, p.Habit.Leave.Hours(), 1)
		case s.Action != Arrive && s.Action != Sit:
		case atWork:
			count["evenings"]++
			require.InDelta(t, 3, (s.At - left[key]).Hours(), 1)
		case p.Habit.Early && early[key] == 0:
			early[key] = s.At
		default:
			began[key] = s
			require.InDelta(t, p.Habit.Arrive, hour, float64(20*time.Minute))
			require.InDelta(t, 8, p.Habit.Arrive.Hours(), 1)
			require.True(t, !p.Habit.Early || s.At-early[key] == 90*time.Minute)
			note("late", hour > p.Habit.Arrive+10*time.Minute)
		}
	}
	for key, s := range began {
		p, comes, weekday := s.Person, s.Action == Arrive, timeline.Weekday(s.Day)
		if comes {
			note("first visits", p.FirstVisit)
		}
		if p.FirstVisit {
			continue
		}
		if note("shifts", true); s.Day < 7 { // a person's weeks are not independent
			note(fmt.Sprint("weekday ", weekday), comes)
		}
		if weekday == 1 && p.Habit.Days[weekday] {
			note("comes on a usual Tuesday", comes)
		}
		if site, books := booked[key]; books {
			note("wrong bookings", (site != "") != comes)
			require.True(t, site == "" || !comes || site == s.Site)
		} else {
			require.False(t, p.Habit.Books)
		}
		if comes && p.Habit.SecondOffice != "" {
			note("days at a second office", s.Site == p.Habit.SecondOffice)
		}
	}
	for _, p := range timeline.People[:people] {
		note("sheet", p.Sheet.Usual != nil)
		note("books", p.Habit.Books)
		note("early", p.Habit.Early)
		note("second office", p.Habit.SecondOffice != "")
	}
	require.Equal(t, people*weeks*6, count["shifts"], "everybody works on each day that has any attendance")
	count["evenings?"] = count["shifts"]
	want := map[string]float64{
		"sheet": 30, "books": 50, "early": 20, "second office": 15, "days at a second office": 100.0 / 3, "late": 25, "evenings": 25,
		"wrong bookings": 15, "comes on a usual Tuesday": 80 + 0.2*60, "first visits": 100 * 5.0 / 105,
	}
	for weekday, percent := range attend {
		want[fmt.Sprint("weekday ", weekday)] = percent
	}
	for what, percent := range want {
		near(t, percent, count[what], count[what+"?"], what)
	}
}

func TestASkewFavoursTheFirstOffice(t *testing.T) {
	timeline := draw(t, strings.Replace(text(3000, "length = '1h'", "site_zipf = 1"), `office = "town"`, `office = ["town", "home"]`, 1))
	atHome := slices.DeleteFunc(timeline.People[:3000], func(p *Person) bool { return p.Sheet.Office != p.Home })
	near(t, 100.0/3, len(atHome), 3000, "work at home")
}

func TestAnyCalendarGivesEachPersonAPossibleLife(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := func(name string, least, most int) int { return rapid.IntRange(least, most).Draw(t, name) }
		arrives := number("arrives", 0, 24)
		arrived := number("arrived", arrives, 24)
		leaves := number("leaves", 0, arrived+23)
		source := fmt.Sprintf("seed = %d\ntime_scale = %d\n", number("seed", 0, 1000), number("scale", 1, 128)) + text(8,
			fmt.Sprintf("begins = 'Sat %d:00'\nlength = '%dh'", number("begins", 0, 23), number("length", 1, 200)),
			fmt.Sprintf(`attend_percent = [90, 90, 0, 50, 50, 90, 90]
arrive = ["%dh", "%dh"]
leave = ["%dh", "%dh"]
jitter = "%dm"
books_percent = 50
early_percent = 50
evening_percent = 50
first_visit_percent = 30`, arrives, arrived, leaves, number("left", max(leaves, arrived+1), 48), number("jitter", 0, 720)))
		timeline := draw(t, source)
		all := func(Step) bool { return true }
		require.Equal(t, timeline.lines(all), draw(t, source).lines(all))
		require.True(t, slices.IsSortedFunc(timeline.Steps, func(a, b Step) int { return int(a.At - b.At) }))

		follows := map[Action][]Action{Arrive: {Create, Rest, Return}, Sit: {Create, Rest, Return}, Rest: {Arrive, Sit}, Return: {Rest}, Delete: {Arrive, Return}}
		last, names := map[*Person]Step{}, map[string]bool{}
		for i, p := range timeline.People {
			require.Equal(t, i, p.Index)
			require.Equal(t, p.FirstVisit, p.Sheet == nil)
			if names[p.Name], names[p.ID] = true, true; !p.FirstVisit {
				last[p] = Step{Action: Create, Site: p.Start}
			}
		}
		require.Len(t, names, 2*len(timeline.People))
		for _, s := range timeline.Steps {
			before, exists := last[s.Person]
			require.True(t, s.At >= 0 && (s.At < timeline.Length || s.Action == Delete))
			require.Equal(t, s.Action != Create, exists)
			if s.Action == Book {
				require.False(t, s.Person.FirstVisit)
				continue
			}
			if last[s.Person] = s; exists {
				require.Contains(t, follows[s.Action], before.Action)
			}
			if s.Action == Sit || s.Action == Rest {
				require.Equal(t, before.Site, s.Site, "nobody travels without a trip")
			}
		}
	})
}

func TestOtherKeysLeaveAPersonsTripsAlone(t *testing.T) {
	trips := func(s Step) bool { return s.Person.Index < 5 && s.Action == Arrive && s.At < 7*day }
	plain := draw(t, text(5, "length = '168h'", "")).lines(trips)
	require.NotEmpty(t, plain)
	require.Equal(t, plain, draw(t, text(50, "length = '336h'", "books_percent = 90\nevening_percent = 50\nfirst_visit_percent = 9")).lines(trips))
	require.NotEqual(t, plain, draw(t, "seed = 2\n"+text(5, "length = '168h'", "")).lines(trips))
}

func TestAFirstVisitorIsMadeTheEveningBeforeAndDeletedTheNightAfter(t *testing.T) {
	timeline := draw(t, text(10, "length = '72h'", "attend_percent = [0, 100, 0, 0, 0, 0, 0]\narrive = '8h'\nleave = '17h'\njitter = '0s'\nfirst_visit_percent = 20"))
	require.Len(t, timeline.People, 10+2+2)
	visitor := timeline.People[13]
	home := string(visitor.Home)
	require.Equal(t, []string{
		"20h0m0s create staff-v1.2 " + home, "32h0m0s arrive staff-v1.2 town", "41h0m0s rest staff-v1.2 town", "41h0m0s return staff-v1.2 " + home, "51h0m0s delete staff-v1.2 ",
	}, timeline.lines(of(visitor.Name)))
	require.Contains(t, visitor.Group.Sites, visitor.Home)
}

func TestEachDesktopIsPatchedOnce(t *testing.T) {
	timeline := draw(t, text(1000, "length = '168h'", `first_visit_percent = 10
[[event]]
kind = "patch"
target = ["staff"]
day = 2
days = 4
at = "1h"
over = "6h"
mib = 8
published = "30h"`))
	require.Equal(t, []Step{{At: 18 * time.Hour, Action: Publish, Day: 2, Event: timeline.Events[0]}}, timeline.steps(Publish))
	patched, byDay := map[string]int{}, map[time.Duration]int{}
	for _, s := range timeline.steps(Patch) {
		patched[s.Person.Name]++
		byDay[s.At/day]++
		require.InDelta(t, 4, (s.At % day).Hours(), 3)
	}
	require.Len(t, patched, 1000)
	for day := range time.Duration(4) {
		near(t, 25, byDay[2+day], 1000, "patches in a night")
	}
}

func TestFaultsOverlapAndHitWhatTheyName(t *testing.T) {
	for seed := range 20 {
		timeline := draw(t, fmt.Sprintf("seed = %d\n", seed)+`event = [
{kind = "kill", target = "town", at = "3h", for = "90h"},
{kind = "pause", target = "town", at = "1h", for = "3h"},
{kind = "power-cut", target = "annex", at = "4h", for = "1h"},
{kind = "slow-link", target = "any", at = "5h"},
{kind = "isolate-site", target = "north-2/1", at = "6h"},
]
`+text(0, "begins = 'Sun 2:00'\nlength = '10h'", ""))
		e := timeline.Events
		var order []string
		for _, s := range timeline.Steps {
			order = append(order, fmt.Sprint(s.At, " ", s.Action, " ", s.Event.Index))
		}
		require.Equal(t, []string{
			"0s fail 1", "1h0m0s fail 0", "2h0m0s recover 1", "2h0m0s fail 2", "3h0m0s recover 2",
			"3h0m0s fail 3", "3h0m5s recover 3", "4h0m0s fail 4", "4h0m5s recover 4", "91h0m0s recover 0",
		}, order)
		require.Equal(t, cluster.Site("town"), e[0].HitNodes[0].Site())
		require.NotEqual(t, e[0].HitNodes, e[1].HitNodes)
		require.Len(t, e[2].HitNodes, 6)
		require.Len(t, e[3].HitSites, 1)
		require.Equal(t, []cluster.Site{"north-2"}, e[4].HitSites)
		require.Empty(t, e[4].HitNodes)
	}
}

func TestTheShippedCalendarsHaveTheirTrips(t *testing.T) {
	for name, least := range map[string]int{"month": 17_000, "month-day": 220} {
		s, err := scenario.Load("../../../scenarios/" + name + ".toml")
		require.NoError(t, err)
		timeline := Draw(s)
		measured := slices.DeleteFunc(timeline.steps(Arrive, Return), func(s Step) bool { return s.At < timeline.MeasuredAfter })
		require.InEpsilon(t, 1.2*float64(least), len(measured), 1.0/6, name)
	}
}

func BenchmarkDrawingTheMetrosMonth(b *testing.B) {
	s, err := scenario.Load("../../../scenarios/metro-month.toml")
	require.NoError(b, err)
	for b.Loop() {
		b.ReportMetric(float64(len(Draw(s).Steps)), "steps")
	}
}
