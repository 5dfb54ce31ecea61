package access

import (
	"errors"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// The messages by which a desktop gets its user's tokens from a site that was silent when it was assigned. Any node answers for its site.
type (
	// AskTokens asks for the live tokens of User, who has the desktop in Epoch.
	AskTokens struct {
		Name, User string
		Epoch      cluster.Epoch
		Undeleted  bool   `cbor:",omitempty"` // always set, or a node of protocol version 4 adds tokens that open no desktop, and may be a leaver's
		Generation uint64 `cbor:",omitempty"`
	}

	// TokenList answers it.
	TokenList struct {
		AskTokens
		Tokens []ledger.Token
		Unkept bool `cbor:",omitempty"` // as in ledger.Inherit; always set, so that no guess outlasts an upgrade
	}
)

// maxStrangers bounds the tokens that are waiting for a verdict, or have had it.
const maxStrangers = 4096

// A visit is a token that is shown to a desktop, by one channel, session or call.
type visit struct {
	asker   uint64
	desktop string
	token   pki.TokenID
}

// A finding is an unbroken run of checks in which a desktop did not list a token. Tokens in use are checked twice a second.
type finding struct{ since, latest clock.Time }

// CheckToken is the ledger's, but calls a token a stranger's only once the ledger is newer than the asker's first such finding.
// Another node may have let it in, on an entry that this one has yet to get.
func (g *Guard) CheckToken(name string, id pki.TokenID, asker uint64) error {
	key, strangers := visit{asker, name, id}, g.strangers
	err := g.node.State().CheckToken(g.node.Self.Node, name, id, g.port.Date())
	if err == nil && name != "" && (g.node.Now() < g.suspended[id] || g.port.ShutsOut(g.node.State().Desktop(name), id)) {
		return ledger.ErrUndecided
	}
	if !errors.Is(err, ledger.ErrStranger) {
		delete(strangers, key)
		return err
	}
	f, known := strangers[key]
	if !known && len(strangers) >= maxStrangers {
		clear(strangers)
	}
	if !known || g.node.Now().Sub(f.latest) > consensus.Lease { // the token may have been given back since
		f.since = g.node.Now()
	}
	f.latest = g.node.Now()
	if strangers[key] = f; g.freshness() < f.since {
		return ledger.ErrUndecided
	}
	return err
}

func (g *Guard) askForTokens(name string) (letters []outbox.Letter) {
	d := g.node.State().Desktop(name)
	for _, site := range g.node.State().ToAsk(d) {
		q := AskTokens{name, d.User, d.Epoch, true, d.Generation}
		letters = append(letters, outbox.Letter{To: site, About: q, Message: q})
	}
	return letters
}

func (g *Guard) askedForTokens(from cluster.Node, q AskTokens) {
	if state := g.node.State(); g.node.Current() && !state.MayHaveForgotten() {
		g.node.Send(from, TokenList{q, state.TokensOf(q.User, g.node.Loop.Wall()), true})
	}
}

func (g *Guard) tokensCame(from cluster.Node, msg TokenList) {
	if g.inheriting[msg.Name] || len(msg.Tokens) > ledger.MaxTokens || !slices.Contains(g.node.State().ToAsk(g.node.State().Desktop(msg.Name)), from.Site()) {
		return
	}
	g.inheriting[msg.Name] = true
	genuine := slices.DeleteFunc(slices.Clone(msg.Tokens), func(t ledger.Token) bool { return !g.node.Roster.Genuine(t.Endorsement, msg.User, t.ID) })
	c := ledger.Inherit{Name: msg.Name, User: msg.User, Epoch: msg.Epoch, From: from.Site(), Tokens: genuine, Unkept: msg.Unkept}
	g.node.Propose(c, func(error) { delete(g.inheriting, msg.Name) })
}
