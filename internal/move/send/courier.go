package send

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
)

const (
	retryAtFirst = 20 * time.Millisecond
	retryAtMost  = time.Second

	// giveUpAfter is how long a move may go on failing with nothing sent.
	giveUpAfter = 10 * time.Minute

	// After a site has refused a standby, it is not asked again for this long.
	refusedFor = 10 * time.Minute
)

// askAgainAfter is how soon a site whose operator holds transfers up is asked again.
var askAgainAfter = map[uplink.Class]time.Duration{uplink.Move: retryAtMost, uplink.Ahead: 15 * time.Second}

// A goal is why a courier copies. The zero goal is none.
type goal struct {
	move  string // its ID; empty when copying ahead
	since time.Time
	worth float64
	first bool   // of the desktop's goals, so the shadow follows this one
	held  string // why nothing may be sent for now
}

func (g goal) idle() bool { return g == goal{} || g.held != "" }

func (g goal) class() uplink.Class {
	if g.move != "" {
		return uplink.Move
	}
	return uplink.Ahead
}

// A courier keeps one copy of a desktop close to the original.
type courier struct {
	*outpost
	to      target
	log     *slog.Logger
	changed chan struct{}
	lag     atomic.Pointer[Lag]

	// These belong to the courier's goroutine.
	keeper cluster.Node // as last known
	theirs mirror
	turn   int

	confirmed time.Time // the end of the last session, if it ended well

	held bool // the progress's reason is that the receiver's site is paused

	mu       sync.Mutex
	goal     goal
	progress Progress
	flow     *uplink.Flow       // of the transfer under way
	withdraw context.CancelFunc // ends it
}

func newCourier(o *outpost, to target, g goal) *courier {
	return &courier{
		outpost: o, to: to, log: o.Log.With("desktop", o.record.Name, "to", to.site), changed: make(chan struct{}, 1),
		keeper: to.node, turn: rand.IntN(1 << 16), goal: g, progress: Progress{MoveID: g.move},
	}
}

// aim changes the goal. A copy ahead that is under way becomes the move that it was for.
func (c *courier) aim(g goal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := c.goal
	if c.goal = g; g == was {
		return
	}
	if g.move != was.move {
		c.progress = Progress{MoveID: g.move}
	}
	switch {
	case c.flow == nil:
	case g.idle() || was.move != "" && g.move != was.move:
		c.withdraw()
	default:
		c.flow.Promote(g.class(), g.since)
	}
	chans.Signal(c.changed)
}

func (c *courier) aimed() goal {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.goal
}

// update changes the move's progress, and returns it.
func (c *courier) update(change func(*Progress)) Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.progress)
	return c.progress
}

func (c *courier) describe() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.progress
	if c.goal.held != "" {
		p.Stage, p.Reason = Waiting, c.goal.held
		return p
	}
	if c.flow == nil || p.Stage == Cutover {
		return p
	}
	if s := c.flow.Status(); s.Known {
		p.LinkRate, p.Place, p.Arrival = s.Capacity, s.Place, s.Wait+onLink(s.Bytes, s.Capacity)+p.Freeze
		if s.Rate == 0 {
			p.Stage = Waiting
		}
	}
	return p
}

func (c *courier) report() ledger.Report {
	p := c.update(func(*Progress) {})
	r := p.Report()
	r.FromReplicas, r.ToReplicas = protocol.HostFirst(c.Self, c.Site.Record(c.record.Name)), p.Destination
	return r
}

// rest waits for the time to pass or the goal to change, and reports whether the courier should go on.
func (c *courier) rest(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-c.changed:
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

func (c *courier) run() {
	var failures failures
	for wait := time.Duration(0); c.rest(wait); {
		if c.aimed().worth == ledger.Hinted { // a hint runs out with no change to the ledger
			c.Site.Do(func() { c.Changed(c.Site.Agent.State().Desktop(c.record.Name)) })
		}
		if c.aimed().idle() {
			wait, failures.since = time.Hour, time.Time{}
			continue
		}
		g, err := c.deliver()
		p := c.update(func(*Progress) {})
		r, _ := errors.AsType[protocol.Refusal](err)
		switch wait = failures.note(err, p); {
		case errors.Is(err, context.Canceled):
			wait = 0
		case err == nil:
			wait = c.lookEvery()
		case r.Held:
			wait, failures.since, c.held = askAgainAfter[g.class()], time.Time{}, true
			c.update(func(p *Progress) { p.Stage, p.Reason = Waiting, r.Reason })
		case g.move == "" && r.Final:
			c.log.Info("a site will not keep a standby", "reason", err)
			wait = refusedFor
		case g.move == "":
			c.log.Debug("copying ahead broke off", "error", err)
			wait = min(time.Since(failures.since)/4, refusedFor) + c.lookEvery()
		case r.Final:
			c.finish(g, ledger.Refused, err)
		case time.Since(failures.since) > giveUpAfter:
			c.finish(g, ledger.Failed, err)
		default:
			c.log.Info("a transfer broke off, and will be tried again", "error", err)
			c.update(func(p *Progress) { p.Stage, p.Reason = Waiting, err.Error() })
		}
	}
}

// failures times a run of them in which nothing was sent.
type failures struct {
	since time.Time
	seen  Progress
	wait  time.Duration
}

func (f *failures) note(err error, p Progress) (wait time.Duration) {
	if err == nil || f.since.IsZero() || p.MoveID != f.seen.MoveID || p.BytesSent > f.seen.BytesSent {
		*f = failures{since: time.Now(), seen: p, wait: retryAtFirst / 2}
	}
	f.wait = min(2*f.wait, retryAtMost)
	return f.wait
}

// deliver makes one transfer, and returns the goal that its error is about. A site that refuses a standby may yet take the move.
func (c *courier) deliver() (g goal, err error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	if c.keeper == "" {
		nodes := c.Roster.Nodes(c.to.site)
		if len(nodes) == 0 {
			return c.aimed(), protocol.Refuse("there is no site %s", c.to.site)
		}
		c.turn++
		c.keeper = nodes[c.turn%len(nodes)]
	}
	flow := c.Link.Open(c.keeper)
	defer flow.Close()
	c.mu.Lock()
	c.flow, c.withdraw, g = flow, cancel, c.goal
	c.mu.Unlock()
	t := &transfer{courier: c, flow: flow}
	if !g.idle() {
		err = t.run(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flow = nil; ctx.Err() != nil {
		return g, context.Canceled
	}
	if t.moving {
		g = c.goal
	}
	return g, err
}

// spread tells the ledger of a site before anything is sent there.
func (c *courier) spread(ctx context.Context) error {
	if c.to.site == c.Self.Site() || slices.Contains(c.Site.Record(c.record.Name).Standbys, c.to.site) {
		return nil
	}
	return c.Site.Apply(ctx, ledger.Spread{Name: c.record.Name, Site: c.to.site})
}

// finish ends a move that will not arrive. If the ledger is busy, the move is tried again and ends later.
func (c *courier) finish(g goal, outcome ledger.Outcome, reason error) {
	c.log.Warn("a move has ended without arriving", "move", g.move, "reason", reason)
	_ = c.Site.Apply(c.ctx, ledger.EndMove{Name: c.record.Name, ID: g.move, Outcome: outcome, Reason: reason.Error(), Report: c.report()})
}
