package ledger

import (
	"fmt"
	"time"
)

// ThinnedFor is how long a ledger remembers that a node has dropped snapshots.
const ThinnedFor = 24 * time.Hour

// A Shortage is what a lack of space has done to a node's snapshots.
type Shortage struct {
	Cramped bool      `cbor:",omitempty"` // it takes no more
	Dropped int       `cbor:",omitempty"` // before their time, with under ThinnedFor between any two
	At      time.Time `cbor:",omitzero"`  // when the last was
}

// NoteShortage is a node's word on whether it is cramped, and how many snapshots it has dropped since it last said.
type NoteShortage struct {
	Cramped bool
	Dropped int
}

func (NoteShortage) needs() int { return Version6 }

func (c NoteShortage) apply(t *txn) error { //nolint:unparam // Command needs the result
	n := t.Nodes[t.by.Node]
	if n.Shortage.Cramped = c.Cramped; c.Dropped > 0 {
		if t.now.Sub(n.Shortage.At) > ThinnedFor {
			n.Shortage.Dropped = 0
			t.note(Event{Action: "snapshots.thinned", Subject: string(t.by.Node), Detail: fmt.Sprintf("it is short of disk space, and has begun with %d", c.Dropped)})
		}
		n.Shortage.Dropped, n.Shortage.At = n.Shortage.Dropped+c.Dropped, t.now
	}
	t.Nodes[t.by.Node] = n
	return nil
}
