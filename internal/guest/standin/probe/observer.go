package probe

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/nonblock"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// An Observer gives stand-in desktops their orders and hears their events.
// It is safe for concurrent use.
type Observer struct {
	path     string  // of its socket, unless that is TCP
	clocks   *clocks // if it is
	listener net.Listener
	handle   func(Process, Event)

	mu       sync.Mutex // guards desktops, and all that they hold
	desktops map[string]*desktop
}

// Listen creates the observer's socket at path, which may be of any length, and which
// processes in other network namespaces can reach too. Call Run next.
//
// handle gets every event, and may keep it. It is called from one goroutine for each
// process, so concurrently. It may call any method but Churn and ReadBack, and must be
// quick: a desktop whose events back up stalls.
func Listen(path string, handle func(Process, Event)) (*Observer, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	listener, err := socket.Listen(path)
	if err != nil {
		return nil, err
	}
	return &Observer{path: path, listener: listener, handle: handle, desktops: map[string]*desktop{}}, nil
}

// ListenTCP is Listen for desktops on other machines. It asks for no credential, so the address must be on a private network.
// An event that a machine had not yet sent when it lost power is lost, and Gone may be some seconds late.
func ListenTCP(ctx context.Context, address string, handle func(Process, Event)) (*Observer, error) {
	boot, err := clock.Boot()
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 10}}
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Observer{clocks: newClocks(boot), listener: listener, handle: handle, desktops: map[string]*desktop{}}, nil
}

// Doubt says why the events' times cannot be trusted, if they cannot.
func (o *Observer) Doubt() error {
	if o.clocks == nil {
		return nil
	}
	return o.clocks.doubt()
}

// Env returns the NAME=VALUE pairs to add to the environment of a node's daemon.
func (o *Observer) Env(node cluster.Node) []string {
	return []string{SocketVariable + "=" + o.path, NodeVariable + "=" + string(node)}
}

// Run serves until ctx ends, and then removes the socket. It returns after the last call of
// handle. Desktops that are still alive carry on under their last orders.
func (o *Observer) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	defer os.Remove(o.path)
	context.AfterFunc(serving, func() { o.listener.Close() })
	for {
		conn, err := o.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("accept a desktop's probe: %w", err)
		}
		serve := o.serve
		if o.path == "" {
			serve = o.serveStreams
		}
		wg.Go(func() { serve(serving, nonblock.Wrap(conn.(nonblock.Socket))) })
	}
}

// serve hears one process until its connection ends.
func (o *Observer) serve(ctx context.Context, conn net.Conn) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })

	in := bufio.NewReader(conn)
	var process Process
	if readFrame(in, &process) != nil {
		return
	}
	d, err := o.find(process.Desktop)
	if err != nil {
		_ = writeFrame(conn, nil) // it hangs up either way
		return
	}
	o.handle(process, Event{Kind: Came, At: clock.Now()})
	wg.Go(func() { o.sendOrders(ctx, conn, d) })
	var epoch cluster.Epoch
	for {
		var e Event
		if readFrame(in, &e) != nil {
			o.handle(process, Event{Kind: Gone, At: clock.Now(), Epoch: epoch})
			return
		}
		epoch = e.Epoch
		o.localise(process, &e)
		o.handle(process, e)
		if e.Kind == Finished {
			o.endJob(d, e.Job)
		}
	}
}

// localise puts an event that has just arrived on this machine's clock.
func (o *Observer) localise(p Process, e *Event) {
	if o.clocks == nil {
		return
	}
	lead := o.clocks.lead(p.Boot, e.At, clock.Now())
	if e.At = e.At.Add(lead); e.Kind == Stalled {
		e.Since = e.Since.Add(lead)
	}
}

// sendOrders keeps one process up to date. One that is not reading holds up nobody else.
func (o *Observer) sendOrders(ctx context.Context, conn net.Conn, d *desktop) {
	for {
		orders, changed := o.current(d)
		if writeFrame(conn, orders) != nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
