// Package port is what each part of a node's control plane is given in place of the agent: the site's ledger, and a way to reach other nodes.
// All of it is used on the node's loop.
package port

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A message to another site is repeated every Repeat at first, and every RepeatAtMost once the site has long been silent.
const (
	Repeat       = 100 * time.Millisecond
	RepeatAtMost = 2 * time.Second
)

// BackOff returns the time until the next repeat of a message that has been unanswered for so long.
func BackOff(waited time.Duration) time.Duration { return min(max(waited/8, Repeat), RepeatAtMost) }

// A Membership is a node's part in its site.
type Membership interface {
	// State returns the node's copy of the ledger, which may lag.
	State() *ledger.State

	// Joined returns the index at which this daemon joined. It is zero before that, and once the daemon has halted.
	Joined() uint64

	// Current reports whether the node has joined and holds a lease, so that its State is at most a lease old.
	Current() bool

	// Leading reports whether the node leads the ledger, as far as it knows.
	Leading() bool

	// Propose applies a command to the ledger once, however long that takes, and calls done unless it is nil.
	Propose(c ledger.Command, done func(error))

	// Send carries a message to any node, this one included, or loses it.
	Send(to cluster.Node, msg any)
}

// A Node is the one that the code runs on.
type Node struct {
	Membership
	Self   cluster.Member
	Roster *cluster.Roster
	Loop   loop.Loop
	Rand   *rand.Rand
	Log    *slog.Logger

	proposed map[ledger.Command]bool // by ProposeOnce, and not yet applied
}

// Now reads the loop's clock.
func (n *Node) Now() clock.Time { return n.Loop.Now() }

// Site returns the node's own.
func (n *Node) Site() cluster.Site { return n.Self.Node.Site() }

// SendSite sends a message to one node of a site, and to the next for each turn.
func (n *Node) SendSite(site cluster.Site, turn int, msg any) {
	if nodes := n.Roster.Nodes(site); len(nodes) > 0 {
		n.Send(nodes[turn%len(nodes)], msg)
	}
}

// ProposeOnce is Propose for a command that a repeated message asks for. It does nothing while an equal command
// is on its way, so a slow ledger, whose answers are late, is not given more to do by the repeats.
func ProposeOnce[C interface {
	ledger.Command
	comparable
}](n *Node, c C, done func(error)) {
	if n.proposed[c] {
		return
	}
	if n.proposed == nil {
		n.proposed = map[ledger.Command]bool{}
	}
	n.proposed[c] = true
	n.Propose(c, func(err error) {
		if delete(n.proposed, c); done != nil {
			done(err)
		}
	})
}

// Alone reports whether the ledger has no other node that has joined and is not lost.
func (n *Node) Alone() bool {
	for node, other := range n.State().Nodes {
		if node != n.Self.Node && other.Health != ledger.Lost && other.Health != ledger.Absent {
			return false
		}
	}
	return true
}
