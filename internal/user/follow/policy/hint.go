package policy

import "time"

const (
	// A site is coming closer once its round trip, and its lag behind the gateway's, have both fallen by a margin from what is usual.
	// The first alone would be fooled by a better radio, and the second by a queue at the gateway.
	// What is usual follows the round trip only this slowly, so that the end of a queue is no approach either.
	usualOver     = 1800
	approachShare = 8

	hintDwell Ticks = 5
	hintGap   Ticks = 30   // between any two
	hintLife  Ticks = 1200 // before the same site is hinted again; the cluster forgets a hint in 30 minutes
)

// An approach tells whether a site is coming closer.
type approach struct {
	usual  time.Duration // its round trip, or zero if that is not known yet
	hinted Ticks         // until when
}

func (s *site) noteUsual() {
	switch {
	case s.trip == unreachable || len(s.samples) < sweepSamples:
	case s.usual == 0, len(s.samples) < window && s.trip > s.usual/2: // the first few samples only sharpen the estimate
		s.usual = s.trip
	default:
		s.usual += (s.trip - s.usual) / usualOver
	}
}

// gain returns how much closer than usual the site is.
func (s *site) gain() time.Duration {
	if s.usual == 0 || s.trip == unreachable {
		return 0
	}
	return s.usual - s.trip
}

// hint returns the site to copy the desktop ahead to, or nil. Of those that are coming closer, only the nearest counts.
func (p *Policy) hint() *site {
	var coming *site
	for _, s := range p.ranked {
		s.noteUsual()
	}
	for _, s := range p.nearest() {
		if s != p.desktop && s != p.heading && min(s.gain(), s.gain()-p.gateway.gain()) > max(leastMargin, s.usual/approachShare) {
			coming = s
			break
		}
	}
	if !p.coming.holds(p.now, coming, hintDwell) || p.now < max(coming.hinted, p.hints.until, p.nextHint) || coming.refusals.count > 0 {
		return nil
	}
	coming.hinted, p.nextHint = p.now+hintLife, p.now+hintGap
	return coming
}

// rebase makes the present round trips the usual ones.
func (p *Policy) rebase() {
	for _, s := range p.ranked {
		s.usual = 0
	}
}
