package inventory

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// SafeCopies is how many other nodes must have something before a node that has it may go.
const SafeCopies = 2

// A Holding is a node's copy of something of a desktop's that no ledger lists.
type Holding struct {
	Node               cluster.Node
	Desktop, DesktopID string

	Item    uint64 // the same for every copy of one thing
	Name    string // for an operator, if it is Lasting
	Lasting bool   // it is promised to stay until it is deleted
	Damaged bool
}

// Lost returns one of the leaving copies of each thing that too few others have sound.
func Lost(leaving, others []Holding) (lost []Holding) {
	type thing struct {
		desktopID string
		item      uint64
	}
	staying, named := map[thing][]cluster.Node{}, map[thing]bool{}
	for _, h := range others {
		if t := (thing{h.DesktopID, h.Item}); !h.Damaged && !slices.Contains(staying[t], h.Node) {
			staying[t] = append(staying[t], h.Node)
		}
	}
	for _, h := range leaving {
		if t := (thing{h.DesktopID, h.Item}); len(staying[t]) < SafeCopies && !named[t] {
			named[t], lost = true, append(lost, h)
		}
	}
	return lost
}
