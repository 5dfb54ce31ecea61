package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Presumption is the guess that a desktop at a silent site still keeps a user's name. That may have been deleted behind the cut,
// so that the name means a newcomer. No clock can say which order came first, so the guess is undone unless a site confirms it.
// It is replaced, never changed.
type Presumption struct {
	Sites     []cluster.Site // at which the name was thought to be kept, and which have yet to deny that
	Successor uint64         // the generation that a newcomer would have had
	Issued    []pki.TokenID  `cbor:",omitempty"` // for the desktop since, and so its user's in either case
}

// Keeps reports whether a desktop that is here, or has just left, keeps a name for its user of that generation by more than a Presumption that may yet be denied.
func (s *State) Keeps(user string, generation uint64) bool {
	theirs := func(g uint64) bool { return g/PerPerson <= generation/PerPerson }
	left := slices.ContainsFunc(s.Leavers, func(l Leaver) bool {
		d := s.Desktop(l.Name)
		return l.User == user && s.keptElsewhere(d, user) && theirs(d.HandedOver.Handover.Generation)
	})
	return left || len(s.matching(func(d *Desktop) bool {
		return d.InUse() && d.User == user && !d.Lapsed && s.stands(d.Presumed) && theirs(d.Generation)
	})) > 0
}

// stands reports whether there is no guess, or one that a lost site would have had to deny.
func (s *State) stands(p *Presumption) bool {
	return p == nil || slices.ContainsFunc(p.Sites, func(site cluster.Site) bool { return s.LostSites[site] })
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
