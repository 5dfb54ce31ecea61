package uplink

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// meterEvery is how often users' traffic is measured. It spans several frames of a screen.
	meterEvery = 200 * time.Millisecond

	// Traffic under leastMetered bytes a second, such as typing, costs less than its demands would, and counts as control.
	leastMetered = 8 << 10

	// A sender may be leeway's worth of its traffic ahead of its grant.
	leeway = 250 * time.Millisecond

	// A packet of at most smallPacket bytes is an acknowledgement or a keystroke. It may borrow as much again.
	smallPacket = 300
)

// A course is the way from one desktop's users, or to them, between this node and another site.
type course struct {
	desktop string
	site    cluster.Site
}

// A meter measures what is offered on a course, and tells the sender its grant, so that a screen skips frames and
// nothing queues. What is sent beyond that all the same is dropped.
type meter struct {
	to      cluster.Node
	offered int64 // bytes since the last reading
	rate    int64
	flow    *Flow // nil while the rate is too low to tell

	owed   float64 // bytes sent beyond the grant
	repaid clock.Time

	advice  int64
	advised clock.Time
}

type meters struct {
	wake chan struct{} // the map is no longer empty

	mu  sync.Mutex // guards the map and its meters
	all map[course]*meter
}

// Admit reports whether a packet between a desktop and its user, of this size on the wire, may go to a node of
// another site. Users go ahead without asking, and are held back only once both schedulers have told them to.
// Unless advice is zero, the packet's sender should be told to keep to that many bytes a second.
func (l *Link) Admit(desktop string, to cluster.Node, size int) (admitted bool, advice int64) {
	l.users.mu.Lock()
	defer l.users.mu.Unlock()
	key := course{desktop, to.Site()}
	m := l.users.all[key]
	if m == nil {
		m = new(meter)
		l.users.all[key] = m
		chans.Signal(l.users.wake)
	}
	var status Status
	if m.to = to; m.flow != nil {
		status = m.flow.Status()
	}
	now := clock.Now()
	return m.admit(now, status, size), m.advise(now, status.Rate)
}

// advise returns the rate if it has changed, or has not been given for a while.
func (m *meter) advise(now clock.Time, rate int64) int64 {
	if !differs(rate, m.advice) && now.Sub(m.advised) < meterEvery {
		return 0
	}
	m.advice, m.advised = rate, now
	return rate
}

func (m *meter) admit(now clock.Time, status Status, size int) bool {
	cost := goodput(int64(size))
	m.offered += cost
	m.owed, m.repaid = max(m.owed-float64(status.Rate)*now.Sub(m.repaid).Seconds(), 0), now
	if !status.Known {
		m.owed = 0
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

// read ends a period. A rise counts at once, and a fall by half, unless it is to nothing.
func (m *meter) read(period time.Duration) {
	latest := int64(float64(m.offered) / period.Seconds())
	if m.rate, m.offered = max(latest, (m.rate+latest)/2), 0; latest == 0 {
		m.rate = 0
	}
}

// appetite is more than the rate while the grant may be what holds that down.
// Otherwise all who are held down would look content, and each be offered the same spare room.
func (m *meter) appetite() int64 {
	if m.advice > 0 && m.rate > m.advice*4/5 {
		return m.rate * 3 / 2
	}
	return m.rate
}

// meterUsers keeps a flow open for each course that is busy, until ctx ends.
func (l *Link) meterUsers(ctx context.Context) {
	defer l.users.sweep(func(m *meter) { m.rate = 0 })
	for {
		select {
		case <-l.users.wake:
		case <-ctx.Done():
			return
		}
		for busy := true; busy; {
			began := clock.Now()
			select {
			case <-time.After(meterEvery):
			case <-ctx.Done():
				return
			}
			period := clock.Now().Sub(began)
			busy = l.users.sweep(func(m *meter) {
				if m.read(period); m.flow == nil && m.rate >= leastMetered {
					m.flow = l.Open(m.to)
				}
				if m.flow != nil {
					m.flow.Redirect(m.to)
					m.flow.Want(Need{Class: Users, Floor: m.appetite()}, time.Now())
				}
			})
		}
	}
}

// sweep updates every meter, closes the flows that are no longer worth having, and reports whether any course is in use.
func (ms *meters) sweep(update func(*meter)) (busy bool) {
	var spent []*Flow
	ms.mu.Lock()
	for key, m := range ms.all {
		if update(m); m.flow != nil && m.rate < leastMetered/2 {
			spent, m.flow = append(spent, m.flow), nil
		}
		if m.rate == 0 {
			delete(ms.all, key)
		}
	}
	busy = len(ms.all) > 0
	ms.mu.Unlock()
	for _, f := range spent {
		f.Close()
	}
	return busy
}
