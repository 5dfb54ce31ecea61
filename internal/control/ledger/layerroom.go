package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// LayerCopies is how many nodes of a site must have each layer under its desktops.
const LayerCopies = 2

// SetUnstored is a node's word on which layers it lacks because its disk has no room for them, or fails to write them.
// It cannot run the desktops that lie on those, and a spare takes its place among their replicas.
type SetUnstored struct{ Layers []page.Hash }

func (SetUnstored) needs() int { return Version5 }

func (c SetUnstored) apply(t *txn) error {
	n := t.Nodes[t.by.Node]
	n.Unstored = c.Layers
	t.Nodes[t.by.Node] = n
	t.editAll(func(d *Desktop) bool { // for their heirs and spares, and for those that wait for a node
		return len(d.Replicas) > 0 && (d.Crowded || slices.ContainsFunc(d.Copies(), func(n cluster.Node) bool { return n == t.by.Node || !t.CanStore(n, d.Spec) }))
	}, func(*Desktop) {})
	return nil
}

// CanStore reports whether a node has a desktop's layers, or could take them as far as is known.
func (s *State) CanStore(node cluster.Node, spec Spec) bool {
	return !slices.ContainsFunc(spec.Layers, func(layer page.Hash) bool { return slices.Contains(s.Nodes[node].Unstored, layer) })
}

// storingFirst puts the nodes last that cannot store a desktop's layers, and otherwise keeps their order.
func (s *State) storingFirst(nodes []cluster.Node, spec Spec) []cluster.Node {
	able := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !s.CanStore(n, spec) })
	return append(able, slices.DeleteFunc(nodes, func(n cluster.Node) bool { return s.CanStore(n, spec) })...)
}

// NeverRanHere reports whether a resident has been created or recovered, and has yet to boot. A reboot of one that is older than Booted is neither.
func (d *Desktop) NeverRanHere() bool {
	return d.Booted == 0 && (!d.Outage.Rebooted || d.Revival.Epoch != 0)
}

// Seconders returns the nodes that a keeper may ask to hold a second copy of a desktop's layers: its peers, and the rest.
// Those whose disks are slow are left out unless all are, since they may never answer.
func (s *State) Seconders(d *Desktop, keeper cluster.Node) (peers, spares []cluster.Node) {
	nodes := without(s.upNodes(s.byCopies), keeper)
	if quick := slices.DeleteFunc(slices.Clone(nodes), s.SlowToStore); len(quick) > 0 {
		nodes = quick
	}
	peers = among(nodes, d.Copies())
	return peers, slices.DeleteFunc(nodes, func(n cluster.Node) bool { return slices.Contains(peers, n) })
}

// SlowToStore reports whether a node is ailing for a disk that is slow, or hangs.
func (s *State) SlowToStore(node cluster.Node) bool {
	return s.Ailing(node) && s.Nodes[node].Ailment.Cause == SlowDisk
}
