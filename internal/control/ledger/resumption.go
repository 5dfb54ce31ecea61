package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A site that was restored from a backup looks, from inside, like one that lost its power. But a checkpoint elsewhere
// may have been taken after a write that its disks no longer have, and the checkpoint's node can tell (R8).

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
	if t.Guarded() && (c.Certainty != Sure || d.Floor == store.Position{}) {
		d.Resumptions = d.Resumptions.with(Resumption{Reach{t.Site, c.From}, d.Epoch})
	}
}
