// Package sitelease is the lease between sites, by which one that is cut off has stopped a desktop before another may boot it.
//
// A site's leader grants leases to the sites that its ledger has not lost, and after a loss tells the ledger when every site's have
// run out (R11). Every node holds its site's leases in memory, and leaves them for its next daemon. Neighbours share them, so that they also outlast
// a host while the site is cut off (R10). The labels are the rules of docs/dev/ownership.md.
//
// A lease is asked for with directory.AmILost. It lasts no longer than its grantor says, and only its grantor says that it has run out.
// So sites need not agree on its length, as they do not during an upgrade.
package sitelease

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// drift is how far two nodes' clocks may differ over a length of time.
func drift(length time.Duration) time.Duration { return length / 20 }

// The messages by which the nodes of a site share its leases.
type (
	// Ask asks a neighbour for them.
	Ask struct {
		Nonce uint64
		Renew bool `cbor:",omitempty"` // a copy waits, so renew them as the leader would

		Recent bool `cbor:",omitempty"` // only those that have just been granted
	}

	// Held answers, with what is left of the lease from each site.
	Held struct {
		Nonce uint64
		Left  map[cluster.Site]time.Duration

		// Told is the same for the leases whose grantors owed the site no revocation.
		Told map[cluster.Site]time.Duration `cbor:",omitempty"`

		// Age is how long ago each lease was last granted.
		Age map[cluster.Site]time.Duration `cbor:",omitempty"`

		// Strangers are as in each grant. A ledger in version 5 has nodes that would ignore them, and shares no lease that has any.
		Strangers map[cluster.Site][]cluster.Site `cbor:",omitempty"`

		// Word is how long ago an operator last gave a waiver, if one has.
		Word *time.Duration `cbor:",omitempty"`
	}
)

// A Port is what a Holder and a Grantor need besides their node.
type Port interface {
	// Leader returns the node that leads the ledger as far as this one knows, and Term returns Raft's term.
	Leader() cluster.Node
	Term() uint64

	// Refresh calls done once this node's ledger is as new as any node's is now, or with false once the node has no lease.
	Refresh(done func(fresh bool))
}
