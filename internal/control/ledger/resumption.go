package ledger

import (
	"cmp"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Protocol version 3 has no lineages, and tells by marks whether a desktop has gone back from a checkpoint: Rewound, Revival and Resumptions.
// They are kept up for its nodes, and decide where a lineage cannot: for a checkpoint that is older than it, or that such a node has passed on (R9).

// markedSince reports whether the marks show that the desktop has gone on, or is about to, from a disk that may be earlier than the checkpoint's.
func (d *Desktop) markedSince(c Checkpoint) bool {
	r := d.Revival
	if next := d.Recovery; next != nil && !next.Discard {
		r = Revival{c.Epoch + 1, next.Checkpoint.Root, next.Checkpoint.Epoch, next.Checkpoint.At}
	}
	passedOver := max(c.Epoch, c.Rewound) < r.Epoch && c.Root != r.Root && cmp.Or(cmp.Compare(c.Epoch, r.FromEpoch), c.At.Compare(r.At)) > 0
	return passedOver || Checkpoint{Rewound: d.Rewound, Resumptions: d.Resumptions}.markedSince(c)
}

func (c Checkpoint) markedSince(old Checkpoint) bool {
	return c.Rewound > old.Rewound || c.Resumptions.Lack(old)
}

const keptResumptions = 16

// A Reach is a position of a desktop's disk. Those of different sites cannot be compared.
type Reach struct {
	Site     cluster.Site
	Position store.Position
}

// A Resumption says that Epoch went on From the best of some disks, all of which may have been old.
type Resumption struct {
	From  Reach
	Epoch cluster.Epoch
}

// Resumptions are oldest first. The slice is replaced, never changed.
type Resumptions []Resumption

// Lack reports whether the desktop has gone on without a write that was acknowledged before the checkpoint.
func (rs Resumptions) Lack(c Checkpoint) bool {
	return slices.ContainsFunc(rs, func(r Resumption) bool {
		return c.Epoch < r.Epoch && (r.From.Site == c.Acknowledged.Site || r.From.Site == "") && r.From.Position.Compare(c.Acknowledged.Position) < 0
	})
}

// with adds one. To make room it joins the two oldest into one that suspects every checkpoint that either did.
func (rs Resumptions) with(r Resumption) Resumptions {
	if rs = append(slices.Clone(rs), r); len(rs) <= keptResumptions {
		return rs
	}
	oldest, next := rs[0].From, &rs[1].From
	if oldest.Position.Compare(next.Position) < 0 {
		next.Position = oldest.Position
	}
	if oldest.Site != next.Site {
		next.Site = "" // any
	}
	return rs[1:]
}

// noteResumption follows a failover. One with no floor counts as sure, but its ledger may be from before the desktop's first boot.
func (t *txn) noteResumption(d *Desktop, c Assign) {
	t.noteResumed(d, c.From)
	if t.Guarded() && (c.Certainty != Sure || d.Floor == store.Position{}) {
		d.Resumptions = d.Resumptions.with(Resumption{Reach{t.Site, c.From}, d.Epoch})
		t.fork(d, d.Reached(c.From))
	}
}
