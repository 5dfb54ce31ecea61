package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// Only the source's host knows which disk a desktop has at its pause, and it may not live to hear the verdict.
// So the ledger keeps its word, and each replica that has that disk makes the checkpoint by itself (R1).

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
