package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

const (
	// nextAfter is how long a gateway has to answer before the site's next is tried as well.
	nextAfter = 150 * time.Millisecond

	// mendEvery spaces the attempts to replace a channel.
	mendEvery = 100 * time.Millisecond

	// tryHostEvery spaces the attempts to change to the gateway of the desktop's own node.
	tryHostEvery = 5 * time.Second
)

// Sites returns every site, sorted.
func (c *Client) Sites() []cluster.Site { return slices.Sorted(maps.Keys(*c.gateways.Load())) }

// Addresses returns those of a site's gateways.
func (c *Client) Addresses(site cluster.Site) (addresses []string) {
	for _, g := range (*c.gateways.Load())[site] {
		addresses = append(addresses, g.GetAddress())
	}
	return addresses
}

// Probe measures one round trip to any of a site's gateways. It fails if none answers within a few seconds.
func (c *Client) Probe(ctx context.Context, site cluster.Site) (roundTrip time.Duration, err error) {
	if l := c.idle.take(site); l != nil {
		brief, cancel := context.WithTimeout(ctx, tcpAfter)
		defer cancel()
		if l.during(brief, func() error { roundTrip, err = l.probe(); return err }) == nil {
			c.idle.keep(c.life, *l)
			return roundTrip, nil
		}
	}
	gateways, err := c.lineUp(site, "", "")
	if err != nil {
		return 0, err
	}
	stagger := nextAfter
	if c.byTCP.Load() {
		stagger *= 4 // as many round trips as a new WebSocket's first answer takes
	}
	return race(ctx, gateways, stagger, func(ctx context.Context, g *apiv1.Gateway, _ func()) (time.Duration, error) {
		l, roundTrip, err := reach(ctx, c, g, c.cfg.carriers(), line.probe)
		if err == nil {
			c.idle.keep(c.life, l)
		}
		return roundTrip, err
	}, func(time.Duration) {})
}

func (l line) probe() (roundTrip time.Duration, err error) {
	sent := map[access.ID]time.Time{}
	err = ask(l.socket, func() []byte {
		id := access.ID(rand.Uint64())
		sent[id] = time.Now()
		return access.Note(access.Probe, id)
	}, func(answer []byte) (bool, error) {
		kind, id := access.Peek(answer)
		at, ours := sent[id]
		roundTrip = time.Since(at)
		return kind == access.Echo && ours, nil
	})
	return roundTrip, err
}

func (c *Client) nearest(ctx context.Context) (cluster.Site, error) {
	return race(ctx, c.Sites(), 0, func(ctx context.Context, site cluster.Site, _ func()) (cluster.Site, error) {
		_, err := c.Probe(ctx, site)
		return site, err
	}, func(cluster.Site) {})
}

// Use returns once the connections go through a gateway of the site. After an error they go as before.
func (c *Client) Use(ctx context.Context, site cluster.Site) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.life, func() { cancel(c.Err()) })()
	c.mu.Lock()
	host, done := c.host, c.useSpare(site)
	c.mu.Unlock()
	if done {
		c.do(func() {}) // which sends by the new channel
		return nil
	}
	gateways, err := c.lineUp(site, host, "")
	if err != nil {
		return err
	}
	return c.reconnect(ctx, gateways, c.cfg.carriers(), nil, nil)
}

// lineUp returns a site's gateways in random order, but for any that is named to go first or last.
func (c *Client) lineUp(site cluster.Site, first, last cluster.Node) ([]*apiv1.Gateway, error) {
	gateways := slices.Clone((*c.gateways.Load())[site])
	if len(gateways) == 0 {
		return nil, fmt.Errorf("the cluster has no site named %.80q", site)
	}
	rand.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	rank := map[string]int{string(first): -1}
	rank[string(last)] = 1
	slices.SortStableFunc(gateways, func(a, b *apiv1.Gateway) int { return rank[a.GetNode()] - rank[b.GetNode()] })
	return gateways, nil
}

// An attempt to replace a channel is cancelled when its reason has gone, or when it would hold up a more urgent one.
type attempt struct {
	cancel     context.CancelFunc
	forFailure bool // and not just to reach the host's own gateway
}

// review pings a gateway that is late, and starts replacing one that has failed or that the host's own could better.
// The lock is held. The channel goes on being used meanwhile, and is kept if it recovers first. So when all
// the gateways of a site are slow, they are not also made to log their clients in again.
func (c *Client) review(now clock.Time) {
	old := c.channel
	if old.ping(now) {
		old.send(access.Message{Verb: access.Login})
	}
	failure := old.failure(now)
	if c.mending != nil {
		if c.mending.forFailure != (failure != nil) {
			c.mending.cancel()
		}
		return
	}
	if failure == nil && (c.host.Site() != old.node.Site() || c.host == old.node || now < c.tryHost) {
		return
	}
	gateways, _ := c.lineUp(old.node.Site(), c.host, old.node) // the site has at least that one
	if c.host == old.node || failure == nil {
		c.tryHost = now.Add(tryHostEvery)
	}
	if failure == nil {
		if gateways = gateways[:1]; gateways[0].GetNode() != string(c.host) {
			return // it has joined since the gateways were listed
		}
	}
	if failure != nil && !errors.Is(failure, errStranded) && c.host.Site() != old.node.Site() { // the whole site may be dead
		others, _ := c.lineUp(c.host.Site(), c.host, "") // none if the desktop has not been heard
		gateways = append(gateways, others...)
	}
	ctx, cancel := context.WithCancel(c.life)
	if c.mending = (&attempt{cancel, failure != nil}); failure != nil {
		failure = fmt.Errorf("gateway %s: %w", old.node, failure)
	}
	c.workers.Go(func() {
		defer cancel()
		if err := c.reconnect(ctx, gateways, c.cfg.carriers(), old, failure); errors.Is(err, ErrRevoked) {
			c.do(func() { c.stop(err) })
		}
		_ = clock.Sleep(ctx, mendEvery) // what has cancelled this attempt need not wait for it
		c.do(func() { c.mending = nil })
	})
}

// reconnect makes a channel and puts it in use. If it is to replace a certain one, it does so only while that is in use.
func (c *Client) reconnect(ctx context.Context, gateways []*apiv1.Gateway, carriers []carrier, replaces *gatewayChannel, failure error) error {
	l, err := race(ctx, gateways, nextAfter, func(ctx context.Context, g *apiv1.Gateway, answered func()) (*gatewayChannel, error) {
		return c.connect(ctx, g, carriers, answered)
	}, func(spare *gatewayChannel) { spare.socket.Close() })
	if err != nil {
		return err
	}
	c.do(func() {
		if err = c.Err(); err != nil || replaces != nil && replaces != c.channel {
			l.socket.Close()
			return
		}
		if errors.Is(failure, errStranded) {
			l.patience = replaces.nextPatience()
		}
		if replaces == nil {
			c.tryHost = 0
		}
		c.change(l, failure)
		c.workers.Go(func() { c.listen(l) })
	})
	return err
}

// change puts a channel in use, with the lock held. A sound one that it replaces is still listened to. The desktop
// answers by that until a packet has reached it by the next, whose gateway may have yet to learn that it has just moved.
func (c *Client) change(l *gatewayChannel, failure error) {
	c.closeFormer()
	if c.former = c.channel; failure != nil || c.byTCP.Load() { // a WebSocket would keep a place at its node
		c.closeFormer()
	}
	close(c.rerouted)
	c.channel, c.route, c.rerouted = l, Route{l.node, l.carrier == tcp, failure}, make(chan struct{})
	c.byTCP.Store(c.route.TCP)
	c.session.Reroute(clock.Now())
}

func (c *Client) closeFormer() {
	if c.former != nil {
		c.former.socket.Close()
	}
	c.former = nil
}
