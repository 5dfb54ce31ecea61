package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// This file keeps the list of a desktop's twins, and rivals.go decides between them (N6).
// Protocol version 5 decided by dates of use and of moves instead. Its stored entries still replay through NoteTwin and SettleTwin.

// A Twin says that another site may have a desktop of this one's name.
type Twin struct {
	Site  cluster.Site
	Epoch cluster.Epoch // in which it was last seen there

	// Fresh means that this site had just restarted, so that the rest of its ledger is old if this desktop is stale.
	Fresh bool `cbor:",omitempty"`
}

// Twin returns what is recorded of a twin at the site.
func (h *History) Twin(at cluster.Site) (Twin, bool) {
	if i := slices.IndexFunc(h.Twins, func(t Twin) bool { return t.Site == at }); i >= 0 {
		return h.Twins[i], true
	}
	return Twin{}, false
}

func (h *History) dropTwin(at cluster.Site) {
	h.Twins = slices.DeleteFunc(slices.Clone(h.Twins), func(t Twin) bool { return t.Site == at })
}

func (h *History) addTwin(twin Twin) {
	known, _ := h.Twin(twin.Site)
	h.dropTwin(twin.Site)
	h.Twins = append(h.Twins, Twin{twin.Site, max(twin.Epoch, known.Epoch), twin.Fresh || known.Fresh})
}

// MayBeTwin reports whether a sighting may be of a resident's twin, and so must not stop it, however late its epoch.
// Once no review is wary, a desktop has outranked every twin that has gone, so an erasure in a later epoch was its own.
func (s *State) MayBeTwin(seen Sighting) bool {
	d := s.Desktop(seen.Name)
	if !s.Guarded() || d.Presence != Resident || seen.Site == s.Site || seen.Site == "" || seen.Sole && seen.ID == d.Spec.ID {
		return false
	}
	return s.Directory.Review.TwinsPossible || len(d.Twins) > 0 || seen.Deleted && !seen.Sole && s.Version < Version4
}

// rivals reports whether a sighting in a site's answer to a review is such a one, and cannot be from the resident's own past.
func (s *State) rivals(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	if s.forked(by, seen) {
		return true
	} else if !s.MayBeTwin(seen) || s.LostSites[seen.Site] && seen.Epoch <= d.Outranks {
		return false
	}
	return d.Unproven != 0 && seen.Epoch > d.Unproven || s.Directory.Review.TwinsPossible && (seen.Epoch >= d.Sighting().Epoch || seen.Site == by && !seen.Deleted)
}

// forked reports whether the site that answers has a resident too, in an epoch that will make neither give way.
// Their ledgers are then from two histories, as when a restore brings back a move that an earlier one undid.
func (s *State) forked(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	both := d.Presence == Resident && seen.ID == d.Spec.ID && seen.Site == by && !seen.Deleted
	return s.Version == Version5 && both && (seen.Claimed && seen.Epoch < d.Unproven || d.Unproven != 0 && seen.Epoch == d.Unproven)
}

// undead reports whether a wary review has found that a resident which has run since was erased: here, in entries that were lost, or by the site that answers, which had ruled a twin out.
func (s *State) undead(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	erased := seen.Deleted && (seen.Site == s.Site && seen.Epoch >= d.Sighting().Epoch || seen.Site == by && seen.Sole)
	return s.Directory.Review.TwinsPossible && d.Presence == Resident && d.Unproven == 0 && erased && seen.ID == d.Spec.ID
}

// NoteTwin records that the site of the sighting has, or had, a desktop with a resident's name.
type NoteTwin struct{ Sighting }

func (NoteTwin) needs() int { return GuardedSince }

func (c NoteTwin) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		switch _, known := d.Twin(c.Site); {
		case t.Version < Version5 || known || c.ID != d.Spec.ID:
		case !c.Deleted && t.Version >= Version6:
			if t.MayBeStale(d) {
				d.hold()
			}
		case !c.Deleted:
			if d.Unmatched = d.Unmatched || d.Held; d.Held && c.outlives(d) && !t.Directory.Review.TwinsPossible {
				d.TwinInUseAt = c.Site
			}
		case d.InUse():
			t.halt(d, fmt.Sprintf("site %s has erased it, or a twin of it, in protocol version 2", c.Site))
		}
		d.addTwin(Twin{c.Site, c.Epoch, d.Unproven != 0})
		return nil
	})
}

// outlives reports whether the twin has been used since the desktop last left the twin's site.
func (c NoteTwin) outlives(d *Desktop) bool {
	return c.InUse && (c.Idle.IsZero() || !d.exit(c.Site).At.After(c.Idle))
}

// ActionOpenDisk is that of the event with which an operator opens a desktop's disk.
const ActionOpenDisk = "disk.open"

func (t *txn) followIdle(old, d *Desktop) {
	if d.Presence != Resident || !d.Stopped || t.Version >= Version6 {
		d.Idle = time.Time{}
	} else if t.Version >= Version5 && (old.Presence != Resident || !old.Stopped) {
		d.Idle = t.now
	}
}

// followOpening counts an open disk as a use, since it can be written while its desktop is stopped.
func (t *txn) followOpening(e Event) {
	if e.Action == ActionOpenDisk && !t.Desktop(e.Subject).Idle.IsZero() {
		_ = t.edit(e.Subject, func(d *Desktop) error {
			d.Idle = t.now
			return nil
		})
	}
}

// An Exit is a move by which a desktop left a site. Its time is by that site's clocks.
type Exit struct {
	Move string
	At   time.Time
}

// exit returns the latest that is on record.
func (h *History) exit(from cluster.Site) Exit {
	for _, m := range slices.Backward(h.Moves) {
		if m.Outcome == Arrived && m.From == from && m.To != from {
			return Exit{m.ID, m.Requested}
		}
	}
	return Exit{}
}

// missed reports whether a resident's site let it go after it had last come there, in entries that the ledger has lost.
func (d *Desktop) missed(exit Exit) bool {
	if m := d.Move(exit.Move); exit.Move == "" || m != nil && m.Outcome == Arrived {
		return false
	}
	for _, m := range slices.Backward(d.Moves) {
		if m.Outcome == Arrived && m.From != m.To {
			return exit.At.After(m.Ended)
		}
	}
	if len(d.Moves) >= keptMoves { // its arrival may have been forgotten
		return !exit.At.Before(d.Moves[0].Requested)
	}
	// It was created here, unless a recovery has begun its history again.
	mark := d.Marks[aspectDeletion]
	return d.Revival.Epoch == 0 && (mark.Revision < epochLead || mark.Action == "site.recover")
}

// SettleTwin is the word of a site that may have had a resident's twin. If it has a desktop of the name, Exit is when that last left this site.
type SettleTwin struct {
	By cluster.Site
	Sighting
	Exit Exit `cbor:",omitzero"`

	// Contests means that this desktop's own Exit has not shown that one to be stale.
	Contests bool `cbor:",omitempty"`
}

func (SettleTwin) needs() int { return GuardedSince }

func (c SettleTwin) owned() bool { return c.Site == c.By && !c.Deleted }

func (c SettleTwin) showsStale(d *Desktop) bool { return d.TwinInUseAt == c.By || d.missed(c.Exit) }

// Decides reports whether the word changes anything. That the twin has gone waits for a review, which may yet show this desktop to be stale.
func (c SettleTwin) Decides(s *State) bool {
	d := s.Desktop(c.Name)
	if _, ok := d.Twin(c.By); !ok || d.Attempt != nil {
		return false
	} else if c.owned() {
		return s.Version < Version6 && c.ID == d.Spec.ID && (c.showsStale(d) || s.Version >= Version4 && s.Directory.Review.Round == 0 && c.Contests != (d.Contested == c.By))
	}
	ownPast := s.Version >= Version6 && c.Site == s.Site && !c.Deleted && c.Epoch <= d.Unproven
	return c.leadsOn(s) || s.Directory.Review.Round == 0 || ownPast
}

func (c SettleTwin) leadsOn(s *State) bool {
	twin, _ := s.Desktop(c.Name).Twin(c.By)
	return !c.Deleted && c.Site != s.Site && c.Epoch > twin.Epoch
}

func (c SettleTwin) apply(t *txn) error {
	if !c.Decides(t.State) {
		return ErrStale
	}
	twin, _ := t.Desktop(c.Name).Twin(c.By)
	if c.owned() && !c.showsStale(t.Desktop(c.Name)) {
		return t.edit(c.Name, c.contest(t))
	} else if c.owned() {
		c.Epoch = max(c.Epoch, t.Desktop(c.Name).Sighting().Epoch) // or a review would take others' news of this one for a desktop that was forgotten
		t.liftFor(twin)
		t.surrender(c.Sighting)
		return nil
	}
	leadsOn := c.leadsOn(t.State)
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Contested == c.By {
			d.Contested = ""
		}
		if d.TwinInUseAt == c.By && leadsOn {
			d.TwinInUseAt = c.Site
		} else if d.TwinInUseAt == c.By {
			d.TwinInUseAt = ""
		}
		if d.dropTwin(c.By); leadsOn {
			d.addTwin(Twin{c.Site, c.Epoch, twin.Fresh})
			return nil
		}
		if t.Vanished(c.By) { // that may have been the real one, whose checkpoints are its last copies
			t.rewind(d)
		}
		if c.Site != t.Site || c.Epoch > d.Sighting().Epoch {
			twin.Epoch = max(twin.Epoch, c.Epoch)
		}
		t.prevail(d, twin)
		return nil
	})
}

// liftFor comes before a desktop gives way to a twin.
func (t *txn) liftFor(twin Twin) {
	if review := t.Directory.Review; twin.Fresh {
		if t.lift(); review.Round == 0 {
			t.Directory.Review = review
		}
	}
}

// contest stops a desktop that nothing tells from its twin, whose site does the same, until an operator has deleted one of them.
func (c SettleTwin) contest(t *txn) func(*Desktop) error {
	return func(d *Desktop) error {
		if d.Contested = ""; !c.Contests {
			return nil
		}
		d.Contested, d.PoweredOff, d.Unmatched = c.By, false, false
		t.note(Event{Action: "desktop.contested", Subject: d.Name, Detail: fmt.Sprintf("site %s has it too, and nothing shows which is stale", c.By)})
		return t.power(d, false)
	}
}

func (d *Desktop) errUnmatched() error {
	return fmt.Errorf("site %s may have the desktop too: once this site is upgraded, see 'driftdesk desktop choose'", d.Twins[0].Site)
}

// ErrContested refuses to start a desktop that nothing tells from its twin.
var ErrContested = errors.New("is at two sites, and nothing shows which of the two is stale")

func (d *Desktop) errIfContested() error {
	if _, ok := d.Twin(d.Contested); !ok {
		return nil
	}
	return fmt.Errorf("desktop %s %w: see 'driftdesk desktop choose'", d.Name, ErrContested)
}

// prevail has every site take a resident's word over that of a twin which has gone, once it has no other.
func (t *txn) prevail(d *Desktop, gone Twin) {
	if len(d.Twins) > 0 {
		return
	}
	if d.Unmatched = false; gone.Epoch >= d.Sighting().Epoch {
		d.Highest = max(d.Highest, gone.Epoch) + epochLead
		d.Outranks = d.Highest
		t.note(Event{Action: "desktop.prevailed", Subject: d.Name, Detail: fmt.Sprintf("site %s no longer has a desktop of this name", gone.Site)})
	}
	t.tellAll(d)
}
