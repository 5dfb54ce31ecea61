package ledger

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A node can write anything to its own site's ledger. So a revocation or a pause keeps its operator's warrant,
// and a site checks that before it proposes what it has heard from another.

// A SignedOrder shows that an operator has ordered a revocation. It is never changed.
type SignedOrder struct {
	Warrant *cluster.Warrant

	// Endorsement shows whose a token is, for a warrant that names only the user.
	Endorsement cluster.Endorsement `cbor:",omitempty"`
}

// For returns the grounds for revoking by name one of the tokens that g covers. They are nil if g is.
func (g *SignedOrder) For(token cluster.Endorsement) *SignedOrder {
	if g == nil {
		return nil
	}
	return &SignedOrder{g.Warrant, token}
}

// Believes reports whether a revocation may be an operator's. A handover needs no warrant.
func (s *State) Believes(r Revocation, roster *cluster.Roster, now time.Time) bool {
	if r.Handover.Name != "" && r == (Revocation{Before: r.Before, Handover: r.Handover}) {
		return true
	}
	var g SignedOrder
	if r.Grounds != nil {
		g = *r.Grounds
	}
	return roster.Warranted(g.Warrant, now, func(terms cluster.Terms) bool {
		user := terms.User
		switch {
		case user == "":
			return false
		case terms.Token != "":
			id, err := pki.ParseTokenID(terms.Token)
			return err == nil && r == Revocation{Token: id, Grounds: r.Grounds}
		case r.User != "" && r.User != user, r.Sweep.ID != 0 && r.Sweep.User != user, r.Successor != 0 && !terms.Left:
			return false
		case r.Token == pki.TokenID{} || roster.MayBeTheirs(g.Endorsement, user, r.Token):
			return true
		}
		_, theirs := s.Suspects(Sweep{User: user})[r.Token]
		return theirs
	})
}

// Warranted reports whether an operator may have given the order for a site. None can be given a later date, and so be used again.
func (p Pause) Warranted(site cluster.Site, roster *cluster.Roster, now time.Time) bool {
	return roster.Warranted(p.Warrant, now, func(terms cluster.Terms) bool {
		return terms.User == "" && terms.Setting == "" && terms.Paused == p.On && (terms.Site == "" || terms.Site == site) && p.Issued.UnixMicro() <= terms.Until
	})
}
