package fleet

import (
	"math/rand/v2"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A user's client file lists this many nodes of one site, and a node each of this many others.
const homeContacts, otherContacts = 3, 5

// Contacts chooses the addresses for a user's client file, this site's first.
func (f *Fleet) Contacts() (addresses []string) {
	add := func(site cluster.Site, count int) {
		nodes := f.Roster.Nodes(site)
		for _, i := range rand.Perm(len(nodes))[:min(count, len(nodes))] {
			contact, _ := f.Roster.Contact(nodes[i])
			addresses = append(addresses, contact.API)
		}
	}
	add(f.Self.Site(), homeContacts)
	others := slices.DeleteFunc(f.Sites(), func(site cluster.Site) bool { return site == f.Self.Site() })
	for _, i := range rand.Perm(len(others))[:min(otherContacts, len(others))] {
		add(others[i], 1)
	}
	return addresses
}
