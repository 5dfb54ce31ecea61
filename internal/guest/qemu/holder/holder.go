// Package holder is the process that has the sockets of the flows which one guest has opened at one node.
//
// It outlives daemons, and the guest's stay. It has no key and opens no socket: its daemon hands it each, carries its frames
// to the guest wherever that is, and tells it when to end.
package holder

import (
	"context"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/lan"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// Command is the single argument with which a daemon starts the running executable, which must then call Main.
const Command = "holder"

const (
	// Flows are looked over so often while packets pass, and while none do.
	sweepBusy, sweepIdle = 50 * time.Millisecond, time.Second

	// abandonedAfter is how long a holder waits for a daemon, and for servers to take what an ended guest has left.
	abandonedAfter = 5 * time.Minute
)

// A Spec is what a daemon tells a holder.
type Spec struct {
	Desktop string
	Node    cluster.Node
	Daemon  string // the socket at which it takes guestnet's requests
}

// Main is the holder's process.
func Main() error {
	var spec Spec
	if _, err := process.Inherit(Command, &spec); err != nil {
		return err
	}
	return Run(context.Background(), process.StayFindable(), spec)
}

type holder struct {
	spec   Spec
	router *lan.Router
	wake   chan struct{}
	end    func()

	mu      sync.Mutex // guards the rest
	changed sync.Cond  // lease or owed
	line    *guestnet.Line
	tunnel  *guestnet.Tunnel

	// The latest guest that has been heard.
	epoch cluster.Epoch
	node  cluster.Node
	guest string // its ID, if it is at this node
	lease clock.Time
	ended bool

	known   map[guestnet.Flow]bool // that the guest sends here, until it is told of their end
	listed  map[guestnet.Flow]bool // to the daemon; nil if it has had no list
	cuts    map[guestnet.Flow]func()
	owed    map[guestnet.Kind]uint64         // see spend
	sockets map[*guestnet.Flow]guestnet.Flow // one may outlast its flow, to finish an upload

	receipts receipts
}

// Run takes one daemon after another at the listener. It returns when it has nothing left to do for a guest that has ended or is elsewhere.
func Run(ctx context.Context, listener net.Listener, spec Spec) (err error) {
	var daemons sync.WaitGroup
	defer daemons.Wait()
	defer listener.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	h := &holder{
		spec: spec, end: end, wake: make(chan struct{}, 1), tunnel: guestnet.NewTunnel(clock.Now(), guestnet.Position{}),
		known: map[guestnet.Flow]bool{}, cuts: map[guestnet.Flow]func(){}, owed: map[guestnet.Kind]uint64{},
		sockets: map[*guestnet.Flow]guestnet.Flow{}, receipts: receipts{},
	}
	h.changed.L = &h.mu
	if h.router, err = lan.NewRouter(func() { chans.Signal(h.wake) }, func(f guestnet.Flow) (net.Conn, error) { return h.open(ctx, f) }); err != nil {
		return err
	}
	h.router.Link.SetMTU(guestnet.TunnelMTU)
	daemons.Go(func() { h.serveDaemons(ctx, listener) })
	for swept := clock.Time(0); ctx.Err() == nil; {
		h.mu.Lock()
		h.collect()
		now, wait := clock.Now(), sweepBusy
		if now.Sub(swept) >= sweepBusy {
			if swept = now; !h.sweep() {
				wait = sweepIdle
			}
		}
		wait = min(wait, h.tunnel.Flush(now, h.frame(guestnet.Carry), h.line.Send).Sub(now))
		h.mu.Unlock()
		select {
		case <-h.wake:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return nil
}

func (h *holder) serveDaemons(ctx context.Context, listener net.Listener) {
	for {
		abandoned := time.AfterFunc(abandonedAfter, h.end)
		conn, err := accept.Next(ctx, listener.Accept, nil)
		if abandoned.Stop(); err != nil {
			return
		}
		stop, line := context.AfterFunc(ctx, func() { conn.Close() }), guestnet.NewLine(conn)
		h.mu.Lock()
		h.line, h.listed = line, nil
		clear(h.owed)
		h.changed.Broadcast()
		h.sweep()
		line.Send(h.frame(guestnet.Again))
		h.tunnel.Restart(clock.Now())
		h.mu.Unlock()
		chans.Signal(h.wake)
		line.Run(h.take)
		stop()
	}
}

func (h *holder) frame(kind guestnet.Kind) guestnet.Frame {
	return guestnet.Frame{Kind: kind, Epoch: h.epoch, Node: h.node}
}

// take acts on a frame from the daemon.
func (h *holder) take(f guestnet.Frame) {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer h.changed.Broadcast()
	switch {
	case f.Kind == guestnet.Sent || f.Kind == guestnet.Fetched:
		h.repay(f)
	case f.Kind == guestnet.Cut:
		h.cut(guestnet.DecodeFlows(f.Body))
	case h.ended:
		h.line.Send(guestnet.Frame{Kind: guestnet.Gone, Epoch: f.Epoch, Node: f.Node})
	case f.Epoch > h.epoch:
		h.epoch, h.node, h.guest, h.lease = f.Epoch, f.Node, "", 0
		h.tunnel.Meet(clock.Now())
		fallthrough
	case f.Epoch == h.epoch && f.Node == h.node:
		h.obey(f)
	}
}

// obey acts on a frame of the latest guest's.
func (h *holder) obey(f guestnet.Frame) {
	switch h.lease = max(h.lease, clock.Time(f.Number)); f.Kind {
	case guestnet.End:
		h.finish()
	case guestnet.Ping:
		if f.Node == h.spec.Node {
			h.guest = string(f.Body)
		}
		h.line.Send(h.frame(guestnet.Here))
	default:
		h.tunnel.Receive(clock.Now(), f, h.route, func(flow guestnet.Flow) { h.known[flow] = true })
		chans.Signal(h.wake)
	}
}

// finish resets every flow but the uploads that are whole. Those were taken under the lease.
func (h *holder) finish() {
	h.cut(h.router.Bereave())
	h.ended, h.lease = true, math.MaxInt64
	time.AfterFunc(abandonedAfter, h.end)
	chans.Signal(h.wake)
}

func (h *holder) cut(flows []guestnet.Flow) {
	for _, flow := range flows {
		if cut := h.cuts[flow]; cut != nil {
			cut()
		}
	}
}

func (h *holder) route(ip header.IPv4) {
	if f, ok := guestnet.FlowOf(ip); ok {
		if h.known[f] = true; h.receipts.repeats(f, ip, h.tunnel.Put) {
			return
		}
	}
	h.router.Route(ip)
}

func (h *holder) collect() {
	for ip := h.router.Take(); ip != nil; ip = h.router.Take() {
		if f, ok := guestnet.FlowOfAnswer(ip); ok {
			h.known[f] = true
			h.receipts.withhold(f, ip, h.tunnel.Put)
		}
		h.tunnel.Put(ip)
	}
}

// sweep tells the guest which flows have ended, behind their last packets, and the daemon which are left. It reports whether a receipt waits.
func (h *holder) sweep() (waiting bool) {
	live := h.router.Flows()
	h.collect()
	waiting = h.receipts.release(live, h.tunnel.Put)
	for f := range h.known {
		if r := h.receipts[f]; !live[f] && (r == nil || r.withheld == nil) && h.tunnel.Note(f) {
			delete(h.known, f)
			delete(h.cuts, f)
		}
	}
	for _, f := range h.sockets {
		live[f] = true
	}
	if h.listed == nil || !maps.Equal(live, h.listed) {
		h.listed = live
		h.line.Send(guestnet.Frame{Kind: guestnet.List, Node: cluster.Node(h.spec.Desktop), Body: guestnet.EncodeFlows(slices.Collect(maps.Keys(live))...)})
	}
	if len(h.sockets) == 0 && (h.ended || h.node != "" && h.node != h.spec.Node && len(h.known) == 0 && h.tunnel.Idle()) {
		h.end()
	}
	return waiting
}
