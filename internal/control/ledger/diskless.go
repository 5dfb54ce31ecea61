package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Diskless reports whether every replica of a resident is locked out, or will be with the given nodes, so that no failover can end.
func (s *State) Diskless(d *Desktop, with ...cluster.Node) bool {
	return d.Presence == Resident && !slices.ContainsFunc(d.Replicas, func(m cluster.Member) bool { return !s.LockedOut(m.Node) && !slices.Contains(with, m.Node) })
}

// Disown reports a diskless desktop as lost, so that it can be recovered from a standby (X5).
// It waits for a review, since the news would overrule that of the real desktop if this were a stale copy.
type Disown struct {
	Name  string
	Epoch cluster.Epoch
}

func (Disown) needs() int { return GuardedSince }

func (c Disown) apply(t *txn) error {
	var seen Sighting
	err := t.editSeen(c.Name, c.Epoch, func(d *Desktop) error {
		if !t.Diskless(d) || t.Directory.Review.Round != 0 || d.Rivalled {
			return ErrStale
		}
		seen = d.Sighting()
		seen.Epoch = max(seen.Epoch, d.Highest)
		d.end(t.now, Failed, "every replica of its disk was lost")
		return nil
	})
	if err != nil {
		return err
	}
	_ = t.edit(c.Name, func(d *Desktop) error {
		d.Salvaged = d.Epoch // a damaged copy that is aside may be the latest
		t.letGo(d, seen)
		return nil
	})
	t.disown(seen, "every replica of its disk was lost")
	return nil
}
