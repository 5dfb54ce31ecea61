package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A revocation of all a user's tokens names those that it finds. A site that is silent may have more, and no date can say whether
// they came first. So it is owed a sweep, and on hearing of that it revokes by name each token that it cannot prove to be younger.

// A Sweep asks a site to revoke the tokens that it knows a user to have had when the order was given.
type Sweep struct {
	ID   uint64 // random, and never zero
	User string
	Age  time.Duration // that the order has at least, by its tellers' monotonic clocks
}

// Departed is who could use a desktop when it last left the site. Its next site may have heard of a sweep before it came.
type Departed struct {
	User   string
	Tokens []pki.TokenID

	Endorsements Suspects `cbor:",omitempty"` // of those that have one
}

// maxAfter bounds Token.After.
const maxAfter = 4

// owedSweeps returns the latest sweeps of a user's tokens that other sites have yet to hear of.
func (s *State) owedSweeps(user string) (ids []uint64) {
	for _, site := range slices.Sorted(maps.Keys(s.Revoked.Owed)) {
		for _, r := range s.Revoked.Owed[site] {
			if r.Sweep.ID != 0 && r.Sweep.User == user && !slices.Contains(ids, r.Sweep.ID) && s.Guarded() {
				ids = append(ids, r.Sweep.ID)
			}
		}
	}
	return keepLast(ids, maxAfter)
}

// Unrevoked returns the tokens that have not been revoked.
func (a *Access) Unrevoked() (ids []pki.TokenID) {
	for _, token := range a.Tokens {
		if !token.Revoked {
			ids = append(ids, token.ID)
		}
	}
	return ids
}

// Suspects are tokens that a sweep may end, each with any endorsement.
type Suspects map[pki.TokenID]cluster.Endorsement

// IDs returns them in order.
func (s Suspects) IDs() []pki.TokenID { return slices.SortedFunc(maps.Keys(s), compareTokens) }

// Suspects returns those in the user's record, and on desktops that are here, are arriving or have left, unless they are known to come after the sweep.
func (s *State) Suspects(sweep Sweep) Suspects {
	user, all := sweep.User, Suspects{}
	add := func(tokens ...Token) {
		for _, token := range tokens {
			if !token.Revoked && !s.Revoked.Tokens[token.ID] && !slices.Contains(token.After, sweep.ID) && all[token.ID] == nil {
				all[token.ID] = token.Endorsement
			}
		}
	}
	add(s.Users[user]...)
	for _, d := range s.Desktops {
		if d.User == user {
			add(d.Tokens...)
		}
		if a := d.Attempt; a.Inbound() && a.History.User == user {
			add(a.History.Tokens...)
		}
		if d.Departed.User == user {
			for _, id := range d.Departed.Tokens {
				add(Token{ID: id, Endorsement: d.Departed.Endorsements[id]})
			}
		}
	}
	return all
}

// HasSwept reports whether the site has acted on the sweep, or answered its order.
func (s *State) HasSwept(sweep Sweep) bool {
	_, ok := s.Revoked.Swept[sweep.ID]
	return ok
}

// JustIssued returns the tokens that the latest entry issued.
func (s *State) JustIssued() []pki.TokenID { return s.justIssued }

func (t *txn) noteSweep(sweep Sweep) {
	if !t.HasSwept(sweep) {
		t.Revoked.Swept = with(t.Revoked.Swept, sweep.ID, t.now)
		for site := range t.LostSites {
			t.noteUnswept(site, sweep)
		}
	}
}

// forgiveDebts stops telling a lost site of revocations, and remembers whose tokens it never swept.
func (t *txn) forgiveDebts(lost cluster.Site) {
	for _, r := range t.Revoked.Owed[lost] {
		if r.Sweep.ID != 0 {
			t.noteUnswept(lost, r.Sweep)
		}
	}
	delete(t.Revoked.Owed, lost)
	t.forgiveUsers(lost)
}

func (t *txn) noteUnswept(lost cluster.Site, sweep Sweep) {
	t.Revoked.Unswept = with(t.Revoked.Unswept, unsweptKey(lost, sweep.User), t.now)
}

func unsweptKey(site cluster.Site, user string) string { return string(site) + " " + user }

// forgetSweeps drops the sweeps whose tokens are long expired.
func (t *txn) forgetSweeps(past time.Time) {
	maps.DeleteFunc(t.Revoked.Swept, func(_ uint64, at time.Time) bool { return Revocation{Before: at}.spent(past) })
	maps.DeleteFunc(t.Revoked.Unswept, func(_ string, at time.Time) bool { return Revocation{Before: at}.spent(past) })
}

// followTokens keeps the tokens of a desktop that leaves, and sweeps those of one that is recovered, on its lost site's behalf.
func (t *txn) followTokens(old, d *Desktop) {
	switch was, is := old.Presence == Resident, d.Presence == Resident; {
	case !t.Guarded() || was == is:
	case was && d.Presence == Away && len(old.Unrevoked()) > 0:
		d.Departed = Departed{User: old.User, Tokens: old.Unrevoked()}
		for _, token := range old.Tokens {
			if !token.Revoked && len(token.Endorsement) > 0 && t.Version >= Version5 {
				d.Departed.Endorsements = with(d.Departed.Endorsements, token.ID, token.Endorsement)
			}
		}
	case is:
		d.Departed = Departed{}
		if _, unswept := t.Revoked.Unswept[unsweptKey(old.Site, d.User)]; unswept && old.Recovery != nil {
			for i := range d.Tokens {
				d.Tokens[i].Revoked = true
			}
		}
	}
}

// with sets a key in a map that may be nil.
func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}
