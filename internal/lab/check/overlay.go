package check

import (
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

// checkDescendant is checkOverlay for the first hash of an arrival, from this run's on, that nothing has overtaken.
// That covers every block which the run found, but for those that have been overwritten since.
func (c *checker) checkDescendant(first *run) (settled bool) {
	for _, r := range c.cutovers() {
		if r.start.At >= first.start.At && r.arrived != nil && r.arrived.Err == "" && !c.overtaken(r, r.hashedArrival) {
			return c.checkOverlay(r)
		}
	}
	return false
}

// checkOverlay holds the disk that a run continued from against the writes that were acknowledged before it.
// It reports whether that settled the matter. It does not if they differ, but a write with an unknown outcome may be why.
func (c *checker) checkOverlay(after *run) (settled bool) {
	last := map[page.Number]*request{}
	for _, r := range c.requests {
		if !r.Write || r.epoch >= after.start.Epoch || r.sent > c.fence(r.epoch) {
			continue
		}
		for i := range r.Prints {
			if block := r.First + page.Number(i); last[block] == nil || last[block].sent <= r.sent {
				last[block] = r
			}
		}
	}
	came, certain := after.arrived.Overlay, true
	var want probe.PrintSum
	for slot := range came.Slots {
		block := came.Layout.Block(slot)
		if r := last[block]; r == nil {
			want.Add(slot, c.initial(block))
		} else {
			want.Add(slot, r.Prints[block-r.First])
			certain = certain && r.succeeded()
		}
	}
	if want != came.Sum && certain {
		c.violate(SameState, after.start.At, "reached %s with a disk whose prints sum to %x, but its acknowledged writes give %x", after.node, came.Sum, want)
	}
	return want == came.Sum || certain
}
