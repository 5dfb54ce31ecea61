package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/user/follow"
)

const (
	// The commuter is some 25 times as quick as a real one, and so is the client's making up its mind.
	interval   = follow.DefaultInterval / 25
	travelTime = 40 * interval

	// settleTime is how long a trip goes on being measured once the desktop has arrived.
	settleTime = time.Second

	tripLimit = 2 * time.Minute
)

// A commuter travels, with a client that is left to do as it sees fit.
type commuter struct {
	say     func(format string, args ...any)
	device  device
	session *follow.Session
	meter   *meter
	at      cluster.Site
	news    chan struct{} // has a token if the rest may have changed

	mu                 sync.Mutex // guards what follows
	desktop            cluster.Site
	requested, located time.Time
	arrival            *apiv1.Move
}

// newCommuter connects from the suburb. It bears the operator's token, since a user may not ask for moves this often.
func newCommuter(ctx context.Context, t town, say func(string, ...any)) (*commuter, error) {
	c := &commuter{say: say, at: suburb, desktop: suburb, news: make(chan struct{}, 1)}
	if links, err := t.Network(); err == nil {
		c.device = shapedDevice{links}
	} else {
		listed, err := t.api(suburb).ListGateways(ctx, &apiv1.ListGatewaysRequest{Name: desktopName})
		if err != nil {
			return nil, err
		}
		c.device = newLoopbackDevice(listed.GetGateways(), c.desktopSite)
	}
	settings, err := t.Admin()
	if err := cmp.Or(err, c.device.place(along(suburb, suburb, 0))); err != nil {
		return nil, err
	}
	if c.session, err = follow.Open(ctx, follow.Config{Desktop: desktopName, Settings: settings, Dial: c.device.dial, Interval: interval, Notify: c.hear}); err != nil {
		return nil, err
	}
	conn, err := c.session.Dial(ctx, "kv")
	if err != nil {
		return nil, errors.Join(err, c.session.Close())
	}
	c.meter = newMeter(conn)
	return c, nil
}

// along returns the distance to each site from a point that is a share of the way between two.
func along(from, to cluster.Site, share float64) map[cluster.Site]time.Duration {
	distances := map[cluster.Site]time.Duration{}
	for site := range uplinks {
		distances[site] = between(from, site) + time.Duration(share*float64(between(to, site)-between(from, site)))
	}
	return distances
}

func (c *commuter) desktopSite() cluster.Site {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.desktop
}

func (c *commuter) hear(e follow.Event) {
	switch e.Kind {
	case follow.Entered, follow.Requested, follow.Refused, follow.Rebooted:
		c.say("  %v", e)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch e.Kind {
	case follow.Requested:
		c.requested = time.Now()
	case follow.Located:
		c.desktop, c.located = e.Site, time.Now()
	case follow.Arrived:
		c.arrival = e.Move
		select {
		case c.news <- struct{}{}:
		default:
		}
	}
}

// commute travels to a site, and returns once the desktop has followed.
func (c *commuter) commute(ctx context.Context, to cluster.Site) (trip, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, tripLimit, fmt.Errorf("the desktop did not follow to %s within %v", to, tripLimit))
	defer cancel()
	c.say("\nAlice travels from %s to %s.", c.at, to)
	all, err := c.meter.during(ctx, func(ctx context.Context) error {
		if err := c.travel(ctx, to); err != nil {
			return err
		}
		for c.arrived().GetTo() != string(to) {
			select {
			case <-c.news:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		c.say("  the desktop has followed")
		return clock.Sleep(ctx, settleTime)
	})
	if err != nil {
		return trip{}, cmp.Or(context.Cause(ctx), err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	return trip{
		move:   c.arrival,
		before: all.within(c.requested, c.located).roundTrip(),
		after:  all.within(now.Add(-settleTime/2), now).roundTrip(),
		freeze: all.within(c.requested, now).silence(),
	}, nil
}

func (c *commuter) arrived() *apiv1.Move {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.arrival
}

func (c *commuter) travel(ctx context.Context, to cluster.Site) error {
	const steps = travelTime / interval
	for step := range steps {
		if err := cmp.Or(clock.Sleep(ctx, interval), c.device.place(along(c.at, to, float64(step+1)/float64(steps)))); err != nil {
			return err
		}
	}
	c.at = to
	return nil
}
