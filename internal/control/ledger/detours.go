package ledger

import (
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// SetDetours is a node's word on where it reaches only through another node of its site: nodes of that site, and other sites.
// It is for operators. No decision rests on it.
type SetDetours struct {
	To     []string
	Narrow []string `cbor:",omitempty"` // likewise, where only small packets reach
}

// DetoursOf returns a node's word, given the nodes that it reaches only so, or only with small packets.
func (s *State) DetoursOf(detoured, narrow []cluster.Node) SetDetours {
	if s.Version < Version5 {
		narrow = nil
	}
	return SetDetours{s.placesOf(detoured), s.placesOf(narrow)}
}

func (s *State) placesOf(nodes []cluster.Node) (places []string) {
	for _, n := range nodes {
		if n.Site() == s.Site {
			places = append(places, string(n))
		} else {
			places = append(places, string(n.Site()))
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func (c SetDetours) needs() int {
	if len(c.Narrow) > 0 {
		return Version5
	}
	return Version4
}

func (c SetDetours) apply(t *txn) error { //nolint:unparam // Command needs the result
	n := t.Nodes[t.by.Node]
	if len(c.To)+len(c.Narrow) == 0 {
		t.note(Event{Action: "node.direct", Subject: string(t.by.Node)})
	} else if len(n.Detours) == 0 && len(c.To) > 0 {
		t.note(Event{Action: "node.detoured", Subject: string(t.by.Node), Detail: "to " + strings.Join(c.To, ", ")})
	}
	if len(n.Narrow) == 0 && len(c.Narrow) > 0 {
		t.note(Event{Action: "node.detoured", Subject: string(t.by.Node), Detail: "only small packets reach " + strings.Join(c.Narrow, ", ")})
	}
	n.Detours, n.Narrow = c.To, c.Narrow
	t.Nodes[t.by.Node] = n
	return nil
}
