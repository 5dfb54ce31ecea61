package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/websock"
)

const (
	// tcpAfter is how long a gateway has to answer by UDP before TCP is tried as well. By then it has been asked five times.
	tcpAfter = 400 * time.Millisecond

	// tryUDPEvery spaces the attempts to return to UDP, by which a lost packet holds up no other.
	tryUDPEvery = 3 * time.Second

	// openWithin is for all the steps that open a WebSocket, through a proxy that may be slow.
	openWithin = 10 * time.Second

	// keepLine is how long a WebSocket waits for its site's next probe.
	keepLine = 20 * time.Second
)

// A carrier is a way for datagrams to reach a gateway.
type carrier uint8

const (
	udp carrier = iota
	tcp         // in a WebSocket
)

// A line is a socket to one gateway.
type line struct {
	socket  net.Conn
	node    cluster.Node
	carrier carrier
}

func (cfg Config) carriers() []carrier {
	switch {
	case cfg.WebSocket == nil:
		return []carrier{udp}
	case cfg.NoUDP:
		return []carrier{tcp}
	}
	return []carrier{udp, tcp}
}

func (c *Client) open(ctx context.Context, by carrier, address string) (net.Conn, error) {
	if by == udp {
		return c.cfg.Dial(ctx, "udp", address)
	}
	// A long wait also puts off the next attempt after a cut, so it is kept for where it may be needed.
	began, patience := time.Now(), cmp.Or(time.Duration(c.opensWithin.Load()), openWithin)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := c.cfg.WebSocket(ctx, address)
	if err == nil {
		c.opensWithin.Store(int64(min(max(2*time.Since(began), giveUpAfter), openWithin)))
		return websock.Datagrams(stream), nil
	} else if ctx.Err() != nil {
		err = errSilent
	}
	return nil, err
}

// reach returns the first line to a gateway on which greet succeeds, and what that made of it.
// While the channel goes by TCP, UDP has no head start. Where it works it wins even so, since it needs no connection.
func reach[Result any](ctx context.Context, c *Client, g *apiv1.Gateway, carriers []carrier, greet func(line) (Result, error)) (line, Result, error) {
	type greeted struct {
		line
		result Result
	}
	stagger := tcpAfter
	if c.byTCP.Load() {
		stagger = 0
	}
	var failures [2]error
	first, err := race(ctx, carriers, stagger, func(ctx context.Context, by carrier, _ func()) (l greeted, err error) {
		l.node, l.carrier = cluster.Node(g.GetNode()), by
		if l.socket, err = c.open(ctx, by, g.GetAddress()); err == nil {
			err = l.during(ctx, func() (err error) {
				l.result, err = greet(l.line)
				return err
			})
		}
		failures[by] = err
		return l, err
	}, func(spare greeted) { spare.socket.Close() })
	if err != nil && failures[udp] != nil && failures[tcp] != nil {
		err = fmt.Errorf("%w (UDP); %w (TCP)", failures[udp], failures[tcp])
	}
	return first.line, first.result, blame(g, err)
}

func blame(g *apiv1.Gateway, err error) error {
	if err != nil {
		return fmt.Errorf("gateway %s: %w", g.GetNode(), err)
	}
	return nil
}

// during calls use, during which the end of ctx closes the socket. After an error it is closed.
func (l line) during(ctx context.Context, use func() error) error {
	keep := context.AfterFunc(ctx, func() { l.socket.Close() })
	err := use()
	if !keep() {
		err = context.Cause(ctx)
	}
	if err != nil {
		l.socket.Close()
	}
	return err
}

// preferUDP replaces a channel that goes by TCP, once its gateway answers by UDP.
func (c *Client) preferUDP() {
	for clock.Sleep(c.life, tryUDPEvery) == nil {
		c.mu.Lock()
		old := c.channel
		c.mu.Unlock()
		if old.carrier == tcp {
			gateways, _ := c.lineUp(old.node.Site(), old.node, "")          // the site has at least one
			_ = c.reconnect(c.life, gateways[:1], []carrier{udp}, old, nil) // TCP serves meanwhile
		}
	}
}

// idleLines keeps, for each site, the WebSocket of its last probe. A new one costs a hundred times the bytes of a probe.
type idleLines struct{ bySite sync.Map }

func (i *idleLines) take(site cluster.Site) *line {
	found, _ := i.bySite.LoadAndDelete(site)
	l, _ := found.(*line)
	return l
}

// keep closes the line when it has not been taken in time, or life ends.
func (i *idleLines) keep(life context.Context, l line) {
	if l.carrier == udp {
		l.socket.Close()
		return
	}
	if other, had := i.bySite.Swap(l.node.Site(), &l); had {
		other.(*line).socket.Close()
	}
	kept, cancel := context.WithTimeout(life, keepLine)
	context.AfterFunc(kept, func() {
		if cancel(); i.bySite.CompareAndDelete(l.node.Site(), &l) {
			l.socket.Close()
		}
	})
}
