package demo

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// laptop is the commuter's machine.
var laptop = network.Roamer{Name: "laptop", Link: network.Conditions{Mbit: 50, Queue: 50 * time.Millisecond, Delay: 2 * time.Millisecond}}

// A device is the commuter's machine in a town.
type device interface {
	dial(ctx context.Context, protocol, address string) (net.Conn, error)

	// place sets its distance from each site, as a round trip beyond its own link.
	place(map[cluster.Site]time.Duration) error
}

// A shapedDevice has a network namespace and a link of its own.
type shapedDevice struct{ links *network.Network }

func (d shapedDevice) dial(ctx context.Context, protocol, address string) (net.Conn, error) {
	return d.links.Dial(ctx, laptop.Node(), protocol, address)
}

func (d shapedDevice) place(distances map[cluster.Site]time.Duration) error {
	return d.links.Place(laptop, distances)
}

// A loopbackDevice holds back each datagram that it sends for the round trip that it would
// have on shaped links: to the gateway, and unless it is a probe, on from there to the desktop.
type loopbackDevice struct {
	sites   map[string]cluster.Site // by a gateway's address
	desktop func() cluster.Site

	mu        sync.Mutex // guards distances
	distances map[cluster.Site]time.Duration
}

func newLoopbackDevice(gateways []*apiv1.Gateway, desktop func() cluster.Site) *loopbackDevice {
	d := &loopbackDevice{sites: map[string]cluster.Site{}, desktop: desktop}
	for _, g := range gateways {
		d.sites[g.GetAddress()] = cluster.Node(g.GetNode()).Site()
	}
	return d
}

func (d *loopbackDevice) place(distances map[cluster.Site]time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.distances = distances
	return nil
}

func (d *loopbackDevice) roundTrip(gateway cluster.Site, datagram []byte) time.Duration {
	var onward time.Duration
	if kind, _ := access.Peek(datagram); kind == access.Sealed {
		onward = between(gateway, d.desktop())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return 2*laptop.Link.Delay + d.distances[gateway] + onward
}

func (d *loopbackDevice) dial(ctx context.Context, protocol, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
	if err != nil || protocol != "udp" {
		return conn, err
	}
	return delay(conn, func(datagram []byte) time.Duration { return d.roundTrip(d.sites[address], datagram) }), nil
}

// A delayedConn sends datagrams late, and in order. Like a link, it loses them when its queue is full.
type delayedConn struct {
	net.Conn
	by     func(datagram []byte) time.Duration
	queue  chan delayed
	stop   context.CancelFunc
	sender sync.WaitGroup
}

type delayed struct {
	datagram []byte
	due      time.Time
}

func delay(conn net.Conn, by func(datagram []byte) time.Duration) *delayedConn {
	const queueLength = 512
	ctx, stop := context.WithCancel(context.Background())
	c := &delayedConn{Conn: conn, by: by, queue: make(chan delayed, queueLength), stop: stop}
	c.sender.Go(func() {
		for {
			select {
			case next := <-c.queue:
				if clock.Sleep(ctx, time.Until(next.due)) == nil {
					_, _ = conn.Write(next.datagram) // a datagram may be lost
				}
			case <-ctx.Done():
				return
			}
		}
	})
	return c
}

func (c *delayedConn) Write(p []byte) (int, error) {
	select {
	case c.queue <- delayed{bytes.Clone(p), time.Now().Add(c.by(p))}:
	default:
	}
	return len(p), nil
}

func (c *delayedConn) Close() error {
	c.stop()
	c.sender.Wait()
	return c.Conn.Close()
}
