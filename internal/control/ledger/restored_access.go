package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A ledger that has gone back lists tokens that have been ended since, and cannot tell that from a power cut.
// So a desktop lets no user in while it MayBeStale (N7). One site's answer is too little, since that may have been restored too.

// Suspends reports whether the desktop lists the token as live, and lost entries may have ended it.
func (s *State) Suspends(d *Desktop, id pki.TokenID) bool {
	return (s.MayBeStale(d) && !s.reissued(id) || s.Suspicion.Covers(id)) && d.Standing(id) == Welcome
}

// NeedsSiteLease reports whether a token opens a resident only under the lease between sites, since others may have revoked it (R13).
func (s *State) NeedsSiteLease(d *Desktop, id pki.TokenID) bool {
	return d.Presence == Resident && !id.IsOperator() && d.Standing(id) == Welcome && (!s.MayBeStale(d) || !s.reissued(id))
}

func (s *State) reissued(id pki.TokenID) bool { return s.Reissued[id] > s.Directory.Review.Round }

// noteReissue lets an operator give one user a way in during a review.
func (t *txn) noteReissue(id pki.TokenID) {
	if t.Directory.Review.Round == 0 {
		t.Reissued = nil
	} else if t.Version >= Version4 {
		t.Reissued = with(t.Reissued, id, t.Index)
	}
}

// recallDeletion ends the tokens of a resident that was deleted in entries that the ledger has lost, unless it has been assigned since.
// The desktop stays, since it may have been restored too.
func (t *txn) recallDeletion(seen Sighting) {
	d := t.Desktop(seen.Name)
	if t.Version < Version4 || d.Presence != Resident || d.UserUnproven == 0 || seen.ID != d.Spec.ID || seen.Trashed <= max(d.UserUnproven, d.Trashed) {
		return
	}
	_ = t.edit(seen.Name, func(d *Desktop) error {
		t.endTokens(d, "a deletion that the site's ledger had lost")
		return nil
	})
}

// endTokens spares only those that have been issued since the review began.
func (t *txn) endTokens(d *Desktop, cause string) {
	if ended := func(token Token) bool { return !t.reissued(token.ID) }; slices.ContainsFunc(d.Tokens, ended) {
		d.Tokens, d.Unasked, d.Presumed = slices.DeleteFunc(d.Tokens, ended), nil, nil
		t.note(Event{Action: "desktop.closed", Subject: d.Name, Detail: "its tokens have ended, by " + cause})
	}
}

// noteUnwitnessed follows a restart or an upgrade of the whole site. Until another has answered, perhaps nothing remembers what lost entries may have revoked.
func (t *txn) noteUnwitnessed() {
	if t.Revoked.Unwitnessed = nil; t.Version >= Version5 && (len(t.Directory.Sites) <= 1 || t.Directory.Review.Round != 0) {
		t.Revoked.Unwitnessed = t.unrevoked()
	}
}

func (s *State) unrevoked() []pki.TokenID {
	var all Access
	for _, tokens := range s.Users {
		all.Tokens = append(all.Tokens, tokens...)
	}
	for _, d := range s.Desktops {
		if all.Tokens = append(all.Tokens, d.Tokens...); d.Attempt != nil && s.Version >= Version7 { // it may be arriving
			all.Tokens = append(all.Tokens, d.Attempt.History.Tokens...)
		}
	}
	return slices.Compact(slices.SortedFunc(slices.Values(all.Unrevoked()), compareTokens))
}

// distrustUnwitnessed follows a sign that the restart was a restore. Once no site is left to answer, protocol version 5 ended all those tokens.
func (t *txn) distrustUnwitnessed() {
	if t.Version >= Version6 {
		t.suspendUnwitnessed()
	} else if tokens := t.Revoked.Unwitnessed; len(tokens) > 0 && len(t.Directory.Sites) <= 1 {
		t.Revoked.Unwitnessed = nil
		t.revokeAll(tokens)
		t.note(Event{Action: "site.closed", Subject: string(t.Site), Detail: "its users need new tokens, since it was restored and no other site knows which had been revoked"})
	}
}
