package uplink

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A Flow is one stream's place in the schedules of its two uplinks. It is safe for concurrent use.
type Flow struct {
	link    *Link
	local   bool
	users   bool          // it is their traffic, and no transfer
	inbound bool          // from outside the cluster, if its claim is Outside
	wake    chan struct{} // the claim may be due sooner
	closed  chan struct{}
	running sync.WaitGroup

	mu      sync.Mutex
	to      cluster.Node
	claim   policy.Passage
	pacer   policy.Pacer
	port    policy.Port // while the node's is slow
	line    policy.Line
	conn    *wan.Conn     // that the pacer knows
	changed chan struct{} // closed and replaced when a grant comes
	queued  Queued        // until counted
	counted clock.Time
}

// Open starts a flow to a node. It asks for nothing until it is told a need, and must be closed.
// Inside the site, it is always granted, and only a slow port limits it.
func (l *Link) Open(to cluster.Node) *Flow { return l.open(to, false, false, false) }

// open is Open, or else starts a flow between this node and somewhere outside the cluster.
func (l *Link) open(to cluster.Node, users, outside, inbound bool) *Flow {
	f := &Flow{
		link: l, to: to, local: !outside && to.Site() == l.cfg.Self.Site(), users: users, inbound: inbound,
		claim: policy.Passage{Claim: policy.Claim{ID: policy.FlowID{Node: l.cfg.Self, Number: rand.Uint64()}, Outside: outside}},
		wake:  make(chan struct{}, 1), closed: make(chan struct{}), changed: make(chan struct{}), counted: clock.Now(),
	}
	if f.claim.Redirect(to); !f.local {
		l.mu.Lock()
		l.flows[f.claim.ID.Number] = f
		l.mu.Unlock()
		f.running.Go(f.run)
	}
	return f
}

// Number returns what tells the flow from its node's others.
func (f *Flow) Number() uint64 { return f.claim.ID.Number }

// Close gives up the flow's place.
func (f *Flow) Close() {
	close(f.closed)
	f.running.Wait()
	f.link.mu.Lock()
	defer f.link.mu.Unlock()
	delete(f.link.flows, f.claim.ID.Number)
}

func (f *Flow) change(change func(now clock.Time)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(clock.Now())
	chans.Signal(f.wake)
}

// Redirect names the flow's receiver, which passes demands on to its site's scheduler.
func (f *Flow) Redirect(to cluster.Node) {
	f.change(func(clock.Time) {
		f.to = to
		f.claim.Redirect(to)
	})
}

// Want says what the flow has to send, counting from now, and since when it has been waiting to.
func (f *Flow) Want(need policy.Need, since time.Time) {
	f.change(func(now clock.Time) { f.claim.Want(now, need, now.Add(-time.Since(since))) })
}

// Revise corrects the bytes that the flow has to send.
func (f *Flow) Revise(by int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.claim.Revise(by)
}

// Doubt says that the last flow to the same site broke off.
func (f *Flow) Doubt() { f.change(func(clock.Time) { f.claim.Doubted = true }) }

// Stall says whether the flow waits for its receiver.
func (f *Flow) Stall(stalled bool) { f.change(func(clock.Time) { f.claim.Stall(stalled) }) }

func (f *Flow) granted(from cluster.Node, g policy.Grant) {
	f.change(func(now clock.Time) {
		if f.count(now); f.claim.Granted(now, from, g) {
			close(f.changed)
			f.changed = make(chan struct{})
		}
	})
}

func (f *Flow) count(now clock.Time) {
	switch status := f.claim.Status(now); {
	case f.local || status.Rate > 0:
	case !status.Known:
		f.queued.Unanswered += now.Sub(f.counted)
	case status.Far:
		f.queued.Far += now.Sub(f.counted)
	default:
		f.queued.Near += now.Sub(f.counted)
	}
	f.counted = now
}

// Queued is the time for which a flow has had no grant from its own site's scheduler, and from the other's, and for which one of them has not answered.
type Queued struct{ Near, Far, Unanswered time.Duration }

// Total returns the three together.
func (q Queued) Total() time.Duration { return q.Near + q.Far + q.Unanswered }

// Queued returns that time so far.
func (f *Flow) Queued() Queued {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count(clock.Now())
	return f.queued
}

// Status returns the flow's standing.
func (f *Flow) Status() policy.Status {
	status, _ := f.Watch()
	return status
}

// Watch returns the flow's standing, and a channel that is closed when the next grant comes.
func (f *Flow) Watch() (policy.Status, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.status(clock.Now()), f.changed
}

func (f *Flow) status(now clock.Time) policy.Status {
	status := f.line.InsideSite()
	if !f.local {
		status = f.claim.Status(now)
	}
	if f.link.SlowPort() && !f.users {
		return f.port.Limit(status)
	}
	return status
}

// ErrNoScheduler ends the wait of a flow that one of its schedulers has long not answered.
var ErrNoScheduler = errors.New("the link has no scheduler that answers")

// Await returns once the flow may send. It waits for its turn for any time, but not for a scheduler.
func (f *Flow) Await(ctx context.Context) (policy.Status, error) {
	for heard := time.Now(); ; {
		status, changed := f.Watch()
		switch {
		case status.Rate > 0:
			return status, nil
		case status.Known:
			heard = time.Now()
		case time.Since(heard) > policy.UnscheduledFor:
			return status, ErrNoScheduler
		}
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return status, context.Cause(ctx)
		}
	}
}

// Write sends p at the granted rate, waiting as Await does while there is none. One goroutine at a time may call it.
func (f *Flow) Write(ctx context.Context, conn *wan.Conn, p []byte) error {
	defer f.wrote(conn, len(p))
	if f.local && !f.link.SlowPort() {
		_, err := conn.Write(p)
		return err
	}
	for len(p) > 0 {
		status, err := f.Await(ctx)
		if err != nil {
			return err
		}
		chunk := f.admit(conn, status, len(p))
		time.Sleep(chunk.After)
		f.mu.Lock()
		f.pacer.Writing(clock.Now())
		f.mu.Unlock()
		_, err = conn.Write(p[:chunk.Bytes])
		f.mu.Lock()
		f.pacer.Wrote(clock.Now(), chunk.Bytes)
		f.claim.Revise(-int64(chunk.Bytes))
		f.mu.Unlock()
		if p = p[chunk.Bytes:]; err != nil {
			return err
		}
	}
	return nil
}

func (f *Flow) wrote(conn *wan.Conn, bytes int) {
	if bytes < policy.LeastTimed {
		return
	}
	rate := conn.DeliveryRate()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !policy.MayOutrun(f.status(clock.Now()).Capacity, f.local) {
		rate = min(rate, policy.LANRate) // a burst between two waits for the grant says nothing
	}
	f.line.Delivers(rate)
	_ = conn.LimitUnsent(f.line.Unsent()) // a connection that refuses fails its next write
}

// Line returns what the flow's writes have shown.
func (f *Flow) Line() policy.Line {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.line
}

// MayOutrun is policy.MayOutrun for the flow as it stands.
func (f *Flow) MayOutrun() bool { return policy.MayOutrun(f.Status().Capacity, f.local) }

func (f *Flow) admit(conn *wan.Conn, status policy.Status, bytes int) policy.Chunk {
	f.mu.Lock()
	defer f.mu.Unlock()
	if conn != f.conn {
		f.conn = conn
		f.pacer.Restart()
	}
	if f.local { // which tells no scheduler, and so looks at its port here
		stats, _ := conn.Stats() // zeros once it is closed
		f.port.Observe(clock.Now(), policy.Path(stats))
		return f.pacer.Next(clock.Now(), status, bytes)
	}
	// A connection that refuses either option fails the write that follows.
	chunk := f.pacer.Next(clock.Now(), status, bytes)
	if chunk.Reprobe {
		_ = conn.Reprobe()
	}
	if chunk.Cap > 0 {
		_ = conn.Pace(int(chunk.Cap))
	}
	return chunk
}

// run tells the schedulers of the claim whenever that is due, and once more when the flow is closed.
func (f *Flow) run() {
	defer f.tell(true)
	for {
		f.mu.Lock()
		now := clock.Now()
		wait, known := f.claim.Due(now).Sub(now), f.claim.Status(now).Known
		f.mu.Unlock()
		if wait <= 0 {
			if !known {
				f.awaitTurnToAsk()
			}
			f.tell(false)
			continue
		}
		select {
		case <-time.After(wait):
		case <-f.wake:
		case <-f.closed:
			return
		}
	}
}

// awaitTurnToAsk keeps the flows that have had no answer from swamping a scheduler that is only slow.
func (f *Flow) awaitTurnToAsk() {
	turn := f.link.unanswered.Reserve()
	select {
	case <-time.After(turn.Delay()):
	case <-f.closed:
		turn.Cancel()
	}
}

func (f *Flow) tell(done bool) {
	f.mu.Lock()
	var stats wan.Stats
	if f.conn != nil {
		stats, _ = f.conn.Stats() // zeros once it is closed
	}
	now := clock.Now()
	if f.link.SlowPort() {
		f.port.Observe(now, policy.Path(stats))
	}
	if afar := f.link.cfg.Afar; afar != nil {
		f.claim.Through(afar(f.to))
	}
	pass := func(third cluster.Node, d policy.Demand) { f.link.send(third, d) }
	up, down, via := f.claim.Tell(now, f.pacer.Usage(now, f.claim.Status(now), policy.Path(stats)), done, pass)
	f.mu.Unlock()
	if up.Sessions = policy.SessionsAt(pace.Share()); f.link.SlowPort() {
		up.Sessions = 1
	}
	if via != "" && !f.inbound {
		f.link.send(f.link.cfg.Self, up)
	}
	if via != "" && (f.inbound || !f.claim.Outside) {
		f.link.send(via, down)
	}
}
