package site

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// looksInALull is how many times in Config.Lull the leader looks at a site that is not rebalancing.
	looksInALull = 5

	// restingLulls pass between the rebalancings that it begins while the nodes stay the same, so that moves which cannot arrive are seldom tried.
	restingLulls = 12
)

// A balancer keeps the site's nodes about equally full. Every node keeps the alarm, and the leader acts.
type balancer struct {
	agent     *Agent
	alarm     *loop.Alarm
	stirred   clock.Time // when a desktop was last on its way between sites, or a node came or went
	open      int        // nodes that could be given a desktop then
	rested    clock.Time
	proposing bool
}

func newBalancer(a *Agent) *balancer {
	b := &balancer{agent: a}
	b.alarm = loop.NewAlarm(a.cfg.Loop, b.look)
	return b
}

// note follows a record. A move ahead of its user is no sign of a rush.
func (b *balancer) note(d *ledger.Desktop) {
	m := d.Pending()
	if d.Attempt.Inbound() && d.Presence != ledger.Resident {
		m = d.Attempt.History.Pending()
	}
	if m != nil && m.From != m.To && m.Kind != ledger.Ahead {
		b.stirred = b.agent.now()
	}
}

func (b *balancer) follow() {
	a, open := b.agent, 0
	for node, n := range a.ledger.Nodes {
		if n.Health == ledger.Up && !a.ledger.Draining(node) {
			open++
		}
	}
	if open != b.open {
		b.open, b.stirred, b.rested = open, a.now(), 0
	}
	if a.ledger.Rebalancing.On() {
		b.alarm.In(orderRepeat)
	} else if a.lull() > 0 {
		b.alarm.In(a.lull() / looksInALull)
	}
}

func (b *balancer) look() {
	defer b.follow()
	a, state := b.agent, b.agent.ledger.State
	_, leading := a.member.Leading()
	lull := a.lull() > 0 && a.now().Sub(b.stirred) >= a.lull()
	switch {
	case b.proposing || !leading || !a.Current() || state.Version < ledger.Version6 || !lull && !state.Rebalancing.Ordered:
	case state.RebalanceDue():
		b.propose(ledger.Rebalance{MoveID: fmt.Sprintf("rebalance-%012x", a.cfg.Rand.Uint64()>>16)})
	case !state.Rebalancing.On() && a.now() >= b.rested && state.Lopsided():
		b.rested = a.now().Add(restingLulls * a.lull())
		b.propose(ledger.StartRebalance{})
	}
}

func (b *balancer) propose(c ledger.Command) {
	b.proposing = true
	b.agent.Propose(c, func(error) { b.proposing = false })
}
