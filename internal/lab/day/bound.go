package day

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A Bound is the most trips of a calendar that could be on time, by the simulator's counts of bytes.
// It is for a policy that knows every regular's future, is told of published patches, and wastes nothing. So none will reach it.
type Bound struct {
	// MovingAhead has only first visits to send, and trips home that a cut stops.
	MovingAhead report.Punctuality

	// Staying moves no desktop until it is asked for, so all that changes between two visits to an office must enter there.
	Staying report.Punctuality
}

// A job is bytes that must enter an office between two times, for a trip to be on time.
type job struct {
	from, by time.Duration
	bytes    float64
}

// A bounder follows a calendar with no policy, and collects its jobs.
type bounder struct {
	*month
	trips, stranded int // the second are late whatever is done
	cutOff          int // and these, unless they have gone ahead
	visits          map[visitDay][]job
	all             map[*site][]job
	left            map[*replica]time.Duration // when its desktop last left it behind
	returns         map[shiftOf]time.Duration
}

type (
	visitDay struct {
		office *site
		day    int
	}
	shiftOf struct{ person, day int }
)

// BoundOf returns a calendar's.
func BoundOf(s *scenario.Scenario) (Bound, error) {
	if s.Calendar == nil {
		return Bound{}, errors.New("only a calendar has a bound")
	}
	b := bounder{
		month:  &month{world: worldOf(s, startOf(s)), timeline: calendar.Draw(s)},
		visits: map[visitDay][]job{}, all: map[*site][]job{}, left: map[*replica]time.Duration{}, returns: map[shiftOf]time.Duration{},
	}
	b.collect()
	var visitsLate, allLate float64
	for _, planned := range s.Sites {
		office := b.sites[planned.Name]
		for day := range s.Calendar.LastDay() + 2 {
			visitsLate += b.leastLate(office, b.visits[visitDay{office, day}], policy.Minute)
		}
		allLate += b.leastLate(office, b.all[office], policy.Hour)
	}
	return Bound{
		MovingAhead: report.Punctuality{Trips: b.trips, Late: b.stranded + int(visitsLate)},
		Staying:     report.Punctuality{Trips: b.trips, Late: b.stranded + b.cutOff + int(max(visitsLate, allLate))},
	}, nil
}

func (b *bounder) collect() {
	t := b.timeline
	for _, s := range t.Steps {
		if s.Action == calendar.Return {
			b.returns[shiftOf{s.Person.Index, s.Day}] = s.At
		}
	}
	b.began = b.now
	desktops := make([]*agingStandIn, len(t.People))
	for _, s := range t.Steps {
		if b.now = b.began.Add(s.At); s.Person == nil || s.Person.Group.Habit == nil {
			continue
		}
		if desktops[s.Person.Index] == nil {
			desktops[s.Person.Index] = newAgingStandIn(b.world, 0, s.Person.Desktop, 1, Options{})
		}
		d := desktops[s.Person.Index]
		if kind := s.Action.Kind(); s.At >= t.MeasuredAfter && (kind == report.Morning || kind == report.Evening) {
			b.trips++
		}
		switch s.Action {
		case calendar.Arrive, calendar.Sit:
			if d.use(true); s.Action == calendar.Arrive && s.At >= t.MeasuredAfter && s.Site != s.Person.Home {
				b.arrive(d, s)
			}
		case calendar.Rest:
			if d.use(false); s.Site != s.Person.Home {
				office := b.sites[s.Site]
				d.state.copies = slices.DeleteFunc(d.state.copies, func(r *replica) bool { return r.site == office })
				b.left[d.state.copyAt(office, bulk{})] = s.At
			}
		case calendar.Patch:
			r := s.Event.Rollout
			d.patch(r.MiB * map[bool]float64{true: r.PrivatePercent / 100, false: 1}[r.Published])
			d.boot()
		default:
		}
	}
}

// arrive notes a morning's job. If the evening's trip is cut off, one of the two is late either way, and that is all that counts.
func (b *bounder) arrive(d *agingStandIn, s calendar.Step) {
	office := b.sites[s.Site]
	carries := func(from, to *site, at time.Duration) float64 {
		return min(b.capacity(from, false, at, at+b.due), b.capacity(to, true, at, at+b.due))
	}
	back, returns := b.returns[shiftOf{s.Person.Index, s.Day}]
	switch i := slices.IndexFunc(d.state.copies, func(r *replica) bool { return r.site == office }); {
	case returns && carries(office, d.home, back) == 0, s.Person.FirstVisit && d.whole.bytes > carries(d.home, office, s.At):
		b.stranded++
	case s.Person.FirstVisit:
		visit, key := job{s.At, s.At + b.due, d.whole.bytes}, visitDay{office, s.Day}
		b.visits[key], b.all[office] = append(b.visits[key], visit), append(b.all[office], visit)
	case carries(d.home, office, s.At) == 0:
		b.cutOff++
	case i >= 0:
		lack, _ := d.state.lack(d.state.copies[i], nil)
		b.all[office] = append(b.all[office], job{b.left[d.state.copies[i]], s.At + b.due, lack})
	}
}

// capacity returns the bytes that one direction of a site's link could carry between two times.
func (b *bounder) capacity(s *site, inwards bool, from, until time.Duration) (bytes float64) {
	planned := b.timeline.Sites[slices.IndexFunc(b.timeline.Sites, func(p scenario.Site) bool { return p.Name == s.name })]
	for from < until {
		mbit, next := map[bool]float64{true: planned.DownlinkMbit, false: planned.UplinkMbit}[inwards], until
		for _, e := range b.timeline.Events {
			switch {
			case e.Until <= from || !slices.Contains(e.HitSites, s.name):
			case e.From > from:
				next = min(next, e.From)
			case e.Kind == scenario.SlowLink:
				mbit, next = min(mbit, e.Mbit), min(next, e.Until)
			case e.Kind == scenario.IsolateSite || e.Kind == scenario.PowerCut:
				mbit, next = 0, min(next, e.Until)
			}
		}
		bytes, from = bytes+max(mbit-planned.OtherMbit, 0)*policy.Mbit*payloadShare*(next-from).Seconds(), next
	}
	return bytes
}

// leastLate returns how many jobs must miss, if a part of one counts for as much of a trip, and their times are widened to a grid.
// Jobs fit if no span holds more than it can carry. Those limits form a polymatroid, so taking the smallest first is best.
func (b *bounder) leastLate(office *site, jobs []job, grid policy.DayTime) (late float64) {
	width := b.scale.Clock(grid)
	begins, ends := map[time.Duration]bool{}, map[time.Duration]bool{}
	jobs = slices.Clone(jobs)
	for i, j := range jobs {
		jobs[i].from, jobs[i].by = j.from.Truncate(width), (j.by + width - 1).Truncate(width)
		begins[jobs[i].from], ends[jobs[i].by] = true, true
	}
	froms, bys := slices.Sorted(maps.Keys(begins)), slices.Sorted(maps.Keys(ends))
	room := make([][]float64, len(froms))
	for i, from := range froms {
		for _, by := range bys {
			room[i] = append(room[i], b.capacity(office, true, from, by))
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, j := range jobs {
		last, _ := slices.BinarySearch(froms, j.from)
		first, _ := slices.BinarySearch(bys, j.by)
		fits := j.bytes
		for _, spans := range room[:last+1] {
			fits = max(min(fits, slices.Min(spans[first:])), 0)
		}
		for _, spans := range room[:last+1] {
			for k := first; k < len(spans); k++ {
				spans[k] -= fits
			}
		}
		if fits < j.bytes {
			late += 1 - fits/j.bytes
		}
	}
	return late
}
