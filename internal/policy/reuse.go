package policy

import "time"

// settled says for how long a reused page must have stayed unchanged to be in each tier, as a multiple of the time that is left.
var settled = [Fleeting]float64{3, 1.5, 0.7}

// TierOfReused is TierOf for a guest with a real operating system. That reuses the pages that it has lately used,
// so one that has just changed will probably change again even if it never has before. That grows less likely with time.
//
// Waiting pays only if the desktop leaves when it is expected to. So no page waits for this without a routine, or after an operator's hint.
func (r *Refresh) TierOfReused(w Warmth) Tier {
	t, p := r.TierOf(w), r.prospect
	if p.Announced {
		return t
	}
	left := min(p.Leaves.Sub(r.now), p.UsualStay-r.now.Sub(r.began))
	unchanged := time.Duration(seconds(r.now)-w.changed) * time.Second
	for t < Fleeting && unchanged.Seconds() < settled[t]*left.Seconds() {
		t++
	}
	return t
}
