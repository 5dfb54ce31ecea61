package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// surrender gives up a desktop that had left, or ended, in entries that were lost. Its nodes set its disk aside, unless it was erased here.
func (t *txn) surrender(seen Sighting) {
	t.surrenderFor(seen, fmt.Sprintf("this site's copy was stale, since site %s had the name in epoch %d", seen.Site, seen.Epoch))
}

func (t *txn) surrenderFor(seen Sighting, cause string) {
	old := t.Desktop(seen.Name)
	if seen.Deleted && seen.Site != t.Site {
		seen.ID = "" // it may have been a stale twin that was erased
	}
	if !seen.Deleted && seen.ID == old.Spec.ID { // what was ordered here since was not for the real one
		t.amend(seen.Name, seen.ID, func(e *Erasure) { e.Sites = nil })
	}
	_ = t.edit(seen.Name, func(d *Desktop) error {
		t.letGo(d, seen)
		return nil
	})
	t.note(Event{Action: "desktop.surrendered", Subject: seen.Name, Detail: cause})
	if t.compare(seen); old.saidToHaveLeft() && old.Rumour.Epoch > seen.Epoch {
		t.placeElsewhere(old.Rumour)
	}
}

// letGo makes a record ready to learn the sighting, and has every node set its copy aside.
func (t *txn) letGo(d *Desktop, seen Sighting) {
	d.Stale, d.Doubted, d.Unmatched = slices.Concat(d.Former, d.Copies()), time.Time{}, false
	d.Rumour, d.TwinInUseAt = Sighting{}, ""
	d.vacate()
	d.Presence, d.Site, d.Epoch, d.Outranks, d.Purged = Away, seen.Site, 0, 0, 0
	d.Term, d.Attempt, d.Tell, d.History = store.Term{Epoch: max(d.Highest, seen.Epoch), Index: t.Index}, nil, nil, History{}
}
