package calendar

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// Forever is the end of a Run that had not ended when the play did.
const Forever = time.Duration(math.MaxInt64)

// A Run is a stretch in which a desktop ran at one site, on the timeline's clock.
type Run struct {
	Site        cluster.Site
	From, Until time.Duration

	// Asked says that a user's request brought it here. It matters only if the run before it was at another site.
	Asked bool

	// Waking, unless it is zero, says that it slept throughout, and would have taken so long to wake. A trip home wakes nothing, and counts that too.
	Waking time.Duration
}

// Score gives a report its Trips and MovedWhileConnected. It takes each person's runs, by their Index and in order of time.
//
// A wait lasts until the desktop runs at the site, whatever became of the request. If its user goes to another site first, it never came.
func (t *Timeline) Score(r *report.Report, runs [][]Run) {
	steps := make([][]*Step, len(t.People))
	for i := range t.Steps {
		if s := &t.Steps[i]; s.Action.Asks() || s.Action == Rest {
			steps[s.Person.Index] = append(steps[s.Person.Index], s)
		}
	}
	r.Trips, r.MovedWhileConnected = []report.Trip{}, new(0)
	taken := make([]int, len(t.People)) // of each person's steps
	for i := range t.Steps {
		if s := &t.Steps[i]; s.Action.Asks() || s.Action == Rest {
			who := s.Person.Index
			if taken[who]++; s.Action.Asks() && s.At >= t.MeasuredAfter {
				r.Trips = append(r.Trips, t.trip(steps[who], taken[who]-1, runs[who]))
			}
		}
	}
	for who := range t.People {
		*r.MovedWhileConnected += t.movedWhileConnected(steps[who], runs[who])
	}
}

// trip scores one of a person's steps.
func (t *Timeline) trip(steps []*Step, index int, runs []Run) report.Trip {
	s := steps[index]
	trip := report.Trip{
		Desktop: s.Person.Name, Day: s.Day, Kind: s.Action.Kind(), Site: string(s.Site), FirstVisit: s.Person.FirstVisit, At: report.Millis(s.At),
	}
	sites := []cluster.Site{s.Site, s.Person.Start} // the second is where the user comes from
	if index > 0 {
		sites[1] = steps[index-1].Site
	}
	now := sort.Search(len(runs), func(i int) bool { return runs[i].From > s.At }) // the first that has yet to begin
	if now > 0 {
		now--
		sites = append(sites, runs[now].Site)
	}
	ended := Forever
	if next := slices.IndexFunc(steps[index:], func(later *Step) bool { return later.Site != s.Site }); next >= 0 {
		ended = steps[index+next].At
	}
	if came := slices.IndexFunc(runs[now:], func(r Run) bool { return r.Site == s.Site && r.Until > s.At }); came >= 0 && runs[now+came].From <= ended {
		ended = max(runs[now+came].From, s.At) + runs[now+came].Waking
		trip.Wait = new(report.Millis(ended - s.At))
	}
	trip.InFailure = slices.ContainsFunc(t.Events, func(e *Event) bool {
		return e.From <= ended && e.Until > s.At && slices.ContainsFunc(e.HitSites, func(hit cluster.Site) bool { return slices.Contains(sites, hit) })
	})
	return trip
}

// movedWhileConnected counts the moves that nobody asked for, and that ended at another site than that of a connected user.
func (t *Timeline) movedWhileConnected(steps []*Step, runs []Run) (count int) {
	for i := 1; i < len(runs); i++ {
		run := runs[i]
		past := sort.Search(len(steps), func(k int) bool { return steps[k].At >= run.From })
		if run.Asked || run.Site == runs[i-1].Site || past == 0 {
			continue
		}
		last := steps[past-1]
		if (last.Action == Arrive || last.Action == Sit) && last.Site != run.Site && (last.Site == runs[i-1].Site || !t.cutOff(last.Site, last.At, run.From)) {
			count++
		}
	}
	return count
}

// cutOff reports whether one fault keeps a site from all others between two times. A user who sits down there meanwhile connects to nothing outside it.
func (t *Timeline) cutOff(site cluster.Site, from, until time.Duration) bool {
	return slices.ContainsFunc(t.Events, func(e *Event) bool {
		return (e.Kind == scenario.IsolateSite || e.Kind == scenario.PowerCut) && slices.Contains(e.HitSites, site) && e.From <= from && until < e.Until
	})
}
