// Package roster keeps the list of a cluster's nodes and of its operators' credentials.
//
// The list is a set of entries, each signed by the cluster's key. Entries are only ever added, and what
// they mean does not depend on their order. So any node can pass them on and none can forge one, two
// copies merge by union, and a site that was cut off catches up from whoever it hears first.
//
// A [Book] is one node's copy, a [View] is what it means, and a [Signer] adds to it.
// A [Keeper] runs all of that in a daemon.
package roster

import (
	"crypto/sha256"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// facts encodes what an entry says. An entry is one of them, signed.
var facts = wire.NewUnion(map[byte]any{1: joined{}, 2: founded{}, 3: removed{}, 4: heldKey{}, 5: issued{}, 6: revoked{}, 7: readdressed{}, 9: keyed{}, 10: retired{}})

// A fact changes a view. Facts are applied oldest first.
type fact interface {
	time() time.Time
	apply(*View)
}

// A Stamp says when an entry was signed, and for which operator.
type Stamp struct {
	At time.Time
	By string `cbor:",omitempty"`
}

func stamp(by string) Stamp { return Stamp{time.Now(), by} }

func (s Stamp) time() time.Time { return s.At }

// An Applicant is a node's public side.
type Applicant struct {
	cluster.Contact
	TLSKey []byte // see pki.Keys
}

// joined adds a node. If two signers that were cut off from each other gave away one name, the earlier holds.
type joined struct {
	Stamp
	Applicant
}

func (f joined) apply(v *View) {
	if _, taken := v.Members[f.Node]; !taken {
		v.Members[f.Node] = Member{Applicant: f.Applicant, Joined: f.Stamp}
	}
}

// readdressed replaces a node's addresses. The latest holds.
type readdressed struct {
	Stamp
	Node         cluster.Node
	Address, API string
}

func (f readdressed) apply(v *View) {
	if m, ok := v.Members[f.Node]; ok {
		m.Address, m.API, m.Readdressed = f.Address, f.API, f.At
		v.Members[f.Node] = m
	}
}

// founded ends a site's forming, by naming the nodes that its ledger starts with.
type founded struct {
	Stamp
	Site  cluster.Site
	Nodes []cluster.Node
}

func (f founded) apply(v *View) {
	if v.founders[f.Site] == nil {
		v.founders[f.Site] = f.Nodes
	}
}

// removed takes a name out of the cluster for good.
type removed struct {
	Stamp
	Node cluster.Node
}

func (f removed) apply(v *View) {
	if _, ok := v.Removals[f.Node]; !ok {
		v.Removals[f.Node] = f.Stamp
	}
}

// heldKey says where to look for a signer.
type heldKey struct {
	Stamp
	Node cluster.Node
}

func (f heldKey) apply(v *View) { v.holders = append(v.holders, f.Node) }

// issued lists an operator's token.
type issued struct{ Credential }

func (f issued) apply(v *View) {
	switch {
	case !f.Signs || v.TakesKeys:
	case f.Founder:
		v.endorsedAfter = f.At
	default:
		v.endorsedAfter = tokensEnd(f.At)
	}
	v.Credentials[f.ID], v.TakesKeys = f.Credential, v.TakesKeys || f.Signs
}

// tokensEnd returns when the users' tokens of some date have all expired, with a day for clocks and for entries to spread.
func tokensEnd(at time.Time) time.Time { return at.Add(pki.MaxUserTokenLife + 24*time.Hour) }

// revoked ends an operator's token.
type revoked struct {
	Stamp
	ID pki.CredentialID
}

func (f revoked) apply(v *View) { v.Revoked[f.ID], v.revokedAt[f.ID] = true, f.At }

// An entryID is the start of an entry's SHA-256.
type entryID [16]byte

type entry struct {
	id     entryID
	signed []byte
	fact   fact // nil if only a later release can read it; it is kept and passed on all the same
}

func idOf(signed []byte) entryID {
	sum := sha256.Sum256(signed)
	return entryID(sum[:])
}

func openEntry(trust *pki.Trust, signed []byte) (entry, error) {
	body, err := trust.Open(signed)
	if err != nil {
		return entry{}, err
	}
	decoded, _ := facts.Decode(body) // nil after an error
	f, _ := decoded.(fact)
	return entry{idOf(signed), signed, f}, nil
}

func sign(authority *pki.Authority, all ...fact) (entries [][]byte) {
	for _, f := range all {
		entries = append(entries, authority.Sign(facts.Append(nil, f)))
	}
	return entries
}
