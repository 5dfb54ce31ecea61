package day

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// A packet of 1,500 bytes carries 1,448 of a stream, of which TLS takes 22 in each 16 KiB.
	payloadShare = 1448.0 / 1500 * (1 - 22.0/16384)

	// firstWindow is what TCP sends in its first round trip. It doubles in each that follows.
	firstWindow = 10 * 1448
)

// A meter follows one world's flows on one direction.
type meter struct {
	sending []*flow // that have a rate
	carried float64 // bytes on the wire, ever
}

// A flow is a place in two schedules, which one transfer after another uses.
type flow struct {
	claim    policy.Claim
	from, to *site
	meters   [2]*meter // up, then down
	seats    [2]policy.Seat
	open     bool
	ahead    bool // it is a copy ahead
	touched  bool

	rate    int64
	soon    bool
	most    int64      // that it uses of that, unless zero
	since   clock.Time // when left was brought up to date
	left    float64    // bytes that are being sent; see send
	told    float64    // as of the last demand
	changed func()     // is called when the rate or soon has changed

	terseFlow
	steppedFlow
}

func (f *flow) roundTrip() time.Duration { return 2 * (f.from.delay + f.to.delay) }

// warmUp returns the time that a new session loses, at the flow's rate, while its window grows.
func (f *flow) warmUp() time.Duration {
	doublings := math.Log2(float64(f.rate) * f.roundTrip().Seconds() / firstWindow)
	return time.Duration(float64(f.roundTrip()) * max(doublings-1, 0))
}

// send sets how many bytes are being sent from now on, and returns how many of the last were not.
func (f *flow) send(now clock.Time, bytes float64) (unsent float64) {
	f.progress(now)
	unsent, f.left, f.told, f.size = f.left, bytes, bytes, bytes
	if bytes > 0 && f.lead > 0 {
		f.makeUp(f.rate, f.spend(f.lead))
	}
	return unsent
}

func (f *flow) progress(now clock.Time) {
	sent := min(float64(min(f.rate, cmp.Or(f.most, f.rate)))*now.Sub(f.since).Seconds(), f.left)
	f.since = now
	f.count(sent)
}

// hasProgressed reports whether its schedulers should hear how far it has come. A copy ahead keeps its place whatever it has left.
func (f *flow) hasProgressed(terse bool) bool {
	if terse && f.ahead {
		return f.left < f.told/2
	}
	return f.left < f.told*0.9
}

func (f *flow) count(sent float64) {
	f.left -= sent
	f.claim.Revise(-int64(sent))
	f.carry(sent)
}

func (f *flow) carry(bytes float64) {
	for _, m := range f.meters {
		m.carried += bytes / payloadShare
	}
}

func (f *flow) setRate(rate int64) {
	for _, m := range f.meters {
		if f.rate == 0 && rate > 0 {
			m.sending = append(m.sending, f)
		} else if f.rate > 0 && rate == 0 {
			m.sending = slices.DeleteFunc(m.sending, func(other *flow) bool { return other == f })
		}
	}
	f.rate = rate
}

// heed acts on the flow's grants.
func (f *flow) heed(now clock.Time) {
	if status := f.claim.Status(now); status.Rate != f.rate || status.Soon() != f.soon {
		f.progress(now)
		f.setRate(status.Rate)
		f.soon = status.Soon()
		f.changed()
	}
}
