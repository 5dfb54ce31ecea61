package consensus

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A census carries which nodes are starting on restored disks, so that the first to join can tell the ledger before any of them answers another site (N11).

func (m *Member) noteRestored(nodes ...cluster.Node) {
	m.restored = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.restored, nodes))))
}

// Restored reports whether most voters have started on restored disks, along with this member.
func (m *Member) Restored() bool {
	return m.Outvote(func(node cluster.Node) bool { return slices.Contains(m.restored, node) })
}

// AnyRestored reports whether this member or another is starting on a restored disk.
func (m *Member) AnyRestored() bool { return len(m.restored) > 0 }

// ForgetRestores says that the ledger has recorded that, or need not.
func (m *Member) ForgetRestores() { m.restored = nil }
