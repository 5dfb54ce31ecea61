package gateway

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// A gateway within nearby is hardly a detour, and a spare would only double the traffic on the uplinks.
const nearby = 10 * time.Millisecond

// A spare is a channel to the node that the desktop is about to move to. That node sends the desktop's first words by it too, and Use takes it up,
// so no packet need cross the WAN twice by way of the old site. Until then it carries nothing to the desktop.
type spare struct {
	node    cluster.Node
	channel *gatewayChannel // nil until it is open
	expiry  *time.Timer
	end     context.CancelFunc
}

// expect acts on a gateway's word of where the desktop is going, with the lock held.
func (c *Client) expect(heir cluster.Node) {
	if s := c.spare; s != nil && s.node == heir {
		s.expiry.Reset(access.AwaitedFor)
		c.await()
		return
	}
	if c.channel.roundTrip < nearby {
		return
	}
	gateways, err := c.lineUp(heir.Site(), heir, "")
	if err != nil || gateways[0].GetNode() != string(heir) || c.life.Err() != nil {
		return // it has joined since the gateways were listed
	}
	if c.spare != nil {
		c.spare.end()
	}
	ctx, end := context.WithCancel(c.life)
	s := &spare{node: heir, expiry: time.AfterFunc(access.AwaitedFor, end), end: end}
	c.spare = s
	c.workers.Go(func() {
		l, err := c.connect(ctx, gateways[0], c.cfg.carriers(), func() {})
		if err == nil {
			c.do(func() {
				s.channel = l
				c.await()
			})
			c.workers.Go(func() { c.listen(l) })
		}
		<-ctx.Done()
		s.expiry.Stop()
		c.do(func() {
			if c.spare == s {
				c.spare = nil
			}
			if s.channel != nil {
				s.channel.socket.Close()
			}
		})
	})
}

func (c *Client) await() {
	if s := c.spare; s != nil && s.channel != nil {
		s.channel.send(access.Awaiting(c.session.ID()))
	}
}

// useSpare reports whether the desktop has arrived at a site to which the spare leads, and if so puts that in use. The lock is held.
func (c *Client) useSpare(site cluster.Site) bool {
	s := c.spare
	if s == nil || s.node != c.host || s.node.Site() != site || s.channel == nil || s.channel.failure(clock.Now()) != nil || c.life.Err() != nil {
		return false
	}
	c.change(s.channel, nil)
	s.channel, c.spare = nil, nil
	s.end()
	return true
}
