package ledger

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
)

// ErrIfHeld says why no other site may be told of a desktop, or sent it, for now.
func (s *State) ErrIfHeld(d *Desktop) error {
	if !d.Held {
		return s.ErrIfSuspended(d)
	}
	if err := s.errIfUnchosen(d); err != nil {
		return err
	}
	awaited := s.Directory.Awaited
	switch {
	case d.Rivalled:
		awaited = []cluster.Site{d.Twins[0].Site}
	case s.Reclaims(d):
		awaited = []cluster.Site{s.Registrar(d.Name)}
	case len(awaited) == 0:
		awaited = []cluster.Site{d.Rumour.Site}
	}
	return fmt.Errorf("site %s has restarted, and waits for %s to confirm that it still owns the desktop", s.Site, prose.Enumerate(awaited))
}

// Holding returns the names of the desktops that are Held.
func (s *State) Holding() []string { return s.matching(func(d *Desktop) bool { return d.Held }) }

// MayBeStale reports whether a desktop may have left, or its tokens ended, in entries that were lost. It then does not boot, and lets no user in (N5, N7).
func (s *State) MayBeStale(d *Desktop) bool {
	r := s.Directory.Review
	cleared := r.OperatorSaidNotRestored || r.Vouched && len(s.awaited(d.Bound)) == 0
	return d.Held && (!cleared || r.Discredited() || s.Version < Version5 || d.inQuestion())
}

// Stilled reports whether a desktop that has started must stand still, with its memory, since it MayBeStale.
func (s *State) Stilled(d *Desktop) bool {
	return (s.Directory.Review.Partial || d.Lingering == d.Epoch || d.inQuestion()) && d.Started && !d.Stopped && s.MayBeStale(d)
}

// ErrIfMayBeStale says why a desktop that is due to run must wait for other sites, if it must.
func (s *State) ErrIfMayBeStale(d *Desktop) error {
	switch {
	case d.Presence != Resident || d.Started && !s.Stilled(d) || d.Stopped:
	case s.MayBeStale(d):
		return s.ErrIfHeld(d)
	case d.Provisional != nil:
		return errProvisional
	case d.Unmatched && len(d.Twins) > 0:
		return d.errUnmatched()
	}
	return nil
}

// ErrIfDiskMayBeStale is ErrIfMayBeStale for a desktop's disk, which an operator can open while it is stopped too.
func (s *State) ErrIfDiskMayBeStale(d *Desktop) error {
	switch {
	case !d.Stopped:
	case s.MayBeStale(d):
		return s.ErrIfHeld(d)
	case d.Provisional != nil:
		return errProvisional
	case d.Unmatched && len(d.Twins) > 0:
		return d.errUnmatched()
	}
	return s.ErrIfMayBeStale(d)
}

// touchHeld has the hosts of held desktops look at them again.
func (t *txn) touchHeld() {
	t.changed = append(t.changed, t.Holding()...)
	t.editAll(func(d *Desktop) bool { return d.Stood != 0 && !t.MayBeStale(d) }, func(d *Desktop) { d.Stood = 0 })
}
