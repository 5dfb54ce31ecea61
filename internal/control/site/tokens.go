package site

import (
	"errors"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// The messages by which a desktop gets its user's tokens from a site that was silent when it was assigned. Any node answers for its site.
type (
	// AskTokens asks for the live tokens of User, who has the desktop in Epoch.
	AskTokens struct {
		Name, User string
		Epoch      cluster.Epoch
	}

	// TokenList answers it.
	TokenList struct {
		AskTokens
		Tokens []ledger.Token
	}
)

// maxStrangers bounds the tokens that are waiting for a verdict, or have had it.
const maxStrangers = 4096

// A finding is an unbroken run of checks in which a desktop did not list a token. Tokens in use are checked twice a second.
type finding struct{ since, latest clock.Time }

// CheckToken is the ledger's, but calls a token a stranger's only once the ledger is newer than the first such finding.
// Another node may have let it in, on an entry that this one has yet to get.
func (a *Agent) CheckToken(name string, id pki.TokenID) error {
	key, strangers := Locate{Name: name, Token: id}, a.tokenAges.strangers
	err := a.ledger.CheckToken(a.cfg.Self.Node, name, id, a.cfg.Loop.Wall())
	if !errors.Is(err, ledger.ErrStranger) {
		delete(strangers, key)
		return err
	}
	f, known := strangers[key]
	if !known && len(strangers) >= maxStrangers {
		clear(strangers)
	}
	if !known || a.now().Sub(f.latest) > consensus.Lease { // the token may have been given back since
		f.since = a.now()
	}
	f.latest = a.now()
	if strangers[key] = f; a.freshness() < f.since {
		return ledger.ErrUndecided
	}
	return err
}

func (a *Agent) askedForTokens(from cluster.Node, q AskTokens) {
	if a.Current() {
		a.Send(from, TokenList{q, a.ledger.TokensOf(q.User, a.cfg.Loop.Wall())})
	}
}

func (a *Agent) tokensCame(from cluster.Node, msg TokenList) {
	if e := a.tasks[msg.Name]; e != nil && len(msg.Tokens) <= ledger.MaxTokens && slices.Contains(a.ledger.ToAsk(e.record), from.Site()) {
		e.propose(ledger.Inherit{Name: msg.Name, User: msg.User, Epoch: msg.Epoch, From: from.Site(), Tokens: msg.Tokens})
	}
}
