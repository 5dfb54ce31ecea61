package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Member is a node that has joined.
type Member struct {
	Applicant
	Joined      Stamp
	Readdressed time.Time // when its addresses were last set, if they have been since
}

// A Credential describes an operator's token, and gives no power to use it.
type Credential struct {
	Stamp
	ID       pki.CredentialID
	Operator string
	Role     pki.Role
	Expires  time.Time
	Key      []byte `cbor:",omitempty"` // the public half of an admin's pki.Operator.Key, unless an earlier release issued it and it has not been used since
	Signs    bool   `cbor:",omitempty"` // the token is a pki.Key, and Key is an admin's Holder
	Founder  bool   `cbor:",omitempty"` // it Signs, and the cluster began with it
}

// A View is what a set of entries means. It is not changed once made.
type View struct {
	Members     map[cluster.Node]Member // with those that have been removed
	Removals    map[cluster.Node]Stamp
	Credentials map[pki.CredentialID]Credential
	Revoked     map[pki.CredentialID]bool
	revokedAt   map[pki.CredentialID]time.Time
	retired     map[pki.CredentialID][]cluster.Site

	// TakesKeys means that some credential is a pki.Key. None is issued while a node speaks protocol version 4.
	TakesKeys     bool
	endorsedAfter time.Time // as in cluster.Admins

	// Stale is closed once the book has a newer view.
	Stale chan struct{}

	entries  map[entryID]entry
	digest   digest
	latest   time.Time // of the facts
	founders map[cluster.Site][]cluster.Node
	holders  []cluster.Node // of the cluster's key, oldest first
	nodes    []cluster.Node // that have not been removed, sorted
}

// A digest tells two sets of entries apart. Only a signer could choose entries that cancel out.
type digest struct {
	Count int
	Sum   entryID // of the IDs, without carries
}

func newView(entries map[entryID]entry) *View {
	v := &View{
		Members: map[cluster.Node]Member{}, Removals: map[cluster.Node]Stamp{},
		Credentials: map[pki.CredentialID]Credential{}, Revoked: map[pki.CredentialID]bool{}, Stale: make(chan struct{}),
		revokedAt: map[pki.CredentialID]time.Time{}, retired: map[pki.CredentialID][]cluster.Site{},
		entries: entries, digest: digest{Count: len(entries)}, founders: map[cluster.Site][]cluster.Node{},
	}
	var known []entry
	for id, e := range entries {
		if subtle.XORBytes(v.digest.Sum[:], v.digest.Sum[:], id[:]); e.fact != nil {
			known = append(known, e)
		}
	}
	slices.SortFunc(known, func(a, b entry) int {
		return cmp.Or(a.fact.time().Compare(b.fact.time()), bytes.Compare(a.id[:], b.id[:]))
	})
	for _, e := range known {
		e.fact.apply(v)
		v.latest = e.fact.time()
	}
	v.nodes = slices.DeleteFunc(slices.Sorted(maps.Keys(v.Members)), v.Removed)
	return v
}

// stampAfterAll is for a fact that must follow those in the view, whatever the clocks of their signers said.
func (v *View) stampAfterAll(by string) Stamp {
	s := stamp(by)
	if !s.At.After(v.latest) {
		s.At = v.latest.Add(time.Nanosecond)
	}
	return s
}

// Removed reports whether a node has been taken out of the cluster.
func (v *View) Removed(node cluster.Node) bool {
	_, ok := v.Removals[node]
	return ok
}

// Nodes returns a site's nodes, sorted, whether or not it has formed.
func (v *View) Nodes(site cluster.Site) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(v.nodes), func(n cluster.Node) bool { return n.Site() != site })
}

// Forming returns the sites that have a node but have never had enough, sorted.
func (v *View) Forming() (sites []cluster.Site) {
	for _, node := range v.nodes {
		if v.founders[node.Site()] == nil {
			sites = append(sites, node.Site())
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// Signers returns the nodes that have held the cluster's key, latest first.
func (v *View) Signers() []cluster.Node {
	signers := slices.DeleteFunc(slices.Clone(v.holders), v.Removed)
	slices.Reverse(signers)
	return signers
}

// CheckAdmin says why an ID is not that of a live admin's token, if it is not. It is for a node that is
// told the ID and not shown the token. The roster lists only the IDs' hashes, so no node can make one up.
// ErrUnknown is no verdict, since news of the credential may be on its way.
func (v *View) CheckAdmin(id pki.TokenID) error {
	if v.Revoked[id.Credential()] {
		return pki.ErrRevoked
	}
	if c, ok := v.Credentials[id.Credential()]; !ok {
		return fmt.Errorf("credential %s %w", id.Credential(), ErrUnknown)
	} else if c.Role != pki.Admin {
		return fmt.Errorf("the roster lists no admin's credential %s", id.Credential())
	}
	return nil
}

func (v *View) membership() cluster.Membership {
	m := cluster.Membership{Founders: v.founders, Admins: cluster.Admins{Retired: map[string][]cluster.Site{}}}
	for node, member := range v.Members {
		if v.Removed(node) {
			m.Removed = append(m.Removed, member.Contact)
		} else {
			m.Contacts = append(m.Contacts, member.Contact)
		}
	}
	m.Admins.EndorsedAfter = v.endorsedAfter
	for id, lost := range v.retired {
		m.Admins.Retired[string(v.Credentials[id].Key)] = lost
	}
	for _, c := range v.Credentials {
		if len(c.Key) == ed25519.PublicKeySize {
			m.Admins.Keys = append(m.Admins.Keys, c.Key)
		} else if c.Role == pki.Admin && !v.Revoked[c.ID] && c.Expires.After(m.Admins.KeylessUntil) {
			m.Admins.KeylessUntil = c.Expires
		}
	}
	return m
}

func (v *View) warrants(trust *pki.Trust) (w cluster.Warrants) {
	if v.TakesKeys {
		w.Signed = trust.Signed
	}
	founded := false
	for _, c := range v.Credentials {
		ends := c.Expires
		if at, revoked := v.revokedAt[c.ID]; revoked && at.Before(ends) {
			ends = at
		}
		if !c.Signs && c.Role.Allows(pki.Helpdesk) && tokensEnd(ends).After(w.NeededAfter) {
			w.NeededAfter = tokensEnd(ends)
		}
		founded = founded || c.Founder
	}
	if !founded && v.endorsedAfter.After(w.NeededAfter) { // the roster need not list an earlier release's credentials
		w.NeededAfter = v.endorsedAfter
	}
	return w
}

// except returns the entries that do not have one of the IDs.
func (v *View) except(ids []entryID) (signed [][]byte) {
	rest := maps.Clone(v.entries)
	for _, id := range ids {
		delete(rest, id)
	}
	for _, e := range rest {
		signed = append(signed, e.signed)
	}
	return signed
}
