package uplink

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A route is the way to or from one desktop's users, between this node and another site.
type route struct {
	desktop string
	site    cluster.Site
}

type meter struct {
	policy.Meter
	to   cluster.Node
	flow *Flow // nil while the rate is too low to tell
}

type meters struct {
	wake chan struct{} // the map is no longer empty

	mu  sync.Mutex // guards the map and its meters
	all map[route]*meter
}

// Admit reports whether a packet between a desktop and its user, of this size on the wire, may go to a node of
// another site. Users go ahead without asking, and are held back only once both schedulers have told them to.
// Unless advice is zero, the packet's sender should be told to keep to that many bytes a second.
func (l *Link) Admit(desktop string, to cluster.Node, size int) (admitted bool, advice int64) {
	l.users.mu.Lock()
	defer l.users.mu.Unlock()
	key := route{desktop, to.Site()}
	m := l.users.all[key]
	if m == nil {
		m = new(meter)
		l.users.all[key] = m
		chans.Signal(l.users.wake)
	}
	var status policy.Status
	if m.to = to; m.flow != nil {
		status = m.flow.Status()
	}
	now := clock.Now()
	return m.Admit(now, status, size), m.Advise(now, status.Rate)
}

// meterUsers keeps a flow open for each route that is busy, until ctx ends.
func (l *Link) meterUsers(ctx context.Context) {
	defer l.users.sweep(func(m *meter) { m.Meter = policy.Meter{} })
	for {
		select {
		case <-l.users.wake:
		case <-ctx.Done():
			return
		}
		for busy := true; busy; {
			began := clock.Now()
			select {
			case <-time.After(policy.MeterEvery):
			case <-ctx.Done():
				return
			}
			period := clock.Now().Sub(began)
			busy = l.users.sweep(func(m *meter) {
				if m.Read(period); m.flow == nil && m.Scheduled(false) {
					m.flow = l.Open(m.to)
				}
				if m.flow != nil {
					m.flow.Redirect(m.to)
					m.flow.Want(m.Need(), time.Now())
				}
			})
		}
	}
}

// sweep updates every meter, closes the flows that are no longer worth having, and reports whether any route is in use.
func (ms *meters) sweep(update func(*meter)) (busy bool) {
	var spent []*Flow
	ms.mu.Lock()
	for key, m := range ms.all {
		if update(m); m.flow != nil && !m.Scheduled(true) {
			spent, m.flow = append(spent, m.flow), nil
		}
		if m.Rate() == 0 {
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
