package forecast

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// monday is a midnight, in UTC.
var monday = time.Date(2027, 1, 11, 0, 0, 0, 0, time.UTC)

func at(days int, hours float64) time.Time {
	return monday.AddDate(0, 0, days).Add(time.Duration(hours * float64(time.Hour)))
}

// commuting returns the trips of the working days in a range, each of which cost so many bytes.
func commuting(home, work cluster.Site, first, last int, leaves float64, bytes int64) (trips []policy.Trip) {
	for d := first; d <= last; d++ {
		if weekday := at(d, 0).Weekday(); weekday != time.Saturday && weekday != time.Sunday {
			trips = append(trips, policy.Trip{From: home, To: work, Asked: at(d, leaves), Bytes: bytes}, policy.Trip{From: work, To: home, Asked: at(d, leaves+9), Bytes: bytes})
		}
	}
	return trips
}

// city returns the measures, on a Monday evening, of desktops that each change by about so many bytes in a stay. Of their commutes, the given share leads to a centre.
func city(desktops, suburbs, centres int, toCentres, stayBytes float64) *apiv1.MeasureRushResponse {
	m := &apiv1.MeasureRushResponse{Time: timestamppb.New(at(0, 21)), TimeScale: 1, DueWithin: durationpb.New(15 * time.Minute)}
	site := func(i int) cluster.Site {
		if i < centres {
			return cluster.Site(fmt.Sprint("centre-", i))
		}
		return cluster.Site(fmt.Sprint("suburb-", i-centres))
	}
	for i := range centres + suburbs {
		m.Sites = append(m.Sites, &apiv1.SiteMeasures{Name: string(site(i)), Nodes: 3, Mbit: 100, CopyAhead: true})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range desktops {
		home, work, bytes := site(centres+i%suburbs), site(random.IntN(centres)), stayBytes*(0.5+random.Float64())
		if random.Float64() > toCentres {
			work = site(centres + (i+1+random.IntN(suburbs-1))%suburbs)
		}
		routine := policy.Routine{Site: home, Trips: commuting(home, work, -7, 0, 7+2*random.Float64(), int64(bytes))}
		m.Desktops = append(m.Desktops, &apiv1.DesktopMeasures{
			Name: fmt.Sprint("d", i), Routine: wire.Append(nil, routine), MemoryBytes: 8 << 30, WholeBytes: 3400 << 20, HotBytes: 10 << 20,
			ChurnBytesPerSecond: bytes / (15 * 3600), StandbySites: []string{string(work)}, LackingBytes: map[string]uint64{string(work): uint64(bytes / 4)},
		})
	}
	return m
}

func forecast(t testing.TB, m *apiv1.MeasureRushResponse, q *apiv1.ForecastRushRequest) *apiv1.ForecastRushResponse {
	f, err := Run(t.Context(), m, q)
	require.NoError(t, err)
	return f
}

func share(f *apiv1.ForecastRushResponse) float64 {
	return f.GetExpected().GetTotal().GetOnTimePercent()
}

func TestTheRateThatIsNamedReachesTheGoal(t *testing.T) {
	m := city(120, 3, 1, 1, 500e6)
	m.Sites[0].Mbit = 10
	f := forecast(t, m, nil)
	require.True(t, proto.Equal(f, forecast(t, m, nil)), "the same measures give the same forecast")
	require.Less(t, share(f), 90.0)
	require.Len(t, f.GetLate(), int(f.GetExpected().GetTotal().GetLate()))
	centre := f.GetSites()[0]
	require.Equal(t, "centre-0", centre.GetSite())
	require.EqualValues(t, 240, centre.GetMoves())
	require.Greater(t, centre.GetIn().GetDueBytes(), centre.GetIn().GetRoomBytes())
	for _, suburb := range f.GetSites()[1:] {
		require.Equal(t, suburb.GetMbit(), suburb.GetNeededMbit(), "its own link is enough")
	}
	suppose := func(mbit float64) float64 {
		return share(forecast(t, m, &apiv1.ForecastRushRequest{LinkMbit: map[string]float64{"centre-0": mbit}}))
	}
	require.GreaterOrEqual(t, suppose(centre.GetNeededMbit()), float64(Goal))
	require.Less(t, suppose(centre.GetNeededMbit()*0.8), float64(Goal))
}

func TestMoreCommutersAreCountedButNotNamed(t *testing.T) {
	m := city(60, 3, 1, 1, 500e6)
	m.Sites[0].Mbit = 15
	require.GreaterOrEqual(t, share(forecast(t, m, nil)), float64(Goal))
	for factor, moves := range map[float64]int{0.5: 60, 1: 120, 1.25: 150, 4: 480} {
		f := forecast(t, m, &apiv1.ForecastRushRequest{Commuters: factor})
		require.EqualValues(t, moves, f.GetSites()[0].GetMoves())
		require.Equal(t, factor == 4, share(f) < Goal)
		require.LessOrEqual(t, len(f.GetLate()), 120)
	}
}

func TestASilentSiteIsLeftOut(t *testing.T) {
	m := city(12, 3, 2, 1, 1e6)
	m.Sites, m.UnreachableSites = m.GetSites()[1:], []string{"centre-0"}
	f := forecast(t, m, nil)
	require.Positive(t, f.GetStaying())
	require.EqualValues(t, 2*(12-f.GetStaying()), f.GetExpected().GetTotal().GetOnTime())
}

func TestAChurnThatIsOnlyGuessedIsCounted(t *testing.T) {
	m := city(3, 1, 1, 1, 1e6)
	m.Desktops[0].ChurnBytesPerSecond = 0 // but its earlier stays have been measured
	m.Desktops[1].ChurnBytesPerSecond = 0
	m.Desktops[1].Routine = wire.Append(nil, policy.Routine{Site: "suburb-0", Commute: policy.Commute{Home: "suburb-0", Work: "centre-0"}})
	require.EqualValues(t, 1, forecast(t, m, nil).GetUnmeasured())
}

func TestImpossibleRequestsAreRefused(t *testing.T) {
	for want, q := range map[string]*apiv1.ForecastRushRequest{
		`no site "nowhere"`:    {LinkMbit: map[string]float64{"nowhere": 100}},
		"from 1 to 1000000":    {LinkMbit: map[string]float64{"centre-0": 0}},
		"factor for commuters": {Commuters: -1},
		"not 720h":             {Ahead: durationpb.New(720 * time.Hour)},
	} {
		_, err := Run(t.Context(), city(1, 1, 1, 1, 1), q)
		require.ErrorContains(t, err, want)
	}
}

func TestWhichTripsAreExpected(t *testing.T) {
	fortnight, twoDays := commuting("home", "work", -14, -1, 8, 0), commuting("home", "work", 0, 1, 8, 0)
	given := policy.Commute{Home: "home", Work: "work", LeavesHome: 6 * policy.Hour, LeavesWork: 14 * policy.Hour}
	for name, c := range map[string]struct {
		now     time.Time
		routine policy.Routine
		want    string
	}{
		"a working day":        {at(-1, 21), policy.Routine{Site: "home", Trips: fortnight}, "work 8, home 17, "},
		"a weekend":            {at(-3, 21), policy.Routine{Site: "home", Trips: fortnight}, ""},
		"a young routine":      {at(1, 21), policy.Routine{Site: "home", Trips: twoDays}, "work 8, home 17, "},
		"a late riser":         {at(2, 9.5), policy.Routine{Site: "home", Trips: twoDays}, "work 10, home 17, work 8, "},
		"a day off":            {at(2, 13), policy.Routine{Site: "home", Trips: twoDays}, "work 8, "},
		"a first visit's end":  {at(0, 12), policy.Routine{Site: "work", Trips: twoDays[:1]}, "home 17, work 8, "},
		"a given commute":      {at(0, 21), policy.Routine{Site: "home", Commute: given}, "work 6, home 14, "},
		"an announced visit":   {at(1, 21), policy.Routine{Site: "home", Trips: twoDays, Hints: []policy.Hint{{Site: "fair", Given: at(1, 20)}}}, "fair 8, "},
		"a desktop that stays": {at(0, 21), policy.Routine{Site: "home"}, ""},
	} {
		it := itinerary{day.Cluster{Now: c.now, Until: c.now.AddDate(0, 0, 1), Scale: 1, Due: 15 * time.Minute}, c.routine, rand.New(rand.NewPCG(1, 2))}
		var got string
		for _, leg := range it.legs("", false) {
			got += fmt.Sprint(leg.To, " ", leg.Asked.Round(time.Hour).Hour(), ", ")
		}
		require.Equal(t, c.want, got, name)
		require.Empty(t, it.legs("", true), "%s, pinned", name)
	}
}

// BenchmarkGrouping gives the share on time of one busy centre's commuters, as they are played singly and in groups.
func BenchmarkGrouping(b *testing.B) {
	for _, stayBytes := range []float64{160e6, 200e6, 300e6} {
		for _, size := range []int{1, 13} {
			b.Run(fmt.Sprint(stayBytes/1e6, "MB/by", size), func(b *testing.B) {
				m := city(2100, 9, 1, 1, stayBytes)
				c, err := clusterOf(m, nil)
				require.NoError(b, err)
				commuters, _, err := expect(m.GetDesktops(), c, 1)
				require.NoError(b, err)
				for p := (plan{c, groupsOf(commuters, size)}); b.Loop(); {
					result, err := p.play(b.Context())
					require.NoError(b, err)
					b.ReportMetric(share(p.describe(result, nil)), "%on-time")
				}
			})
		}
	}
}

// BenchmarkNorthlake forecasts 12,000 commuters at 40 sites, with links that are enough and with links that are not.
func BenchmarkNorthlake(b *testing.B) {
	for _, stayBytes := range []float64{100e6, 300e6} {
		b.Run(fmt.Sprint(stayBytes/1e6, "MB"), func(b *testing.B) {
			m := city(12_000, 36, 4, 0.7, stayBytes)
			for b.Loop() {
				f := forecast(b, m, nil)
				b.ReportMetric(share(f), "%on-time")
				b.ReportMetric(f.GetSites()[0].GetNeededMbit(), "needed-Mbit/s")
			}
		})
	}
}

func TestEachDirectionOfALinkIsPlayedAtItsOwnRate(t *testing.T) {
	m := city(60, 3, 1, 1, 500e6)
	m.Sites[0].DownlinkMbit = 3
	f := forecast(t, m, nil)
	require.Less(t, share(f), 90.0)
	for _, late := range f.GetLate() {
		require.Equal(t, "centre-0", late.GetTo())
	}
	require.EqualValues(t, 3, f.GetSites()[0].GetMbit())

	needed := f.GetSites()[0].GetNeededMbit()
	f = forecast(t, m, &apiv1.ForecastRushRequest{LinkMbit: map[string]float64{"centre-0": needed}})
	require.GreaterOrEqual(t, share(f), float64(Goal))
	require.Equal(t, []float64{needed, 100}, []float64{f.GetSites()[0].GetInMbit(), f.GetSites()[0].GetOutMbit()})
}

// eachRoutine changes what is known of every desktop's user.
func eachRoutine(t *testing.T, m *apiv1.MeasureRushResponse, change func(i int, r *policy.Routine)) {
	for i, d := range m.GetDesktops() {
		var routine policy.Routine
		require.NoError(t, wire.Decode(d.GetRoutine(), &routine))
		change(i, &routine)
		d.Routine = wire.Append(nil, routine)
	}
}

func TestOnlyThoseWhoseDayItIsAreExpected(t *testing.T) {
	m := city(100, 3, 1, 1, 5e6)
	eachRoutine(t, m, func(i int, r *policy.Routine) {
		r.Commute = policy.Commute{Home: r.Site, Work: "centre-0", LeavesHome: 8 * policy.Hour, LeavesWork: 17 * policy.Hour, Days: travel.WeekdaysOf(time.Monday + time.Weekday(i%4))}
		r.Trips = nil
	})
	require.InDelta(t, 2*25, forecast(t, m, nil).GetExpected().GetTotal().GetOnTime(), 25, "a quarter usually come on a Tuesday")
}

func TestAPatchNightCostsLessIfDesktopsMoveAhead(t *testing.T) {
	m := city(60, 3, 1, 1, 100e6)
	m.Sites[0].Mbit = 20
	eachRoutine(t, m, func(_ int, r *policy.Routine) {
		r.Commute = policy.Commute{Home: r.Site, Work: "centre-0", Days: travel.WeekdaysOf(time.Monday, time.Tuesday, time.Wednesday, time.Thursday, time.Friday)}
	})
	local := time.Local
	time.Local = time.UTC
	t.Cleanup(func() { time.Local = local })
	patched := &apiv1.ForecastRushRequest{PatchBytes: 1500e6}
	usual, left := share(forecast(t, m, nil)), share(forecast(t, m, patched))
	for _, d := range m.GetDesktops() {
		d.MayGoAhead = true
	}
	ahead := share(forecast(t, m, patched))
	require.Less(t, left, usual-5)
	require.Greater(t, ahead, left)
}
