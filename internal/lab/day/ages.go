package day

import (
	"cmp"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// censusEvery is how often the ages of all off-site copies are taken. It is prime to the periods of their renewals.
const censusEvery = 11 * policy.Minute

// A census counts desktops by the age of their off-site copy, in true minutes and rounded up.
type census struct {
	next    time.Duration // on the timeline's clock
	counts  []int
	catchUp int
}

// takeCensus counts the desktops, if that is due.
func (m *month) takeCensus() {
	c := &m.census
	if m.elapsed() < max(c.next, m.timeline.MeasuredAfter) || m.elapsed() > m.timeline.Length {
		return
	}
	c.next = m.elapsed() + m.scale.Clock(censusEvery)
	for _, u := range m.users {
		if u != nil {
			c.count(m.world, u.desktop)
		}
	}
}

// takeCensuses counts the desktops throughout the last day.
func (r *run) takeCensuses() {
	for _, d := range r.plan.Desktops {
		if r.lastDay() {
			r.census.count(r.world, r.standIns[d].desktop)
		}
	}
	r.world.after(r.world.scale.Clock(censusEvery), r.takeCensuses)
}

// count takes a desktop whose two sites are in touch. One that has had no renewal since a cut counts apart.
// A desktop that has no copy counts for as long as it has had none.
func (c *census) count(w *world, d *desktop) {
	if d.cover == nil || d.site.silent || d.cover.holder != nil && d.cover.holder.silent {
		return
	}
	asOf, minute := d.cover.schedule.AsOf, w.scale.Clock(policy.Minute)
	if reached := max(d.site.reached, cmp.Or(d.cover.holder, d.site).reached); reached != 0 && asOf.Before(w.wallOf(reached)) {
		c.catchUp = max(c.catchUp, int(w.now.Sub(reached)/minute))
		return
	}
	minutes := int((w.wall().Sub(asOf) + minute - 1) / minute)
	c.counts = append(c.counts, make([]int, max(minutes+1-len(c.counts), 0))...)
	c.counts[minutes]++
}

// ages returns nil if nothing has been counted.
func (c *census) ages() *report.Ages {
	var all int
	for _, n := range c.counts {
		all += n
	}
	if all == 0 {
		return nil
	}
	percentile := func(percent int) (minutes int) {
		for seen := c.counts[0]; seen*100 < all*percent; seen += c.counts[minutes] {
			minutes++
		}
		return minutes
	}
	return &report.Ages{P50: percentile(50), P95: percentile(95), P99: percentile(99), Max: percentile(100), CatchUp: c.catchUp}
}
