package ledger

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// The source's host knows which disk a desktop has at its pause, and it may not live to hear the verdict.
// So the ledger keeps its word, or else the destination's, and each replica that has that disk makes the checkpoint by itself (R1).

// NotePause is that word. The cutover does not wait for it.
type NotePause struct {
	Name       string
	Epoch      cluster.Epoch // of the attempt
	Checkpoint Checkpoint
}

func (NotePause) needs() int { return Version5 }

func (c NotePause) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if a := d.Attempt; a == nil || a.Epoch != c.Epoch || a.From != t.by {
			return ErrStale
		}
		d.Attempt.Paused = new(t.keptCheckpoint(c.Checkpoint))
		return nil
	})
}

// Handed is the disk that a destination's host took over, and a time by its clock before which it acknowledged no write.
type Handed struct {
	Root page.Hash
	At   int64 // in Unix nanoseconds
}

// presumePause makes up for a host that ended before the ledger had its word. The disk's position is not known, so it is put after all that this site gave out.
func (t *txn) presumePause(d *Desktop, a *Attempt, handed Handed) {
	if a.Paused != nil || handed == (Handed{}) {
		return
	}
	c := d.Checkpoint(handed.Root, time.Unix(0, handed.At).UTC())
	c.Disk.At = d.Reached(store.Position{Term: store.Term{Epoch: d.Term.Epoch, Index: t.Index}})
	if c.HandedOver.Handover.Epoch >= a.Epoch { // by its next site, so the user here is still the former
		c.HandedOver = Revocation{}
	}
	a.Paused = &c
}

// part follows the verdict MOVED, while the record still has the desktop's tokens, of which some may have ended since the pause.
func (d *Desktop) part(a *Attempt) {
	if a.Paused != nil {
		d.Parting = new(*a.Paused)
		d.Parting.Access = d.Checkpoint(a.Paused.Root, a.Paused.At).Access
	}
}

// endParting forgets that checkpoint along with the standby.
func (d *Desktop) endParting() {
	if d.Presence != Away || len(d.Replicas) == 0 {
		d.Parting = nil
	}
}
