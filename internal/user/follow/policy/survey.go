package policy

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// A site's round trip is the least of its latest samples, since queues and radios only ever add delay.
	window = 10

	// A site that has missed this many probes in a row is out of reach.
	lostAfter = 3

	// The site of rank r is probed every (r/2)² ticks. That adds up to about four probes a tick, however many sites there are.
	slowestProbe Ticks = 600

	// Once no near site's round trip has changed for restAfter, probes go restFactor times more slowly.
	restAfter  Ticks = 120
	restFactor Ticks = 4

	// A sweep probes every site anew. It comes at the start, and when the user seems to be somewhere else.
	sweepSamples       = 2
	sweepEvery   Ticks = 120 // at most
	maxProbes          = 40  // in one tick

	// near is how many sites are worth going to, the nearest included.
	near = 5
)

// unreachable is the round trip of a site that has never answered, or has stopped.
const unreachable = time.Duration(math.MaxInt64)

// A site is what is known of one.
type site struct {
	name cluster.Site

	samples []time.Duration // oldest first
	missed  int             // probes in a row
	excused int             // the survey's answers at the last of them
	trip    time.Duration   // derived from samples and missed
	settled time.Duration   // trip, when it last changed enough to show that the user is on the move

	probed  Ticks // when a probe was last sent
	heard   Ticks // when one was last answered
	inDoubt int   // probes that a sweep still wants
	waiting bool  // for a probe's result

	approach
	refusals backoff
}

// A survey keeps the round trips to all sites, at a cost that does not grow with their number.
type survey struct {
	now    Ticks
	sites  map[cluster.Site]*site
	ranked []*site // nearest first, as of the last tick

	answers int           // from all sites
	stirred Ticks         // when a near site's round trip last changed
	swept   Ticks         // when the last sweep began
	closest time.Duration // the least round trip since then
}

func newSurvey(names []cluster.Site, random *rand.Rand) survey {
	s := survey{sites: map[cluster.Site]*site{}, closest: unreachable}
	for _, i := range random.Perm(len(names)) { // so that users who start together do not sweep in step
		s.site(names[i])
	}
	return s
}

// site adds one that is new, such as a site that has joined the cluster since the start.
func (s *survey) site(name cluster.Site) *site {
	if s.sites[name] == nil {
		s.sites[name] = &site{name: name, trip: unreachable, inDoubt: sweepSamples}
		s.ranked = append(s.ranked, s.sites[name])
	}
	return s.sites[name]
}

// Measured gives the result of a probe.
func (s *survey) Measured(name cluster.Site, roundTrip time.Duration) {
	site := s.site(name)
	site.samples = append(site.samples[max(len(site.samples)+1-window, 0):], roundTrip)
	site.trip, site.heard, site.missed, site.waiting = slices.Min(site.samples), s.now, 0, false
	site.inDoubt, s.answers = max(site.inDoubt-1, 0), s.answers+1
}

// Missed says that a probe had no answer. While no site answers, that counts only once, since the fault is the user's own link.
func (s *survey) Missed(name cluster.Site) {
	site := s.site(name)
	if site.waiting = false; site.missed > 0 && site.excused == s.answers {
		return
	}
	site.excused = s.answers
	if site.missed++; site.missed >= lostAfter {
		site.trip, site.inDoubt = unreachable, 0
	}
}

// RoundTrip returns the estimate for a site, or zero if it is out of reach.
func (s *survey) RoundTrip(name cluster.Site) time.Duration {
	if site := s.sites[name]; site != nil && site.trip != unreachable {
		return site.trip
	}
	return 0
}

// advance begins a tick.
func (s *survey) advance() {
	s.now++
	slices.SortStableFunc(s.ranked, func(a, b *site) int { return cmp.Compare(a.trip, b.trip) })
	for _, site := range s.nearest() {
		if max(site.trip, site.settled)-min(site.trip, site.settled) > margin(site.trip) {
			site.settled, s.stirred = site.trip, s.now
		}
	}
	// Even the nearest known site is much further than it was, so the ranking of the others may be out of date.
	best := s.ranked[0].trip
	if s.closest = min(s.closest, best); best != unreachable && best > s.closest+2*margin(best) && s.now-s.swept >= sweepEvery {
		s.swept, s.closest = s.now, best
		for _, site := range s.ranked {
			site.inDoubt = sweepSamples
		}
	}
}

// nearest returns the few nearest sites that are in reach.
func (s *survey) nearest() []*site {
	some := s.ranked[:min(near, len(s.ranked))]
	if i := slices.IndexFunc(some, func(site *site) bool { return site.trip == unreachable }); i >= 0 {
		return some[:i]
	}
	return some
}

// sweeping reports whether some site that has not missed a probe has yet to be heard in this sweep.
func (s *survey) sweeping() bool {
	return slices.ContainsFunc(s.ranked, func(site *site) bool { return site.inDoubt > 0 && site.missed == 0 })
}

// probes chooses this tick's. The watched sites count as nearest, wherever they rank.
func (s *survey) probes(watched ...*site) (due []cluster.Site) {
	for i, site := range s.ranked {
		rank := Ticks(i + 1)
		if slices.Contains(watched, site) {
			rank = 1
		} else if site.trip == unreachable { // it may be the nearest, once it is back
			rank = min(rank, Ticks(site.missed))
		}
		every := min(max(rank*rank/4, 1), slowestProbe)
		if s.now-s.stirred > restAfter && !site.odd() {
			every *= restFactor
		}
		doubted := site.inDoubt > 0 && (site.missed == 0 || site.excused != s.answers)
		if !site.waiting && (doubted || s.now-site.probed >= every) && len(due) < maxProbes {
			site.probed, site.waiting = s.now, true
			due = append(due, site.name)
		}
	}
	return due
}

// odd reports whether the latest probe disagrees with the estimate.
func (s *site) odd() bool {
	return s.missed > 0 || len(s.samples) > 0 && s.samples[len(s.samples)-1]-s.trip > 3*margin(s.trip)
}

// margin is how much shorter than trip another must be to count as shorter.
func margin(trip time.Duration) time.Duration { return max(leastMargin, trip/marginShare) }

// beats reports whether s is clearly nearer than the other.
func (s *site) beats(other *site) bool {
	return s.trip != unreachable && s.trip < other.trip-margin(other.trip)
}
