// Package uplink schedules each site's uplink, in both directions, across all the site's nodes.
//
// A flow tells the schedulers at both its ends what it needs, several times a second, and sends at
// the lower of the rates that they grant. A site's scheduler runs on the node that leads its ledger.
// It keeps nothing that the next demands will not tell a successor, and grants outlast an election.
//
// Flows are not given fair shares. The first in rank gets all that it can use, so each move
// sees the whole link and converges, and the second gets what is left, which hides round trips.
// A queue of short flows is served a few at a time, for the same reason. Users are the exception:
// they come before moves, and share equally when there is too little.
package uplink

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

const (
	activeRepeat  = 50 * time.Millisecond // between the demands of a flow that has a grant
	waitingRepeat = 500 * time.Millisecond
	grantLife     = 2 * time.Second
)

var messages = wire.NewUnion(map[byte]any{1: Demand{}, 2: Grant{}})

// Config says what a Link works with. Its functions are called from any goroutine.
type Config struct {
	Self cluster.Node

	// Send carries a datagram to another node's Receive, or loses it.
	Send func(to cluster.Node, payload []byte)

	// Site returns the node that schedules this site's uplink, if one is known, and the uplink's policy.
	Site func() (scheduler cluster.Node, _ Policy)
}

// A Link is a node's flows, and its site's scheduler while it leads. It is safe for concurrent use.
type Link struct {
	cfg   Config
	wake  chan struct{}
	users meters

	mu       sync.Mutex
	up, down schedule
	flows    map[uint64]*Flow
}

// New returns a link that schedules nothing until it is run.
func New(cfg Config) *Link {
	return &Link{cfg: cfg, wake: make(chan struct{}, 1), flows: map[uint64]*Flow{}, users: meters{wake: make(chan struct{}, 1), all: map[course]*meter{}}}
}

// Policy returns what the operator has said about this site's uplink.
func (l *Link) Policy() Policy {
	_, policy := l.cfg.Site()
	return policy
}

// Receive takes a datagram that another node's Link sent.
func (l *Link) Receive(from cluster.Node, payload []byte) {
	if msg, err := messages.Decode(payload); err == nil {
		l.receive(from, msg)
	}
}

func (l *Link) send(to cluster.Node, msg any) {
	if to == l.cfg.Self {
		l.receive(to, msg)
	} else if to != "" {
		l.cfg.Send(to, messages.Append(nil, msg))
	}
}

func (l *Link) receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Grant:
		l.mu.Lock()
		f := l.flows[msg.Flow.Number]
		l.mu.Unlock()
		if f != nil {
			f.granted(from, msg)
		}
	case Demand:
		if !msg.sane() {
			return
		}
		scheduler, _ := l.cfg.Site()
		if scheduler != l.cfg.Self {
			if from == msg.Flow.Node { // so that it is passed on only once
				l.send(scheduler, msg)
			}
			return
		}
		l.mu.Lock()
		if msg.Down {
			l.down.take(clock.Now(), msg)
		} else {
			l.up.take(clock.Now(), msg)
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
		scheduler, policy := l.cfg.Site()
		l.mu.Lock()
		if scheduler != l.cfg.Self {
			l.up.flows, l.down.flows = nil, nil
		}
		grants := append(l.up.plan(clock.Now(), policy), l.down.plan(clock.Now(), policy)...)
		if again = nil; len(l.up.flows)+len(l.down.flows) > 0 {
			again = time.After(adjustEvery)
		}
		l.mu.Unlock()
		for _, g := range grants {
			l.send(g.Flow.Node, g)
		}
	}
}

// Open starts a flow to a node. It asks for nothing until it is told a need, and must be closed.
// Inside the site, it is always granted.
func (l *Link) Open(to cluster.Node) *Flow {
	f := &Flow{link: l, id: FlowID{l.cfg.Self, rand.Uint64()}, local: to.Site() == l.cfg.Self.Site(), to: to, changed: make(chan struct{})}
	f.news, f.closed = make(chan struct{}, 1), make(chan struct{})
	if !f.local {
		l.mu.Lock()
		l.flows[f.id.Number] = f
		l.mu.Unlock()
		f.running.Go(f.run)
	}
	return f
}
