package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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
