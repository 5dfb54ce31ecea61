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
// One with no site is between the desktop and the world outside the cluster.
type route struct {
	desktop string
	site    cluster.Site
	inbound bool // from that world
}

type meter struct {
	policy.Meter
	route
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
	m, status := l.users.find(route{desktop: desktop, site: to.Site()}, to)
	now := clock.Now()
	return m.Admit(now, status, size), m.Advise(now, status.Rate)
}

// AdmitOutside reports whether so many bytes of a guest's own connections may now leave the site, or enter it. If not, the
// caller waits and asks again. That traffic ranks with users', and only this site's scheduler has a say in it.
func (l *Link) AdmitOutside(desktop string, inbound bool, size int) bool {
	l.users.mu.Lock()
	defer l.users.mu.Unlock()
	m, status := l.users.find(route{desktop: desktop, inbound: inbound}, l.cfg.Self)
	return m.Pass(clock.Now(), status, size)
}

// find returns a route's meter and the standing of its flow, with the lock held.
func (ms *meters) find(key route, to cluster.Node) (m *meter, status policy.Status) {
	if m = ms.all[key]; m == nil {
		m = &meter{route: key}
		ms.all[key] = m
		chans.Signal(ms.wake)
	}
	if m.to = to; m.flow != nil {
		status = m.flow.Status()
	}
	return m, status
}

// UserRate returns the bytes a second that a desktop sends from this node to its users at a site.
func (l *Link) UserRate(desktop string, site cluster.Site) int64 {
	l.users.mu.Lock()
	defer l.users.mu.Unlock()
	if m := l.users.all[route{desktop: desktop, site: site}]; m != nil {
		return m.Rate()
	}
	return 0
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
					m.flow = l.open(m.to, true, m.site == "", m.inbound)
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
