package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// A deletion goes only to the sites that its desktop lists, and only until each has confirmed it. A restore can leave a copy that neither covers (N9).

// Unpurged reports whether the site has a standby from before its desktop's latest deletion.
func (d *Desktop) Unpurged() bool {
	return d.Presence == Away && len(d.Replicas) > 0 && d.Trashed > max(d.Purged, d.Fed)
}

// Enlist records that another site has a copy of a resident, which must hear of its deletion, even if it has before.
type Enlist struct {
	Name, ID string
	Site     cluster.Site
}

func (Enlist) needs() int { return Version5 }

func (c Enlist) apply(t *txn) error {
	if d := t.Desktop(c.Name); d.Presence != Resident || d.Spec.ID != c.ID || d.Attempt != nil || len(d.Twins) > 0 {
		return ErrStale
	}
	t.recallStandby(c.Site, c.Name)
	return nil
}
