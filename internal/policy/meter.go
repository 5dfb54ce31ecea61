package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A Meter measures the traffic between a desktop and its users at one other site, in one direction. It tells the sender
// its grant, so that a screen skips frames and nothing queues. What is sent beyond that all the same is dropped.
type Meter struct {
	offered int64 // bytes since the last reading
	rate    int64

	owed   float64 // bytes sent beyond the grant
	repaid clock.Time

	advice  int64
	advised clock.Time
}

// Advise returns the rate if it has changed, or has not been given for a while, and otherwise zero.
func (m *Meter) Advise(now clock.Time, rate int64) int64 {
	if !differs(rate, m.advice) && now.Sub(m.advised) < MeterEvery {
		return 0
	}
	m.advice, m.advised = rate, now
	return rate
}

// Admit reports whether a packet of this size on the wire may go.
func (m *Meter) Admit(now clock.Time, status Status, size int) bool {
	cost := goodput(int64(size))
	m.offered += cost
	if m.repay(now, status); !status.Known {
		return true
	}
	credit := float64(max(m.rate, leastMetered)) * leeway.Seconds()
	if size <= smallPacket {
		credit *= 2
	}
	if m.owed >= credit {
		return false
	}
	m.owed += float64(cost)
	return true
}

// Pass is Admit for a sender that waits and asks again. Its bytes count only once, and it needs little leeway, since none are lost.
func (m *Meter) Pass(now clock.Time, status Status, size int) bool {
	m.advice = status.Rate
	if m.repay(now, status); status.Known && m.owed > float64(status.Rate)*(leeway/5).Seconds() {
		m.offered = max(m.offered, leastMetered) // so that it keeps its flow while it waits
		return false
	}
	m.offered, m.owed = m.offered+int64(size), m.owed+float64(size)
	return true
}

func (m *Meter) repay(now clock.Time, status Status) {
	m.owed, m.repaid = max(m.owed-float64(status.Rate)*now.Sub(m.repaid).Seconds(), 0), now
	if !status.Known {
		m.owed = 0
	}
}

// Read ends a period. A rise counts at once, and a fall by half, unless it is to nothing.
func (m *Meter) Read(period time.Duration) {
	latest := int64(float64(m.offered) / period.Seconds())
	if m.rate, m.offered = max(latest, (m.rate+latest)/2), 0; latest == 0 {
		m.rate = 0
	}
}

// Rate returns the bytes a second as of the last reading.
func (m *Meter) Rate() int64 { return m.rate }

// Scheduled reports whether the traffic is worth a flow, given whether it has one.
func (m *Meter) Scheduled(has bool) bool {
	return m.rate >= leastMetered || has && m.rate >= leastMetered/2
}

// Need asks for more than the rate while the grant may be what holds that down.
// Otherwise all who are held down would look content, and each be offered the same spare room.
func (m *Meter) Need() Need {
	if m.advice > 0 && m.rate > m.advice*4/5 {
		return Need{Class: UserClass, Floor: m.rate * 3 / 2}
	}
	return Need{Class: UserClass, Floor: m.rate}
}
