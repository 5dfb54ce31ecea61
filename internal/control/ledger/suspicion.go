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

	// Restarted is when the site did, from Version7 on. A token from before that is in doubt too, though only a checkpoint lists it.
	Restarted time.Time `cbor:",omitzero"`

	// Announced means that 'node restore' has marked a node's folder, so that this is no mere sign. It may be set before Since.
	Announced bool `cbor:",omitempty"`
}

// A Denial is what an operator's word that the site was not restored has let go, in case they take that back. Its slices are replaced, never changed.
type Denial struct {
	Tokens     []pki.TokenID `cbor:",omitempty"` // as in a Suspicion
	Everywhere bool          `cbor:",omitempty"` // likewise
	Restarted  time.Time     `cbor:",omitzero"`  // likewise
	Opened     []string      `cbor:",omitempty"` // the desktops that listed those; sorted
}

// ErrAnnounced refuses the word that a site was not restored.
var ErrAnnounced = errors.New("was restored, as 'driftdesk node restore' has recorded, so only --restored ends its wait")

// ErrUnsuspected refuses the word that a site was restored, if its ledger may have forgotten an earlier word to the contrary.
var ErrUnsuspected = errors.New("has no suspended tokens to end: if you said --not-restored by mistake, end its users' tokens with 'driftdesk token revoke'")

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
	t.Suspicion.Since, t.Suspicion.Tokens, t.Revoked.Unwitnessed = t.now, unionOf(t.Suspicion.Tokens, t.Revoked.Unwitnessed), nil
	if t.Version >= Version7 {
		t.Suspicion.Restarted = t.Branched
	}
}

// doubtRecovered treats the tokens that a checkpoint brings back as if the ledger had had them when the site was restored.
func (t *txn) doubtRecovered(d *Desktop) {
	if t.Version < Version7 {
		return
	}
	for _, token := range d.Tokens {
		switch id := []pki.TokenID{token.ID}; {
		case token.Issued.Before(t.Revoked.EndedBefore):
			t.Revoked.Tokens[token.ID] = true
		case t.Gaps.Open != 0 && token.Issued.Before(t.Branched):
			t.Revoked.Unwitnessed = unionOf(t.Revoked.Unwitnessed, id)
		case token.Issued.Before(t.Suspicion.Restarted):
			t.Suspicion.Tokens = unionOf(t.Suspicion.Tokens, id)
		case token.Issued.Before(t.Denial.Restarted):
			t.Denial.Tokens = unionOf(t.Denial.Tokens, id)
		}
	}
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

// Concerns returns the tokens that the word ends or lets work again. For one that takes a Denial back, it also returns the desktops that have left with them.
func (c Confirm) Concerns(s *State) (tokens []pki.TokenID, left []string) {
	if !c.Restored {
		return s.Suspicion.Tokens, nil
	}
	left = slices.DeleteFunc(slices.Clone(s.Denial.Opened), func(name string) bool { return s.Desktop(name).Presence != Away })
	return unionOf(s.Suspicion.Tokens, s.Denial.Tokens), left
}

// ErrIfUntrue refuses a word that the ledger knows to be false, or could not act on. Only Version7 applies it by itself.
func (c Confirm) ErrIfUntrue(s *State) error {
	switch {
	case !c.Restored && s.Suspected() && s.Suspicion.Announced:
		return fmt.Errorf("site %s %w", s.Site, ErrAnnounced)
	case c.Restored && !s.Suspected() && s.Version < Version7:
		return fmt.Errorf("site %s %w", s.Site, ErrUnsuspected)
	}
	return nil
}

func (c Confirm) apply(t *txn) error {
	if err := c.ErrIfUntrue(t.State); err != nil && t.Version >= Version7 {
		return err
	}
	was := t.Suspicion
	was.Tokens, _ = c.Concerns(t.State)
	lists := func(d *Desktop) bool {
		return slices.ContainsFunc(d.Tokens, func(token Token) bool { return !token.Revoked && was.Covers(token.ID) })
	}
	switch {
	case !c.Restored:
		t.editAll(func(d *Desktop) bool { return slices.Contains(was.Desktops, d.Name) }, func(d *Desktop) { d.Doubted = time.Time{} })
		if old := t.Denial; t.Version >= Version7 && t.Suspected() {
			t.Denial = Denial{unionOf(old.Tokens, was.Tokens), old.Everywhere || was.Everywhere, was.Restarted, slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Opened, t.matching(lists)))))}
		}
	case len(t.Directory.Sites) <= 1 || was.Everywhere || t.Denial.Everywhere:
		t.revokeAll(was.Tokens)
		if was.Everywhere || t.Denial.Everywhere { // an only site may yet find others, whose tokens are good
			t.Revoked.EndedBefore = slices.MaxFunc([]time.Time{t.Revoked.EndedBefore, was.Restarted, t.Denial.Restarted}, time.Time.Compare)
		}
	default: // the sites that it has found since know of revocations, and their desktops were not restored
		t.editAll(lists, func(d *Desktop) {
			d.Tokens = slices.DeleteFunc(d.Tokens, func(token Token) bool { return was.Covers(token.ID) })
		})
	}
	if t.Suspicion = (Suspicion{Announced: was.Announced && !t.Suspected()}); c.Restored {
		t.Denial = Denial{}
	}
	return nil
}

// noteAnnounced follows the join of a node whose folder 'node restore' has marked. That says nothing of a site that has no gap.
func (t *txn) noteAnnounced() {
	t.Suspicion.Announced = t.Version >= Version7 && (t.Suspected() || t.Gaps.Open != 0)
}

func unionOf(a, b []pki.TokenID) []pki.TokenID {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), compareTokens))
}

func (t *txn) revokeAll(tokens []pki.TokenID) {
	var all Revoke
	for _, id := range tokens {
		all.Revocations = append(all.Revocations, Revocation{Token: id})
	}
	_ = all.apply(t) // never refused
}
