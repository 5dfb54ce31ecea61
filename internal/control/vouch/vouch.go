// Package vouch lets a node learn that it has not been replaced, without trusting its own clock.
//
// A lease is measured on that clock, which may have stood still. But a successor runs only a whole lease after its site's ledger has
// revoked the desktop (L2). So while another node holds a lease, none runs for any desktop that is not revoked in that node's ledger.
// Asking it takes one round trip of the LAN, where a read barrier would wait for the leader's next heartbeat.
package vouch

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// answerWithin is how long before a read barrier is taken too, and other nodes are asked the next time.
	answerWithin = 10 * time.Millisecond

	catchUpPoll = time.Millisecond
	askedAtOnce = 2
)

// Ask is for a node of the same site, which answers only while it holds a lease.
type Ask struct{ Nonce uint64 }

// Answer says how far that node's ledger has got.
type Answer struct{ Nonce, Index uint64 }

// A Voucher asks and answers for one node, on its loop.
type Voucher struct {
	node    *port.Node
	barrier func(done func(passed bool))
	turn    int

	round *round // under way, and too old for those that come now
	next  []func(bool)
}

type round struct {
	nonce   uint64
	waiters []func(bool)
}

// New takes a function that waits for a read barrier which begins after the call, or for the end of the node's lease.
func New(node *port.Node, barrier func(done func(passed bool))) *Voucher {
	return &Voucher{node: node, barrier: barrier}
}

// Confirm calls done with true once this node's ledger has revoked every desktop whose successor may have run by now.
// It calls it with false if the node has lost its lease.
func (v *Voucher) Confirm(done func(bool)) {
	if v.next = append(v.next, done); v.round == nil {
		v.begin()
	}
}

func (v *Voucher) begin() {
	r := &round{v.node.Rand.Uint64(), v.next}
	v.round, v.next = r, nil
	others := slices.DeleteFunc(slices.Clone(v.node.Roster.Nodes(v.node.Site())), func(n cluster.Node) bool { return n == v.node.Self.Node })
	for i := range min(askedAtOnce, len(others)) {
		v.node.Send(others[(v.turn+i)%len(others)], Ask{r.nonce})
	}
	v.node.Loop.After(answerWithin, func() {
		if v.round == r {
			v.turn += askedAtOnce
			v.barrier(func(passed bool) { v.end(r, passed) })
		}
	})
}

// Receive takes an Ask or an Answer from a node of the site.
func (v *Voucher) Receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Ask:
		if v.node.Current() {
			v.node.Send(from, Answer{msg.Nonce, v.node.State().Index})
		}
	case Answer:
		if v.round != nil && v.round.nonce == msg.Nonce {
			v.catchUp(v.round, msg.Index)
		}
	}
}

func (v *Voucher) catchUp(r *round, index uint64) {
	if v.node.State().Index >= index {
		v.end(r, true)
	} else if v.round == r {
		v.node.Loop.After(catchUpPoll, func() { v.catchUp(r, index) })
	}
}

func (v *Voucher) end(r *round, confirmed bool) {
	if v.round != r {
		return
	}
	if v.round = nil; len(v.next) > 0 {
		v.begin()
	}
	for _, done := range r.waiters {
		done(confirmed)
	}
}
