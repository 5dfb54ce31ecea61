// Package vouch lets a node learn that it has not been replaced, without trusting its own clock.
//
// A lease is measured on that clock, which may have stood still. But a successor runs only a whole lease after its site's ledger has
// revoked the desktop (L2). So while another node holds a lease, none runs for any desktop that is not revoked in that node's ledger.
// That node's clock may have stood still too, but a revocation took a majority of the voters. So one of any majority has a true lease, or knows.
// Asking them takes one round trip of the LAN, where a read barrier would wait for the leader's next heartbeat.
package vouch

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// answerWithin is how long before a read barrier is taken too.
	answerWithin = 10 * time.Millisecond

	catchUpPoll = time.Millisecond
)

// Ask is for a voter of the same site, which answers only while it holds a lease.
type Ask struct{ Nonce uint64 }

// Answer says how far that node's ledger has got.
type Answer struct{ Nonce, Index uint64 }

// A Voucher asks and answers for one node, on its loop.
type Voucher struct {
	node    *port.Node
	barrier func(done func(passed bool))
	votes   func(cluster.Node) bool

	round *round // under way, and too old for those that come now
	next  []func(bool)
}

type round struct {
	nonce   uint64
	waiters []func(bool)
	silent  []cluster.Node // the other voters, until they answer
	spared  int            // how many of those a majority can do without
	index   uint64         // the highest in their answers
}

// New takes a function that waits for a read barrier which begins after the call, or for the end of the node's lease.
func New(node *port.Node, votes func(cluster.Node) bool, barrier func(done func(passed bool))) *Voucher {
	return &Voucher{node: node, votes: votes, barrier: barrier}
}

// Confirm calls done with true once this node's ledger has revoked every desktop whose successor may have run by now.
// It calls it with false if the node has lost its lease.
func (v *Voucher) Confirm(done func(bool)) {
	if v.next = append(v.next, done); v.round == nil {
		v.begin()
	}
}

func (v *Voucher) begin() {
	voters := slices.DeleteFunc(slices.Clone(v.node.Roster.Nodes(v.node.Site())), func(n cluster.Node) bool { return !v.votes(n) })
	r := &round{nonce: v.node.Rand.Uint64(), waiters: v.next, spared: (len(voters) - 1) / 2}
	r.silent = slices.DeleteFunc(voters, func(n cluster.Node) bool { return n == v.node.Self.Node })
	v.round, v.next = r, nil
	for _, voter := range r.silent {
		v.node.Send(voter, Ask{r.nonce})
	}
	v.node.Loop.After(answerWithin, func() {
		if v.round == r {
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
		if r := v.round; r != nil && r.nonce == msg.Nonce && len(r.silent) > r.spared {
			r.silent, r.index = slices.DeleteFunc(r.silent, func(n cluster.Node) bool { return n == from }), max(r.index, msg.Index)
			if len(r.silent) == r.spared {
				v.catchUp(r, r.index)
			}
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
