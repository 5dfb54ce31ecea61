package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Presumption is the guess that a desktop at a silent site still keeps a user's name. That may have been deleted behind the cut,
// so that the name means a newcomer. No clock can say which order came first, so the guess is undone unless a site confirms it.
// Only nodes of protocol version 5 make or confirm one, and this file is what their entries replay through. It is replaced, never changed.
type Presumption struct {
	Sites     []cluster.Site // at which the name was thought to be kept, and which have yet to deny that
	Successor uint64         // the generation that a newcomer would have had
	Issued    []pki.TokenID  `cbor:",omitempty"` // for the desktop since, and so its user's in either case
}

// awaits returns the sites that have yet to answer. The presumption may be nil.
func (p *Presumption) awaits() []cluster.Site {
	if p == nil {
		return nil
	}
	return p.Sites
}

// noteIssued spares a new token, if the guess turns out wrong.
func (a *Access) noteIssued(id pki.TokenID) {
	if p := a.Presumed; p != nil {
		a.Presumed = &Presumption{p.Sites, p.Successor, keepLast(append(slices.Clip(p.Issued), id), MaxTokens)}
	}
}

// judgePresumption takes a site's answer. After the last denial the desktop is a newcomer's, with only the tokens that were issued for it.
func (t *txn) judgePresumption(d *Desktop, c Inherit) {
	p := d.Presumed
	if !slices.Contains(p.awaits(), c.From) {
		return
	}
	if d.Presumed = nil; !c.Unkept || d.Lapsed {
		return
	}
	if others := Except(p.Sites, c.From); len(others) > 0 {
		d.Presumed = &Presumption{others, p.Successor, p.Issued}
		return
	}
	d.Tokens = slices.DeleteFunc(d.Tokens, func(token Token) bool { return !slices.Contains(p.Issued, token.ID) })
	d.Undeleted = true // since other sites' desktops may still list the leaver's
	t.setTenancy(d, max(p.Successor, d.Generation), false)
	t.register(d.User, d.owned(d.Tokens...))
	t.note(Event{Action: "desktop.closed", Subject: d.Name, Detail: fmt.Sprintf(
		"to the earlier tokens of user %s, who is taken to be new, since their last desktop went while site %s was silent: see 'driftdesk token issue', or 'driftdesk desktop assign --same-user'", d.User, c.From)})
}
