package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Files that were copied are no proof of a restore, since a new owner or a new volume leaves the same sign.
// So a site that has no other to ask ends no token by itself. It suspends them, here alone, and an operator says which it was (N7).

// A Suspicion is a sign of a restore at a site that no other could answer for. Its slices are replaced, never changed.
type Suspicion struct {
	Since    time.Time
	Tokens   []pki.TokenID `cbor:",omitempty"` // that were live when the site restarted; sorted
	Desktops []string      `cbor:",omitempty"` // whose files showed it

	// Everywhere means that the site has others, and all of them have been restored too.
	Everywhere bool `cbor:",omitempty"`
}

// ErrSuspected refuses what would take a suspended token to another site.
var ErrSuspected = errors.New("may have been restored, and waits for 'driftdesk site confirm'")

// Suspected reports whether a sign of a restore waits for an operator's word.
func (s *State) Suspected() bool { return !s.Suspicion.Since.IsZero() }

// Covers reports whether the token is one of those that are suspended.
func (s *Suspicion) Covers(id pki.TokenID) bool {
	_, found := slices.BinarySearchFunc(s.Tokens, id, compareTokens)
	return found
}

// ErrIfSuspended says why a desktop may not go to another site, if any of its tokens is suspended.
func (s *State) ErrIfSuspended(d *Desktop) error {
	if slices.ContainsFunc(d.Tokens, func(token Token) bool { return !token.Revoked && s.Suspicion.Covers(token.ID) }) {
		return fmt.Errorf("site %s %w", s.Site, ErrSuspected)
	}
	return nil
}

// suspendUnwitnessed follows a sign that the last restart was a restore, once no site is left to answer.
func (t *txn) suspendUnwitnessed() {
	if len(t.Directory.Sites) <= 1 {
		t.suspend()
	}
}

func (t *txn) suspend() {
	if len(t.Revoked.Unwitnessed) > 0 {
		t.note(Event{Action: "site.suspected", Subject: string(t.Site), Detail: "its users' tokens are suspended, since it may have been restored and no other site knows which had been revoked"})
	}
	all := slices.SortedFunc(slices.Values(slices.Concat(t.Suspicion.Tokens, t.Revoked.Unwitnessed)), compareTokens)
	t.Suspicion.Since, t.Suspicion.Tokens, t.Revoked.Unwitnessed = t.now, slices.Compact(all), nil
}

// noteCopied follows distrust, with the desktop that gave the sign.
func (t *txn) noteCopied(name string) {
	if t.Suspected() && !slices.Contains(t.Suspicion.Desktops, name) {
		t.Suspicion.Desktops = append(slices.Clip(t.Suspicion.Desktops), name)
	}
}

// Confirm is an operator's word on whether the site was restored.
type Confirm struct{ Restored bool }

func (Confirm) needs() int { return Version6 }

func (c Confirm) apply(t *txn) error {
	was := t.Suspicion
	switch {
	case !c.Restored:
		t.editAll(func(d *Desktop) bool { return slices.Contains(was.Desktops, d.Name) }, func(d *Desktop) { d.Doubted = time.Time{} })
	case len(t.Directory.Sites) <= 1 || was.Everywhere:
		t.revokeAll(was.Tokens)
	default: // the sites that it has found since know of revocations, and their desktops were not restored
		t.editAll(func(d *Desktop) bool { return t.ErrIfSuspended(d) != nil }, func(d *Desktop) {
			d.Tokens = slices.DeleteFunc(d.Tokens, func(token Token) bool { return was.Covers(token.ID) })
		})
	}
	t.Suspicion = Suspicion{}
	return nil
}

func (t *txn) revokeAll(tokens []pki.TokenID) {
	var all Revoke
	for _, id := range tokens {
		all.Revocations = append(all.Revocations, Revocation{Token: id})
	}
	_ = all.apply(t) // never refused
}
