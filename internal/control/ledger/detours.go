package ledger

import (
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// SetDetours is a node's word on where it reaches only through another node of its site: nodes of that site, and other sites.
// It is for operators. No decision rests on it.
type SetDetours struct{ To []string }

// DetoursOf returns a node's word, given the nodes that it reaches only so.
func DetoursOf(self cluster.Node, nodes []cluster.Node) (c SetDetours) {
	for _, n := range nodes {
		if n.Site() == self.Site() {
			c.To = append(c.To, string(n))
		} else {
			c.To = append(c.To, string(n.Site()))
		}
	}
	slices.Sort(c.To)
	c.To = slices.Compact(c.To)
	return c
}

func (SetDetours) needs() int { return Version4 }

func (c SetDetours) apply(t *txn) error { //nolint:unparam // Command needs the result
	n := t.Nodes[t.by.Node]
	if len(c.To) == 0 {
		t.note(Event{Action: "node.direct", Subject: string(t.by.Node)})
	} else if len(n.Detours) == 0 {
		t.note(Event{Action: "node.detoured", Subject: string(t.by.Node), Detail: "to " + strings.Join(c.To, ", ")})
	}
	n.Detours = c.To
	t.Nodes[t.by.Node] = n
	return nil
}
