package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	firstWindow    = 32 * (maxData + overhead)
	leastWindow    = 8 * (maxData + overhead)
	firstRoundTrip = 100 * time.Millisecond // until one is measured
	leastTimeout   = 10 * time.Millisecond

	// mostLate bounds the timeout above the shortest round trip. Answers that waited out a pause of the desktop would
	// otherwise raise it by the length of that pause, and a probe that is too early costs only a packet.
	mostLate = 100 * time.Millisecond

	// slack is how late timers and processes run. The pace catches up this much, and the window allows for it.
	slack = 2 * time.Millisecond

	// An answer that is later than any queue explains has waited in a stopped process, and says nothing of the path.
	longestQueue = time.Second

	shortestLasts = 10 * time.Second
	limitLasts    = time.Second
	startupGain   = 2.77
)

// gains look for more room for a round trip, and drain what that queued in the next.
var gains = [...]float64{0.75, 1, 1, 1, 1, 1, 1, 1.25}

// A path is a model of the way to the other end, after BBR: the best rate of delivery in the last few
// round trips, and the shortest round trip. Light loss is no part of it, since these links lose packets when idle.
type path struct {
	smoothed, variation time.Duration
	shortest            time.Duration
	shortestAt          clock.Time

	rates   [10]float64 // bytes a second: the best of each round that the path limited
	round   int         // counts those
	endsAt  int         // the round ends when a flight that was sent after this much delivery lands
	lost    int         // in this round
	plateau float64     // the rate when it last grew by a quarter
	flat    int         // rounds since then; from 3 on, startup is over

	delivered   int
	deliveredAt clock.Time
	landedSent  clock.Time // when the flight that was last sampled had been sent
	starvedTo   int        // until this much delivery, samples show the lack of data and not the path

	paced clock.Time // when all that has been sent would have left at the pace

	limit   float64 // on the pace, if above zero
	limitAt clock.Time
}

// A mark is the state of delivery when a flight was sent.
type mark struct {
	delivered                     int
	deliveredAt, landedSent, sent clock.Time
	starved                       bool
}

func newPath(now clock.Time) path { return path{deliveredAt: now, landedSent: now} }

func (p *path) starting() bool { return p.flat < 3 }

func (p *path) rate() float64 {
	best := slices.Max(p.rates[:])
	if p.starting() {
		return max(best, firstWindow/cmp.Or(p.shortest+min(p.shortest, slack), firstRoundTrip).Seconds())
	}
	return best
}

func (p *path) window() int {
	if p.shortest == 0 {
		return firstWindow
	}
	return int(2*p.rate()*(p.shortest+slack).Seconds()) + leastWindow
}

// setLimit carries over what has been sent ahead of the pace, as bytes.
func (p *path) setLimit(now clock.Time, rate float64) {
	ahead := max(p.paced.Sub(now), 0).Seconds() * p.pace()
	p.limit, p.limitAt = rate, now
	p.paced = now.Add(p.duration(int(min(ahead, MaxWindow))))
}

func (p *path) limited() bool { return p.limit > 0 && p.limit < p.ownPace() }

// affords reports whether the limit, if there is one, lets so many bytes go in a time.
func (p *path) affords(bytes int, within time.Duration) bool {
	return p.limit == 0 || p.limit*within.Seconds() >= float64(bytes)
}

func (p *path) pace() float64 {
	if p.limited() {
		return p.limit
	}
	return p.ownPace()
}

func (p *path) ownPace() float64 {
	if p.starting() {
		return startupGain * p.rate()
	}
	return gains[(p.flat-3)%len(gains)] * p.rate()
}

func (p *path) duration(cost int) time.Duration {
	return time.Duration(float64(cost) / p.pace() * float64(time.Second))
}

// opens returns when the pace allows another packet. A few may go together.
func (p *path) opens() clock.Time { return p.paced.Add(-max(slack, p.duration(leastWindow))) }

func (p *path) spend(now clock.Time, cost int) {
	if p.limit > 0 && now.Sub(p.limitAt) > limitLasts {
		p.setLimit(now, 0)
	}
	p.paced = max(p.paced, now).Add(p.duration(cost))
}

func (p *path) timeout() time.Duration {
	if p.smoothed == 0 {
		return firstRoundTrip
	}
	return max(min(p.smoothed+max(4*p.variation, slack)+ackDelay, p.shortest+mostLate), leastTimeout)
}

// reordering returns by how much a packet may be overtaken and still be expected.
func (p *path) reordering() time.Duration { return p.shortest / 16 }

func (p *path) measure(now clock.Time, roundTrip time.Duration) {
	roundTrip = max(roundTrip, time.Microsecond)
	if p.shortest != 0 && roundTrip > p.shortest+longestQueue {
		return
	}
	if p.smoothed == 0 {
		p.smoothed, p.variation = roundTrip, roundTrip/8
	}
	p.variation += ((roundTrip - p.smoothed).Abs() - p.variation) / 4
	p.smoothed += (roundTrip - p.smoothed) / 8
	// Only a round that drains the queue may raise it, or each rise would make room for a longer queue.
	stale := now.Sub(p.shortestAt) > shortestLasts && (p.delivered < p.starvedTo || p.pace() < p.rate())
	if p.shortest == 0 || roundTrip <= p.shortest || stale {
		p.shortest, p.shortestAt = roundTrip, now
	}
}

func (p *path) mark(now clock.Time, flying int) mark {
	if flying == 0 {
		p.deliveredAt, p.landedSent = now, now
	}
	return mark{p.delivered, p.deliveredAt, p.landedSent, now, p.delivered < p.starvedTo}
}

// starve notes that the data ran out while the window had room.
func (p *path) starve(flying int) {
	if flying < p.window() {
		p.starvedTo = p.delivered + flying + 1
	}
}

func (p *path) deliver(now clock.Time, cost int) { p.delivered, p.deliveredAt = p.delivered+cost, now }

// sample learns from the flight with this mark, which has just landed.
func (p *path) sample(now clock.Time, m mark) {
	p.landedSent = m.sent
	// Bunched acknowledgements cannot show a rate above that at which the data was sent.
	interval := max(now.Sub(m.deliveredAt), m.sent.Sub(m.landedSent), p.shortest, time.Microsecond)
	if m.delivered >= p.endsAt {
		// A stream that overruns the path soon has its ring full of holes, and then only seems to be starved.
		if overrun := p.lost > max(leastWindow, (p.delivered-p.endsAt)/4); overrun || !m.starved {
			p.endRound()
		}
		p.endsAt, p.lost = p.delivered, 0
	}
	best := &p.rates[p.round%len(p.rates)]
	*best = max(*best, float64(p.delivered-m.delivered)/interval.Seconds())
}

func (p *path) endRound() {
	if best := slices.Max(p.rates[:]); p.starting() && best >= 1.25*p.plateau {
		p.plateau, p.flat = best, 0
	} else {
		p.flat++
	}
	p.round++
	p.rates[p.round%len(p.rates)] = 0
}
