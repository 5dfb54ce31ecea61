// Package access decides whose tokens a node still honours, and carries tokens, users' records, revocations and sweeps between sites.
// The ledger lists them. This package adds what a ledger cannot hold: how old they are by the node's own clock.
package access

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Port is what a Guard needs besides its node.
type Port interface {
	// Lease returns the end of the node's latest lease, or zero if it has had none.
	Lease() clock.Time

	// Date returns what tokens expire by.
	Date() time.Time

	// ShutsOut reports whether a token that the desktop lists may have been revoked at sites that this one no longer hears.
	ShutsOut(*ledger.Desktop, pki.TokenID) bool
}

// Config says what else a Guard works with.
type Config struct {
	Outbox *outbox.Outbox

	// AgesPath is a file on FS, which is in memory and outlives the daemon.
	FS       vfs.FS
	AgesPath string
}

// A Guard is a node's part in access. Its methods are called on the loop.
type Guard struct {
	node *port.Node
	port Port
	cfg  Config

	timer      timer
	tokenAges  tokenAges
	suspended  map[pki.TokenID]clock.Time // until when
	strangers  map[visit]finding
	inheriting map[string]bool // desktops for which another site's tokens are on their way into the ledger

	repeated map[cluster.Site]clock.Time // until when each site is not taken to begin another name sync
}

// New returns a guard that knows the ages that the last daemon of this incarnation did.
func New(node *port.Node, p Port, cfg Config) *Guard {
	g := &Guard{node: node, port: p, cfg: cfg, tokenAges: newAges(), suspended: map[pki.TokenID]clock.Time{}, strangers: map[visit]finding{}, inheriting: map[string]bool{}, repeated: map[cluster.Site]clock.Time{}}
	g.loadAges()
	return g
}

// Start is called once, when the daemon has joined its site.
func (g *Guard) Start() { g.recallAges() }

// FollowDesktop is called with each record that has changed.
func (g *Guard) FollowDesktop(d *ledger.Desktop) {
	g.followAges(d)
	g.cfg.Outbox.Post("tokens of "+d.Name, func() []outbox.Letter { return g.askForTokens(d.Name) })
}

// Follow is called after each change to the ledger, once FollowDesktop has been for each record that changed.
func (g *Guard) Follow() {
	g.noteAges()
	g.timer.follow(g.node)
	if len(g.node.State().Revoked.Owed) > 0 {
		g.cfg.Outbox.PostSoon("revocations", g.revocationLetters)
	}
	if len(g.node.State().OwedUsers) > 0 {
		g.cfg.Outbox.PostSoon("users", g.userLetters)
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
	case UserNews:
		g.usersCame(from, msg)
	case UsersHeard:
		g.usersHeard(from, msg)
	case AskAges:
		g.askedForAges(from, msg)
	case Ages:
		g.agesCame(msg)
	}
}
