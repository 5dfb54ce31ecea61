package ledger

import (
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
}

func (r Revocation) equal(other Revocation) bool {
	return r.Token == other.Token && r.User == other.User && r.Before.Equal(other.Before)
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

	// Owed holds what this site must go on telling each other site until it confirms. No list is empty.
	Owed map[cluster.Site][]Revocation
}

func newRevocations() Revocations {
	return Revocations{map[pki.TokenID]bool{}, map[string]time.Time{}, map[cluster.Site][]Revocation{}}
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
		if r.User == "" {
			known.Tokens[r.Token] = true
		} else if r.Before.After(known.Users[r.User]) {
			known.Users[r.User] = r.Before
		}
		for _, site := range c.Tell {
			if site != t.Site && !t.LostSites[site] && !slices.ContainsFunc(known.Owed[site], r.equal) {
				known.Owed[site] = append(known.Owed[site], r)
			}
		}
	}
	t.editAll(func(d *Desktop) bool {
		return slices.ContainsFunc(d.Tokens, func(token Token) bool { return !token.Revoked && known.ends(d.User, token) })
	}, func(d *Desktop) { known.enforce(&d.Access) })
	maps.DeleteFunc(known.Tokens, func(id pki.TokenID, _ bool) bool { return Revocation{Token: id}.spent(t.now) })
	maps.DeleteFunc(known.Users, func(_ string, before time.Time) bool { return Revocation{Before: before}.spent(t.now) })
	return nil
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
