package ledger

import "fmt"

// Vouch is an operator's word that the restart which began the review of Round was no restore (N5).
type Vouch struct{ Round uint64 }

func (Vouch) needs() int { return GuardedSince }

func (c Vouch) apply(t *txn) error {
	r := &t.Directory.Review
	if r.Round == 0 {
		return nil
	} else if r.Round != c.Round || !t.TakesWord() {
		return fmt.Errorf("the review of site %s %w: look at it again before you repeat the order", t.Site, ErrOvertaken)
	}
	if t.Version >= Version5 {
		r.OperatorSaidNotRestored = true
		t.touchHeld()
		return nil
	}
	r.Vouched = true
	t.editAll(func(d *Desktop) bool { return d.Held }, func(d *Desktop) { d.Held = false })
	return nil
}

// TakesWord reports whether a Vouch would count. A ledger that was only forced is Old, and may yet have lost nothing.
func (s *State) TakesWord() bool {
	r := s.Directory.Review
	return !r.Discredited() && (!r.Old || s.Version >= Version5)
}
