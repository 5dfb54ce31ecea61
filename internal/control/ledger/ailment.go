package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// AilmentsSince is the version from which nodes report ailments.
const AilmentsSince = 2

// A Cause is what makes a node that is up run badly.
type Cause string

// The causes.
const (
	SlowDisk Cause = "slow-disk"
	FullDisk Cause = "full-disk"
	BadDisk  Cause = "failing-disk"
	Lossy    Cause = "lossy-port"
	Delayed  Cause = "slow-port"
	Starved  Cause = "starved"
)

// Causes says what each cause means for a node.
var Causes = map[Cause]string{
	SlowDisk: "has a slow disk", FullDisk: "has a nearly full disk", BadDisk: "cannot write to its disk",
	Lossy: "loses packets", Delayed: "has a slow port", Starved: "is short of processor time",
}

// An Ailment is a node's word on what is wrong with it. The zero Ailment is none.
type Ailment struct {
	Cause   Cause
	Reading string // that showed it, in words

	// Shared means that other nodes are no better, so that nothing is gained by avoiding this one.
	Shared bool `cbor:",omitempty"`

	// Lasting means that it is worth the work of moving things off the node.
	Lasting bool `cbor:",omitempty"`

	// Urgent means that its desktops will reboot unless they are moved, whatever ails other nodes. It implies Lasting.
	Urgent bool `cbor:",omitempty"`
}

// Describe returns what follows the node's name in an alarm or a refusal.
func (a Ailment) Describe() string { return Causes[a.Cause] + ": " + a.Reading }

// OfDisk reports whether the node's port and processor are sound, so that it can hand over what it has.
func (a Ailment) OfDisk() bool {
	return a.Cause == SlowDisk || a.Cause == FullDisk || a.Cause == BadDisk
}

// OfPort reports whether the node's packets are lost or late.
func (a Ailment) OfPort() bool { return a.Cause == Lossy || a.Cause == Delayed }

// Ailing reports whether a node runs so much worse than the others that it is the last to be given anything.
func (s *State) Ailing(node cluster.Node) bool {
	a := s.Nodes[node].Ailment
	return a.Cause != "" && !a.Shared
}

// SlowPort reports whether a node is ailing for its port's round trip. Whatever else it sends then holds up its desktops' writes.
func (s *State) SlowPort(node cluster.Node) bool {
	return s.Ailing(node) && s.Nodes[node].Ailment.Cause == Delayed
}

// Failing reports whether a node is ailing urgently, or for long and as the only one. Others then take its place where they can.
func (s *State) Failing(node cluster.Node) bool {
	if a := s.Nodes[node].Ailment; !a.Lasting || a.Urgent {
		return a.Urgent
	}
	for other := range s.Nodes {
		if other != node && s.Nodes[other].Health == Up && s.Ailing(other) {
			return false
		}
	}
	return true
}

// wellFirst puts the nodes that are ailing last, and otherwise keeps their order.
func (s *State) wellFirst(nodes []cluster.Node) []cluster.Node {
	well := slices.DeleteFunc(slices.Clone(nodes), s.Ailing)
	return append(well, slices.DeleteFunc(nodes, func(n cluster.Node) bool { return !s.Ailing(n) })...)
}

// SetAilment is a node's word about itself.
type SetAilment struct{ Ailment }

func (c SetAilment) needs() int {
	if c.Urgent || c.Cause == BadDisk {
		return Version5
	}
	return AilmentsSince
}

func (c SetAilment) apply(t *txn) error {
	node := t.by.Node
	n := t.Nodes[node]
	was := n.Ailment
	n.Ailment, n.Undrained = c.Ailment, false
	t.Nodes[node] = n
	if c.Cause == "" {
		t.note(Event{Action: "node.recovered", Subject: string(node)})
	} else if c.Cause != was.Cause || c.Shared != was.Shared {
		t.note(Event{Action: "node.ailing", Subject: string(node), Detail: string(c.Cause) + ": " + c.Reading})
	}
	t.relieve(node)
	t.touch(node, func(*Desktop) {}) // for their heirs, their spares, and what their writers wait for
	return nil
}
