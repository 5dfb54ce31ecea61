package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A sign-in is a token that its own user has had listed, on the word of the cluster's provider. It travels and is revoked
// like any other. But it must be confirmed at each desktop, so no record of a user keeps it, and no other desktop inherits it.

// SignedIn reports whether the token is a sign-in.
func (t Token) SignedIn() bool { return !t.Confirmed.IsZero() }

// SignIn lists a sign-in at one of its user's desktops, or confirms it there.
type SignIn struct {
	Name, User       string
	ID               pki.TokenID
	Began, Confirmed time.Time // by the provider's clock
}

func (SignIn) needs() int { return Version6 }

func (c SignIn) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if !strings.EqualFold(d.User, c.User) {
			return fmt.Errorf("desktop %s %w", c.Name, ErrOtherUser)
		}
		token := Token{ID: c.ID, Issued: c.Began, IssuedBy: "sign-in", Confirmed: c.Confirmed}
		if token.Issued.After(t.now) {
			token.Issued = t.now
		}
		if d.Standing(c.ID) == Banned || t.Revoked.ends(d.User, token) {
			return pki.ErrRevoked
		}
		if !d.list(token, t.now) {
			return fmt.Errorf("desktop %s %w", c.Name, ErrTooManyTokens)
		}
		if listed := &d.Tokens[d.index(c.ID)]; listed.SignedIn() && c.Confirmed.After(listed.Confirmed) {
			listed.Confirmed = c.Confirmed
		}
		return nil
	})
}

// Confirmed returns when a sign-in was last confirmed for a desktop that is here, or arriving. It is zero for any other token.
func (d *Desktop) Confirmed(id pki.TokenID) time.Time {
	access := &d.Access
	if a := d.Attempt; a.Inbound() && d.Presence != Resident {
		access = &a.History.Access
	} else if d.Presence != Resident {
		return time.Time{}
	}
	if i := access.index(id); i >= 0 {
		return access.Tokens[i].Confirmed
	}
	return time.Time{}
}

func (a *Access) index(id pki.TokenID) int {
	return slices.IndexFunc(a.Tokens, func(t Token) bool { return t.ID == id })
}

// stalestSignIn returns the place of the one that was confirmed longest ago, or -1.
func (a *Access) stalestSignIn() int {
	stalest := -1
	for i, t := range a.Tokens {
		if t.SignedIn() && (stalest < 0 || t.Confirmed.Before(a.Tokens[stalest].Confirmed)) {
			stalest = i
		}
	}
	return stalest
}
