package roster

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// ProofsOfRemoval returns a signed entry for each node that has been removed.
func (v *View) ProofsOfRemoval() map[cluster.Node][]byte {
	proofs := map[cluster.Node][]byte{}
	for _, e := range v.entries {
		if f, ok := e.fact.(removed); ok {
			proofs[f.Node] = e.signed
		}
	}
	return proofs
}

// ProvesRemoved returns the node whose removal the cluster's key has signed in an entry, if it has.
func ProvesRemoved(trust *pki.Trust, signed []byte) (cluster.Node, bool) {
	e, _ := openEntry(trust, signed) // with an error it has no fact
	f, ok := e.fact.(removed)
	return f.Node, ok
}
