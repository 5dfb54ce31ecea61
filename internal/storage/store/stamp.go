package store

import (
	"cmp"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Term names one writer.
type Term struct {
	Epoch cluster.Epoch
	Index uint64
}

// Compare orders terms by epoch and then by index, as cmp.Compare does.
func (t Term) Compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Epoch, other.Epoch), cmp.Compare(t.Index, other.Index))
}

// A Position is a place in one writer's sequence of writes.
type Position struct {
	Term Term
	Seq  uint64
}

// Compare orders positions by term and then by sequence, as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(p.Term.Compare(other.Term), cmp.Compare(p.Seq, other.Seq))
}

// A Stamp says which writes a store's content reflects. The store saves it
// atomically with each Append, and never interprets it.
type Stamp struct {
	Position Position
	Opened   cluster.Epoch
	Since    Position // the earliest of that epoch at which the content is known to have been the same
	Branch   uint64   // tells the term of Position from others of that name
}
