package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A site has gone back if it was restored, was recovered without nodes that may have had later entries, or finds that it lacks some (N13).
// Whatever the evidence, goBack gives up what may have been used since, and has all that may have been lost confirmed anew.
// TestEveryFieldOfADesktopHasAFateWhenItsSiteGoesBack says which is which.

const causeWentBack = "its site's ledger had gone back, and it may have woken meanwhile"

// A Relapse names one going back of a site. It is random, since a count would go back too.
type Relapse uint64

// Relapses are this site's latest, the sites that have yet to confirm hearing of it, and the latest that it has heard of from each.
type Relapses struct {
	Own   Relapse                  `cbor:",omitempty"`
	Owed  []cluster.Site           `cbor:",omitempty"` // replaced, never changed
	Heard map[cluster.Site]Relapse `cbor:",omitempty"`

	// Index is that of the entry which last added to Heard.
	Index uint64 `cbor:",omitempty"`
}

// followEvidence follows each entry, and comes before a review ends. So whatever discredits a review makes the site go back.
func (t *txn) followEvidence() {
	if r := t.Directory.Review; r.Round != 0 && r.Discredited() {
		t.goBack()
	}
}

// goBack acts once in each review.
func (t *txn) goBack() {
	r := &t.Directory.Review
	if t.Version < Version7 || r.WentBack {
		return
	}
	r.WentBack = r.Round != 0
	t.Relapses.Own, t.Relapses.Owed = Relapse(t.branchID("/relapse", t.Lineage.Tip())), without(t.Directory.Sites, t.Site)
	t.reprieveAll(func(*Desktop) bool { return true })
	t.editAll(func(d *Desktop) bool { return d.Presence != Unknown }, func(d *Desktop) {
		d.doubtOffsite(t.now)
		if !d.Dozing() { // which goes on in a process, or not at all
			d.Save = voided(d.Save)
		}
		if d.Attempt != nil {
			d.Attempt.History.Save = voided(d.Attempt.History.Save)
		}
		if !r.Old { // lift does the rest, if the sign comes to be proven
			return
		}
		if d.Stale = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.Stale, d.Former)))); d.Presence == Away && d.Attempt == nil && d.Recovery == nil {
			t.fenceKeeper(d)
		}
	})
}

func voided(s *Save) *Save {
	if s != nil {
		s = new(*s)
		s.Void = true
	}
	return s
}

// forfeitVoid follows each change of a record (Z4). An earlier version's other nodes have dropped the mark.
func (t *txn) forfeitVoid(d *Desktop) {
	switch {
	case d.Save == nil || !d.Save.Void:
	case t.Version < Version7:
		d.Save = new(*d.Save)
		d.Save.Void = false
	case d.Attempt == nil:
		t.forfeit(d, causeWentBack)
	}
}

func (d *Desktop) doubtOffsite(now time.Time) {
	if d.Offsite.Site != "" {
		d.Offsite = Offsite{At: now, Unconfirmed: d.Offsite.Site}
	}
}

// NoteRelapse is another site's word that it has gone back. No copy there counts until its desktop's host has confirmed it.
type NoteRelapse struct {
	Site    cluster.Site
	Relapse Relapse
}

func (NoteRelapse) needs() int { return Version7 }

func (c NoteRelapse) apply(t *txn) error {
	if r := &t.Relapses; r.Heard[c.Site] != c.Relapse {
		r.Heard, r.Index = with(r.Heard, c.Site, c.Relapse), t.Index
		t.editAll(func(d *Desktop) bool { return d.Offsite.Site == c.Site || slices.Contains(d.Standbys, c.Site) }, func(d *Desktop) {
			if d.Offsite.Site == c.Site {
				d.doubtOffsite(t.now)
			}
		})
	}
	return nil
}

// RelapseHeard records that a site has taken this one's word.
type RelapseHeard NoteRelapse

func (RelapseHeard) needs() int { return Version7 }

func (c RelapseHeard) apply(t *txn) error {
	if c.Relapse != t.Relapses.Own {
		return ErrStale
	}
	t.Relapses.Owed = without(t.Relapses.Owed, c.Site)
	return nil
}
