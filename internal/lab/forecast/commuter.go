package forecast

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A commuter is a desktop of which at least one trip is expected.
type commuter struct {
	day.Desktop
	name, user string
	added      bool      // it is only supposed, and is like the desktop that it is named for
	measured   bool      // its churn is its own
	due        []float64 // the least bytes that each leg takes
}

func (c *commuter) from(leg int) cluster.Site {
	if leg == 0 {
		return c.User
	}
	return c.Legs[leg-1].To
}

func (c *commuter) lackAt(site cluster.Site) float64 {
	if bytes, ok := c.Lacks[site]; ok || site == c.Routine.Site {
		return bytes
	}
	return c.Whole
}

func (c *commuter) cost() (bytes float64) {
	for _, due := range c.due {
		bytes += due
	}
	return bytes
}

// expect returns the commuters among the desktops, so many times over, and how many desktops stay where they are.
func expect(desktops []*apiv1.DesktopMeasures, c day.Cluster, factor float64) (commuters []commuter, staying int, err error) {
	random, owed, others := rand.New(rand.NewPCG(1, 1)), 0.5, usualOf(desktops)
	for _, m := range desktops {
		var routine policy.Routine
		if err := wire.Decode(m.GetRoutine(), &routine); err != nil {
			return nil, 0, fmt.Errorf("cannot read the routine of %s; use the release that the nodes run: %w", m.GetName(), err)
		}
		routine = within(routine, c.Sites)
		for n := 0; n == 0 || owed >= 1; n++ {
			legs := itinerary{c, *routine.User(c.Now, c.Scale), random}.legs(cluster.Site(m.GetMovingTo()), m.GetPinned())
			if n == 0 && len(legs) == 0 {
				staying++
				break
			}
			if n == 0 {
				owed += factor
			}
			if owed >= 1 {
				if owed--; len(legs) > 0 {
					commuters = append(commuters, newCommuter(m, c, routine, legs, others, n > 0))
				}
			}
		}
	}
	return commuters, staying, nil
}

// patch has each commuter's standbys fall behind by so many bytes, at some time in the next night.
func patch(commuters []commuter, c day.Cluster, bytes float64) {
	random, begins := rand.New(rand.NewPCG(2, 2)), nextAt(c, c.Now, local(c.Now, patchesFrom))
	for i := range commuters {
		d := &commuters[i]
		d.Patch = day.Patch{At: begins.Add(time.Duration(random.Int64N(int64(c.Scale.Clock(patchesOver))))), Bytes: bytes}
		if leg := slices.IndexFunc(d.Legs, func(l day.Leg) bool { return l.Asked.After(d.Patch.At) }); leg >= 0 {
			d.due[leg] += bytes
		}
	}
}

// within forgets what a routine says of sites that are lost or silent, since no trip to them can be played.
func within(r policy.Routine, sites map[cluster.Site]day.Site) policy.Routine {
	gone := func(site cluster.Site) bool { _, ok := sites[site]; return !ok }
	r.Trips = slices.DeleteFunc(r.Trips, func(t policy.Trip) bool { return gone(t.From) || gone(t.To) })
	r.Hints = slices.DeleteFunc(r.Hints, func(h policy.Hint) bool { return gone(h.Site) })
	r.Uses = slices.DeleteFunc(r.Uses, func(u travel.Use) bool { return gone(u.Site) })
	r.Bookings = slices.DeleteFunc(r.Bookings, func(b travel.Booking) bool { return b.Site != "" && gone(b.Site) })
	if gone(r.Commute.Home) || gone(r.Commute.Work) {
		r.Commute = policy.Commute{}
	}
	return r
}

// usual stands in for the measures that a desktop lacks: the medians of the others', for each byte of memory.
type usual struct{ churn, hot float64 }

func usualOf(desktops []*apiv1.DesktopMeasures) usual {
	of := func(measure func(*apiv1.DesktopMeasures) float64) float64 {
		var values []float64
		for _, m := range desktops {
			if measure(m) > 0 {
				values = append(values, measure(m)/float64(m.GetMemoryBytes()))
			}
		}
		return median(values)
	}
	return usual{of((*apiv1.DesktopMeasures).GetChurnBytesPerSecond), of(func(m *apiv1.DesktopMeasures) float64 { return float64(m.GetHotBytes()) })}
}

// median is the lower one, and zero for no values.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// newCommuter gives each stay the best figure for its churn: the one measured in it, that of earlier stays at its site, or that of other desktops.
func newCommuter(m *apiv1.DesktopMeasures, c day.Cluster, routine policy.Routine, legs []day.Leg, others usual, added bool) commuter {
	memory := float64(m.GetMemoryBytes())
	d := commuter{name: m.GetName(), user: m.GetUser(), added: added, Desktop: day.Desktop{
		User: routine.User(c.Now, c.Scale).Site, Free: m.GetMayGoAhead(),
		Routine: routine, Memory: int64(memory), Whole: float64(max(m.GetWholeBytes(), 1)),
		Hot: cmp.Or(float64(m.GetHotBytes()), others.hot*memory), Lacks: map[cluster.Site]float64{}, Legs: legs,
	}}
	for i := range legs {
		d.measured = d.measured || cmp.Or(m.GetChurnBytesPerSecond(), earlierChurn(routine, d.from(i), c.Scale)) > 0
		if legs[i].Churn = cmp.Or(earlierChurn(routine, d.from(i), c.Scale), m.GetChurnBytesPerSecond(), others.churn*memory); i == 0 {
			legs[i].Churn = cmp.Or(m.GetChurnBytesPerSecond(), legs[i].Churn)
		}
	}
	for _, site := range m.GetStandbySites() { // one that is not being refreshed is as old as the desktop's last stay there
		for _, t := range routine.Trips {
			if t.From == cluster.Site(site) {
				d.Lacks[t.From] = min(legs[0].Churn*max(c.Now.Sub(t.Asked), 0).Seconds(), d.Whole)
			}
		}
	}
	for site, bytes := range m.GetLackingBytes() {
		if _, ok := c.Sites[cluster.Site(site)]; ok {
			d.Lacks[cluster.Site(site)] = float64(bytes)
		}
	}
	d.due = dueBytes(&d, c)
	return d
}

// earlierChurn returns the median over the earlier stays at a site. It leaves out brief ones, and those that ended in a first visit.
func earlierChurn(r policy.Routine, site cluster.Site, scale policy.Scale) float64 {
	var rates []float64
	for i := 1; i < len(r.Trips); i++ {
		t, before := r.Trips[i], r.Trips[i-1]
		stay := t.Asked.Sub(before.Asked.Add(before.Took))
		known := slices.ContainsFunc(r.Trips[:i], func(earlier policy.Trip) bool { return earlier.From == t.To })
		if t.From == site && known && stay > scale.Clock(policy.Hour) {
			rates = append(rates, float64(t.Bytes)/stay.Seconds())
		}
	}
	return median(rates)
}

func dueBytes(d *commuter, c day.Cluster) (due []float64) {
	var changed float64
	left, since := map[cluster.Site]float64{}, c.Now // how much had changed when the desktop left each site
	for i, leg := range d.Legs {
		changed, since = changed+leg.Churn*leg.Asked.Sub(since).Seconds(), leg.Asked
		lacks := d.lackAt(leg.To) + changed
		if then, ok := left[leg.To]; ok {
			lacks = changed - then
		}
		due, left[d.from(i)] = append(due, min(lacks, max(d.Whole, d.lackAt(leg.To)))+d.Hot), changed
	}
	return due
}
