package day

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// measuredDelay stands for each site's, one way to the metro core. A cluster does not keep its round trips.
	measuredDelay = 10 * time.Millisecond

	// A measured desktop changes evenly, so looking at it as often as a node does would only cost time.
	// It is left alone for a part of the time until it should leave, within these bounds.
	measuredLookPart, shortestMeasuredLook, longestMeasuredLook = 2, 15 * policy.Minute, policy.Hour

	// measuredPeriods is how many parts a link's traffic is given in.
	measuredPeriods = 96
)

// A Cluster is a real one at one instant, and the trips that are expected of its desktops.
type Cluster struct {
	Now, Until time.Time
	Scale      policy.Scale
	Due        time.Duration
	Sites      map[cluster.Site]Site
	Desktops   []Desktop
}

// A Site is one of a Cluster's.
type Site struct {
	Nodes  int
	Uplink policy.Uplink
}

// A Desktop is one of a Cluster's, as its host has measured it. Its bytes are after encoding.
type Desktop struct {
	Routine policy.Routine
	Memory  int64
	Whole   float64                  // what a first visit sends
	Hot     float64                  // what any move sends, however fresh its standby
	Lacks   map[cluster.Site]float64 // by each site that has a standby
	Legs    []Leg

	User  cluster.Site // where its user is
	Free  bool         // as in policy.Situation
	Patch Patch
}

// A Patch is bytes that all of a desktop's standbys come to lack at once.
type Patch struct {
	At    time.Time
	Bytes float64
}

// A Leg is a stay and the trip that ends it.
type Leg struct {
	Churn float64 // bytes a second, during the stay
	To    cluster.Site
	Asked time.Time

	Homewards bool
}

// An Outcome is what became of a Leg's trip.
type Outcome struct {
	Arrived bool
	Took    time.Duration // until it arrived, was replaced, or the play ended
	Sent    float64       // bytes, after its request
}

// A Result is what came of a Cluster.
type Result struct {
	Outcomes [][]Outcome // by desktop and leg
	Period   time.Duration
	Traffic  map[cluster.Site][]Traffic // in each period
}

// Traffic is the bytes that a site's uplink carried, without headers.
type Traffic struct{ In, Out float64 }

// Play runs until the trips that are asked for by c.Until are all due.
func Play(ctx context.Context, c Cluster) (Result, error) {
	w := newWorld(c.Now, c.Scale, c.Due)
	w.coarse = true
	for _, name := range slices.Sorted(maps.Keys(c.Sites)) {
		s := w.addSite(name, c.Sites[name].Nodes, measuredDelay)
		w.setUplink(&s.up, c.Sites[name].Uplink)
		w.setUplink(&s.down, c.Sites[name].Uplink.Inwards())
	}
	r := Result{Outcomes: make([][]Outcome, len(c.Desktops)), Period: c.Until.Sub(c.Now) / measuredPeriods, Traffic: map[cluster.Site][]Traffic{}}
	desktops := make([]*desktop, len(c.Desktops))
	for i, d := range c.Desktops {
		r.Outcomes[i] = make([]Outcome, len(d.Legs))
		desktops[i] = w.addMeasured(i, d, r.Outcomes[i])
	}
	now := func() bool { return true }
	for range measuredPeriods {
		if err := context.Cause(ctx); err != nil {
			return r, err
		}
		w.runUntil(w.now.Add(r.Period), now)
		for name, s := range w.sites {
			r.Traffic[name] = append(r.Traffic[name], Traffic{In: s.down.take(w), Out: s.up.take(w)})
		}
	}
	w.runUntil(w.now.Add(c.Due+time.Second), now)
	for _, d := range desktops {
		d.end(report.Late, "")
	}
	return r, nil
}

// stretch lengthens the wait for a desktop's next look or review, in a coarse world.
func (w *world) stretch(wait time.Duration, leaves time.Time) time.Duration {
	if !w.coarse {
		return wait
	}
	return max(wait, w.scale.Clock(shortestMeasuredLook), min(leaves.Sub(w.wall())/measuredLookPart, w.scale.Clock(longestMeasuredLook)))
}

// take returns the bytes that have been carried since it was last called.
func (d *direction) take(w *world) float64 {
	bytes := w.carriedBy(d) * payloadShare
	d.meter.carried = 0
	return bytes
}

// addMeasured models a desktop as one pool that changes at the measured rate. Its hot bytes are added as each trip is asked for,
// so that it always converges: a forecast foresees no refusal.
func (w *world) addMeasured(number int, m Desktop, outcomes []Outcome) *desktop {
	changing := func(leg Leg) pool { return pool{size: m.Whole, perPage: textBytes, replaced: leg.Churn / m.Whole} }
	d := w.addDesktop(number, w.sites[m.Routine.Site], m.Memory, bulk{bytes: m.Whole}, []pool{changing(m.Legs[0])})
	d.routine = m.Routine
	d.routine.Hints = slices.Clone(m.Routine.Hints) // which an arrival changes in place
	for _, name := range slices.Sorted(maps.Keys(m.Lacks)) {
		d.state.copyAt(w.sites[name], bulk{bytes: m.Lacks[name]})
	}
	d.situation.Free, d.situation.Connected = m.Free, m.Legs[0].Homewards
	d.advance = func(to *site) { d.ask(&request{to: to, ahead: true, ended: func(report.Outcome, string) {}}, 0) }
	w.after(0, d.aim)
	if m.Patch.Bytes > 0 {
		w.after(m.Patch.At.Sub(w.wall()), func() {
			for _, standby := range d.state.copies {
				standby.still += m.Patch.Bytes
			}
		})
	}
	at, since := m.User, w.wall()
	for i, leg := range m.Legs {
		w.after(leg.Asked.Sub(w.wall()), func() {
			if m.Free { // and so its user is seen at work, and is taken to leave it alone at home
				gap := w.scale.Clock(policy.UseGap)
				if leg.Homewards {
					d.routine.Uses = travel.WithUse(d.routine.Uses, travel.UseOf(at, since, w.wall()), gap)
				}
				at, since, d.situation.Connected = leg.To, w.wall(), !leg.Homewards
				d.routine.Uses = travel.WithUse(d.routine.Uses, travel.UseOf(at, since, since), gap)
			}
			move := &request{to: w.sites[leg.To]}
			move.ended = func(outcome report.Outcome, _ string) {
				outcomes[i] = Outcome{Arrived: outcome == report.Arrived || outcome == report.Skipped, Took: w.now.Sub(move.asked), Sent: move.bytes}
				if d.state.advance(w.now); i+1 < len(m.Legs) {
					d.state.replace(0, changing(m.Legs[i+1]))
				}
			}
			if move.to != d.site {
				d.state.copyAt(move.to, d.whole).still += m.Hot
			}
			d.ask(move, 0)
		})
	}
	return d
}
