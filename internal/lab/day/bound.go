package day

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A Bound is the most trips of a calendar that could arrive within some time, by the simulator's counts of bytes.
// It is for a policy that knows every regular's future and every fault, and is told of published patches. So none will reach it.
type Bound struct {
	// MovingAhead counts first visits, trips home that a cut stops, and what must leave an office in a working day. Nights cost nothing.
	MovingAhead report.Punctuality

	// Staying moves no desktop until it is asked for, so all that changes between two visits to an office must enter there.
	Staying report.Punctuality

	// Never is how many desktops cannot come before their user has gone elsewhere, since a cut parts them for all that time.
	Never int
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
	stays           map[visitDay][]stay
	left            map[*replica]time.Duration // when its desktop last left it behind
	returns         map[shiftOf]time.Duration
	worked          map[shiftOf][]scenario.Span // at an office
}

type (
	visitDay struct {
		office *site
		day    int
	}
	shiftOf struct{ person, day int }
)

// BoundOf returns a calendar's, for trips that may take so long.
func BoundOf(s *scenario.Scenario, within policy.DayTime) (Bound, error) {
	if s.Calendar == nil {
		return Bound{}, errors.New("only a calendar has a bound")
	}
	b := bounder{
		month:  &month{world: worldOf(s, startOf(s)), timeline: calendar.Draw(s)},
		visits: map[visitDay][]job{}, all: map[*site][]job{}, left: map[*replica]time.Duration{}, returns: map[shiftOf]time.Duration{},
		stays: map[visitDay][]stay{}, worked: map[shiftOf][]scenario.Span{},
	}
	b.due = b.scale.Clock(within)
	b.collect()
	whole := func(late float64) int { return int(math.Ceil(late - 1e-6)) }
	var daysLate, allLate int
	for _, planned := range s.Sites {
		office := b.sites[planned.Name]
		for day := range s.Calendar.LastDay() + 2 {
			daysLate += whole(b.leastLate(office, b.visits[visitDay{office, day}], policy.Minute))
			if stays := b.stays[visitDay{office, day}]; len(stays) > 0 {
				daysLate += whole(b.leastLateOut(office, stays))
			}
		}
		allLate += whole(b.leastLate(office, b.all[office], policy.Hour))
	}
	return Bound{
		MovingAhead: report.Punctuality{Trips: b.trips, Late: b.stranded + daysLate},
		Staying:     report.Punctuality{Trips: b.trips, Late: b.stranded + b.cutOff + max(daysLate, allLate)},
		Never:       b.leastNever(),
	}, nil
}

func (b *bounder) collect() {
	t := b.timeline
	sat := make([]time.Duration, len(t.People))
	for _, s := range t.Steps {
		switch {
		case s.Action == calendar.Return:
			b.returns[shiftOf{s.Person.Index, s.Day}] = s.At
		case s.Action.Asks():
			sat[s.Person.Index] = s.At
		case s.Action == calendar.Rest && s.Site != s.Person.Home:
			shift := shiftOf{s.Person.Index, s.Day}
			b.worked[shift] = append(b.worked[shift], scenario.Span{sat[s.Person.Index], s.At})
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
			d.use(true)
			if d.state.still = false; s.Action == calendar.Arrive && s.At >= t.MeasuredAfter && s.Site != s.Person.Home {
				b.arrive(d, s)
			}
		case calendar.Rest:
			d.use(false)
			if d.state.still = s.Person.Group.SleepAfter > 0; s.Site != s.Person.Home {
				office := b.sites[s.Site]
				d.state.copies = slices.DeleteFunc(d.state.copies, func(r *replica) bool { return r.site == office })
				b.left[d.state.copyAt(office, bulk{})] = s.At
			}
		case calendar.Patch:
			d.patch(s.Event.Rollout, func(*site) bool { return s.Event.Rollout.Published })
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
	default:
		if i >= 0 {
			lack, _ := d.state.lack(d.state.copies[i], nil)
			b.all[office] = append(b.all[office], job{b.left[d.state.copies[i]], s.At + b.due, lack})
		}
		if key := (visitDay{office, s.Day}); returns && back > s.At+b.due {
			stay := b.stayOf(d, office.nodes[s.Person.Index%len(office.nodes)], s.At+b.due, back)
			stay.worked = b.worked[shiftOf{s.Person.Index, s.Day}]
			b.stays[key] = append(b.stays[key], stay)
		}
	}
}

// stayOf describes the time in which a desktop is in use on a node. If that dies, only the memory that it boots with need leave.
// Breaks and journeys change nothing.
func (b *bounder) stayOf(d *agingStandIn, host cluster.Node, from, leaves time.Duration) stay {
	s, booted, memory := stay{from: from, by: leaves + b.due}, from, &d.state.pools[memoryPool]
	for _, e := range b.timeline.Events {
		if slices.Contains(fatal, e.Kind) && slices.Contains(e.HitNodes, host) && e.From < leaves {
			booted = max(booted, e.From)
		}
	}
	rewrites := memory.replaced + memory.spread
	if booted > from {
		s.stocks = append(s.stocks, stock{from: booted, bytes: d.bootedMemory(), lacking: 1, excused: rewrites})
	}
	for i, p := range d.state.pools {
		next := stock{from: booted, bytes: p.size, spoilt: p.replaced + p.spread}
		if p.disk {
			next.from = from
		} else if i == touchPool {
			next.excused = rewrites
		}
		s.stocks = append(s.stocks, next)
	}
	return s
}

// leastNever returns Bound.Never. A desktop spends all of a cut on one side of it, so its user's stays on the other side go without.
// Cuts may overlap, so only a person's worst counts.
func (b *bounder) leastNever() (never int) {
	asks := make([][]*calendar.Step, len(b.timeline.People))
	for i := range b.timeline.Steps {
		if s := &b.timeline.Steps[i]; s.Action.Asks() && s.At >= b.timeline.MeasuredAfter {
			asks[s.Person.Index] = append(asks[s.Person.Index], s)
		}
	}
	for _, steps := range asks {
		var worst int
		for _, e := range b.timeline.Events {
			if !severs(e) {
				continue
			}
			inside := map[bool]int{}
			for i, s := range steps {
				next := slices.IndexFunc(steps[i:], func(later *calendar.Step) bool { return later.Site != s.Site })
				if s.At > e.From && next > 0 && steps[i+next].At < e.Until {
					inside[slices.Contains(e.HitSites, s.Site)]++
				}
			}
			worst = max(worst, min(inside[true], inside[false]))
		}
		never += worst
	}
	return never
}

func severs(e *calendar.Event) bool {
	return e.Kind == scenario.IsolateSite || e.Kind == scenario.PowerCut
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
			case severs(e):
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
