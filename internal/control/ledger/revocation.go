package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// revocationGrace keeps a revocation past its token's expiry, for the sake of clocks that are behind.
const revocationGrace = 24 * time.Hour

// A Revocation ends one token, or with a User, every token that was issued to that user up to Before.
// It names no desktop or site, so it can be made while they are out of reach.
type Revocation struct {
	Token  pki.TokenID `cbor:",omitzero"`
	User   string      `cbor:",omitempty"`
	Before time.Time   `cbor:",omitzero"`

	// Successor, unless it is zero, says that User has been removed, and is the generation after theirs.
	Successor uint64 `cbor:",omitempty"`

	// Handover, made at Before, ends only the access that one desktop's checkpoints give.
	Handover Handover `cbor:",omitzero"`

	// Sweep, made at Before, ends nothing by itself.
	Sweep Sweep `cbor:",omitzero"`

	// Grounds are nil if its operator's credential could not sign.
	Grounds *SignedOrder `cbor:",omitempty"`
}

// equal allows for a site in protocol version 2, which confirms a handover or a sweep without that field.
func (r Revocation) equal(other Revocation) bool {
	return r.Token == other.Token && r.User == other.User && r.Before.Equal(other.Before) &&
		(r.Handover.inVersion4() == other.Handover.inVersion4() || other.Handover == Handover{}) && (r.Sweep.ID == other.Sweep.ID || other.Sweep.ID == 0)
}

// spent reports whether every token that r ends is long expired.
func (r Revocation) spent(now time.Time) bool {
	now = now.Add(-revocationGrace)
	return r.Token.Expired(now) && now.Sub(r.Before) > pki.MaxUserTokenLife
}

// Revocations are those that a site has heard of. Each is also marked in the record of any
// desktop that is here or comes here, and so goes on with it to sites that have not heard.
type Revocations struct {
	Tokens map[pki.TokenID]bool
	Users  map[string]time.Time // the latest Before

	// The grounds of those that have any.
	TokenGrounds map[pki.TokenID]*SignedOrder `cbor:",omitempty"`
	UserGrounds  map[string]*SignedOrder      `cbor:",omitempty"`

	// Owed holds what this site must go on telling each other site until it confirms. No list is empty.
	Owed map[cluster.Site][]Revocation

	Swept   map[uint64]time.Time `cbor:",omitempty"` // when each sweep was heard of, by its ID
	Unswept map[string]time.Time `cbor:",omitempty"` // likewise for those that a lost site missed, by unsweptKey

	// Dates has each node's date when it last changed these or a user's record.
	Dates map[cluster.Node]time.Time `cbor:",omitempty"`

	// EndedBefore is the site's latest restore that no other could answer for. An operator has ended all tokens from before it.
	EndedBefore time.Time `cbor:",omitzero"`

	// Counted is a date that the nodes' monotonic clocks have reached too, from Version7 on.
	Counted Counted `cbor:",omitzero"`

	// Unwitnessed are the tokens that were live when the whole site last restarted, unless another has answered since. The slice is replaced, never changed.
	Unwitnessed []pki.TokenID `cbor:",omitempty"`
}

func newRevocations() Revocations {
	return Revocations{Tokens: map[pki.TokenID]bool{}, Users: map[string]time.Time{}, Owed: map[cluster.Site][]Revocation{}}
}

func (r Revocations) ends(user string, t Token) bool {
	before, ok := r.Users[user]
	return r.Tokens[t.ID] || ok && !t.Issued.After(before)
}

func (r Revocations) enforce(a *Access) {
	for i, t := range a.Tokens {
		a.Tokens[i].Revoked = t.Revoked || r.ends(a.User, t)
	}
}

// Revoke records revocations, and takes on telling some other sites of them.
type Revoke struct {
	Revocations []Revocation
	Tell        []cluster.Site
}

func (c Revoke) apply(t *txn) error {
	known := t.Revoked
	for _, r := range c.Revocations {
		if r = t.keptRevocation(r); r.Successor != 0 {
			t.noteRemoval(r.User, r.Successor)
		}
		switch {
		case r.Handover.Name != "" && t.Guarded():
			t.noteHandover(r)
		case r.Sweep.ID != 0 && t.Guarded():
			t.noteSweep(r.Sweep)
		case r.User == "":
			known.Tokens[r.Token] = true
			if r.Grounds != nil && t.Revoked.TokenGrounds[r.Token] == nil {
				t.Revoked.TokenGrounds = with(t.Revoked.TokenGrounds, r.Token, r.Grounds)
			}
		case r.Before.After(known.Users[r.User]):
			known.Users[r.User] = r.Before
			if r.Grounds != nil {
				t.Revoked.UserGrounds = with(t.Revoked.UserGrounds, r.User, r.Grounds)
			}
			t.markRevocation(r.User)
		}
		t.owe(r, c.Tell)
	}
	t.editAll(func(d *Desktop) bool {
		return slices.ContainsFunc(d.Tokens, func(token Token) bool { return !token.Revoked && known.ends(d.User, token) })
	}, func(d *Desktop) { known.enforce(&d.Access) })
	t.enforceOnUsers()
	past := t.surelyPast()
	maps.DeleteFunc(known.Tokens, func(id pki.TokenID, _ bool) bool { return Revocation{Token: id}.spent(past) })
	maps.DeleteFunc(known.Users, func(_ string, before time.Time) bool { return Revocation{Before: before}.spent(past) })
	maps.DeleteFunc(t.Revoked.TokenGrounds, func(id pki.TokenID, _ *SignedOrder) bool { return !known.Tokens[id] })
	maps.DeleteFunc(t.Revoked.UserGrounds, func(user string, _ *SignedOrder) bool { return known.Users[user].IsZero() })
	t.forgetSweeps(past)
	return nil
}

func (t *txn) owe(r Revocation, sites []cluster.Site) {
	for _, site := range sites {
		if owed := t.Revoked.Owed[site]; site != t.Site && !t.LostSites[site] && !slices.ContainsFunc(owed, r.equal) {
			t.Revoked.Owed[site] = append(owed, r)
		}
	}
}

// Owes reports whether a site has yet to record a revocation, other than a handover.
func (r Revocations) Owes(site cluster.Site) bool {
	return slices.ContainsFunc(r.Owed[site], func(one Revocation) bool { return one.Handover.Name == "" })
}

// Unconfirmed reports whether any site is owed a revocation of the same token or user.
func (r Revocations) Unconfirmed(one Revocation) bool {
	for _, owed := range r.Owed {
		if slices.ContainsFunc(owed, func(other Revocation) bool { return other.Token == one.Token && other.User == one.User }) {
			return true
		}
	}
	return false
}

func compareTokens(a, b pki.TokenID) int { return slices.Compare(a[:], b[:]) }

// Compare orders the revocations of tokens, and after them those of users.
func (r Revocation) Compare(other Revocation) int {
	return cmp.Or(cmp.Compare(r.User, other.User), compareTokens(r.Token, other.Token))
}

// Has reports whether the revocation of a token or a user would change nothing.
func (r Revocations) Has(one Revocation) bool {
	return r.Tokens[one.Token] || one.User != "" && !one.Before.After(r.Users[one.User])
}

// Gains reports whether one is the revocation of a token or a user that is new here, and still worth keeping.
func (r Revocations) Gains(one Revocation, now time.Time) bool {
	return one.Handover.Name == "" && one.Sweep.ID == 0 && !r.Has(one) && !one.spent(now)
}

// All returns the revocations that are in force, in order.
func (r Revocations) All() (all []Revocation) {
	for _, id := range slices.SortedFunc(maps.Keys(r.Tokens), compareTokens) {
		all = append(all, Revocation{Token: id, Grounds: r.TokenGrounds[id]})
	}
	for _, user := range slices.Sorted(maps.Keys(r.Users)) {
		all = append(all, Revocation{User: user, Before: r.Users[user], Grounds: r.UserGrounds[user]})
	}
	return all
}

// Delivered records that another site's ledger has some revocations.
type Delivered struct {
	Site        cluster.Site
	Revocations []Revocation
}

func (c Delivered) apply(t *txn) error {
	owed := t.Revoked.Owed
	owed[c.Site] = slices.DeleteFunc(owed[c.Site], func(r Revocation) bool { return slices.ContainsFunc(c.Revocations, r.equal) })
	if len(owed[c.Site]) == 0 {
		delete(owed, c.Site)
	}
	return nil
}
