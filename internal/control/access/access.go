// Package access decides whose tokens a node still honours, and carries tokens, revocations and sweeps between sites.
// The ledger lists them. This package adds what a ledger cannot hold: how old they are by the node's own clock.
package access

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A Port is what a Guard needs besides its node.
type Port interface {
	// Lease returns the end of the node's latest lease, or zero if it has had none.
	Lease() clock.Time
}

// A Guard is a node's part in access. Its methods are called on the loop.
type Guard struct {
	node   *port.Node
	port   Port
	outbox *outbox.Outbox

	tokenAges  tokenAges
	strangers  map[visit]finding
	inheriting map[string]bool // desktops for which another site's tokens are on their way into the ledger

	repeated map[cluster.Site]clock.Time // until when each site is not owed all revocations once more
}

// New returns a guard that knows no ages yet.
func New(node *port.Node, p Port, out *outbox.Outbox) *Guard {
	return &Guard{node: node, port: p, outbox: out, tokenAges: newAges(), strangers: map[visit]finding{}, inheriting: map[string]bool{}, repeated: map[cluster.Site]clock.Time{}}
}

// Start is called once, when the daemon has joined its site.
func (g *Guard) Start() { g.recallAges() }

// FollowDesktop is called with each record that has changed.
func (g *Guard) FollowDesktop(d *ledger.Desktop) {
	g.followAges(d)
	g.outbox.Post("tokens of "+d.Name, func() []outbox.Letter { return g.askForTokens(d.Name) })
}

// Follow is called after each change to the ledger, once FollowDesktop has been for each record that changed.
func (g *Guard) Follow() {
	g.noteAges()
	if len(g.node.State().Revoked.Owed) > 0 {
		g.outbox.PostSoon("revocations", g.revocationLetters)
	}
}

// Receive takes this package's messages, and ignores any other.
func (g *Guard) Receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Revoked:
		g.revoked(from, msg)
	case RevokedHeard:
		g.revokedHeard(from, msg)
	case AskTokens:
		g.askedForTokens(from, msg)
	case TokenList:
		g.tokensCame(from, msg)
	case AskAges:
		g.askedForAges(from, msg)
	case Ages:
		g.agesCame(msg)
	}
}
