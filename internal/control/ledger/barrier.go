package ledger

import "slices"

// Barrier changes nothing. Once it is applied, its proposer's copy holds all that was committed before it was proposed.
type Barrier struct{}

func (Barrier) apply(*txn) error { return nil }

// Once is a Barrier that is refused with ErrExists if it has been applied already, so that its order's event is not recorded twice.
type Once struct{ ID string }

// keptOnces outlasts the reboot of a node that has yet to remove an event's file.
const keptOnces = 1024

func (Once) needs() int { return Version5 }

func (c Once) apply(t *txn) error {
	if slices.Contains(t.AppliedOrderIDs, c) {
		return ErrExists
	}
	t.AppliedOrderIDs = append(slices.Clip(keepLast(t.AppliedOrderIDs, keptOnces-1)), c)
	return nil
}
