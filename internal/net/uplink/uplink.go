// Package uplink carries out the schedule of each site's uplink, in both directions, across all the site's nodes.
//
// A flow tells the schedulers at both its ends what it needs, and sends at the lower of the rates that they grant.
// A site's scheduler runs on the node that leads its ledger. It keeps nothing that the next demands will not
// tell a successor, and grants outlast an election. Package policy makes the decisions.
package uplink

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// planGap lets a crowd of demands share one plan.
const planGap = 2 * time.Millisecond

// planRests is how many times its own length the scheduler rests after a plan, if that is longer than planGap.
const planRests = 4

// mostUnanswered is how many demands a second a node sends for flows that have not heard from both their schedulers.
const mostUnanswered = 400

// Config says what a Link works with. Its functions are called from any goroutine.
type Config struct {
	Self cluster.Node

	// Send carries a datagram to another node's Receive, or loses it.
	Send func(to cluster.Node, payload []byte)

	// Afar returns the node of a third site that passes on what is sent to a node, if there is one. It may be nil.
	Afar func(to cluster.Node) cluster.Node

	// Site returns the node that schedules this site's uplink, if one is known, and what the operator has said about the uplink.
	Site func() (scheduler cluster.Node, _ policy.Uplink)
}

// A Link is a node's flows, and its site's scheduler while it leads. It is safe for concurrent use.
type Link struct {
	cfg   Config
	wake  chan struct{}
	users meters

	unanswered *rate.Limiter // of demands
	slowPort   atomic.Bool

	mu       sync.Mutex
	up, down policy.Schedule
	flows    map[uint64]*Flow
	passers  passers
}

// New returns a link that schedules nothing until it is run.
func New(cfg Config) *Link {
	return &Link{
		unanswered: rate.NewLimiter(mostUnanswered, mostUnanswered/4),
		cfg:        cfg, wake: make(chan struct{}, 1), flows: map[uint64]*Flow{}, passers: passers{}, users: meters{wake: make(chan struct{}, 1), all: map[route]*meter{}},
	}
}

// Settings returns what the operator has said about this site's uplink.
func (l *Link) Settings() policy.Uplink {
	_, settings := l.cfg.Site()
	return settings
}

// SetSlowPort says whether this node's own port is slow. While it is, one flow sends at a time, at what the port has to spare.
func (l *Link) SetSlowPort(slow bool) { l.slowPort.Store(slow) }

// SlowPort returns what SetSlowPort was last told.
func (l *Link) SlowPort() bool { return l.slowPort.Load() }

// Receive takes a datagram that another node's Link sent.
func (l *Link) Receive(from cluster.Node, payload []byte) {
	if msg, err := decode(payload); err == nil {
		l.receive(from, msg)
	}
}

func (l *Link) send(to cluster.Node, msg any) {
	if to == l.cfg.Self {
		l.receive(to, msg)
	} else if to != "" {
		l.cfg.Send(to, encode(msg))
	}
}

func (l *Link) receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case policy.Grant:
		if msg.Flow.Node != l.cfg.Self {
			if from.Site() == l.cfg.Self.Site() {
				l.send(msg.Flow.Node, msg)
			}
			return
		}
		l.mu.Lock()
		f := l.flows[msg.Flow.Number]
		l.mu.Unlock()
		if f != nil {
			f.granted(from, msg)
		}
	case policy.Demand:
		scheduler, _ := l.cfg.Site()
		if scheduler != l.cfg.Self {
			if from == msg.Flow.Node { // so that it is passed on only once
				l.send(scheduler, msg)
			}
			return
		}
		l.mu.Lock()
		if l.passers.note(clock.Now(), from, msg); msg.Down {
			l.down.Take(clock.Now(), msg)
		} else {
			l.up.Take(clock.Now(), msg)
		}
		l.mu.Unlock()
		chans.Signal(l.wake)
	}
}

// Run answers demands until ctx ends.
func (l *Link) Run(ctx context.Context) error {
	var metering sync.WaitGroup
	defer metering.Wait()
	metering.Go(func() { l.meterUsers(ctx) })
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.wake:
		case <-again:
		}
		scheduler, settings := l.cfg.Site()
		l.mu.Lock()
		began := time.Now()
		if scheduler != l.cfg.Self {
			l.up, l.down = policy.Schedule{}, policy.Schedule{}
		}
		outwards, inwards := settings, settings.Inwards()
		outwards.Reverse, inwards.Reverse = l.down.InUse(), l.up.InUse()
		outwards.Back, inwards.Back = l.down.Pressure(), l.up.Pressure()
		outwards.Rushes, inwards.Rushes = l.down.Rushes(), l.up.Rushes()
		grants := append(l.up.Plan(clock.Now(), outwards), l.down.Plan(clock.Now(), inwards)...)
		if again = nil; !l.up.Idle() || !l.down.Idle() {
			again = time.After(policy.AdjustEvery)
		}
		rest := min(max(planGap, planRests*time.Since(began)), policy.AdjustEvery)
		through := make([]cluster.Node, len(grants))
		for i, g := range grants {
			through[i] = l.passers.of(g.Flow)
		}
		l.mu.Unlock()
		for i, g := range grants {
			l.send(g.Flow.Node, g)
			l.send(through[i], g)
		}
		time.Sleep(rest)
	}
}

// Load returns what leaves the site and what enters it. Only the node that schedules the uplink knows.
func (l *Link) Load() (out, in policy.Load, ok bool) {
	scheduler, settings := l.cfg.Site()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up.Load(clock.Now(), settings), l.down.Load(clock.Now(), settings.Inwards()), scheduler == l.cfg.Self
}
