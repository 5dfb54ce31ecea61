package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// In a cutover onto a pair of replicas, the source's ledger decides between these two commands.

// Withdraw closes an outbound attempt as STAYED, on the NO of the pair's host (P2).
type Withdraw struct {
	Name  string
	Epoch cluster.Epoch
}

func (Withdraw) needs() int { return GuardedSince }

func (c Withdraw) apply(t *txn) error {
	if a := t.Desktop(c.Name).Attempt; a == nil || a.Epoch != c.Epoch || a.Ceded {
		return ErrStale
	}
	return Close{Name: c.Name, Epoch: c.Epoch}.apply(t)
}

// Cede makes sure that the source never withdraws from an attempt, unless it has (P3).
type Cede struct {
	Name  string
	Epoch cluster.Epoch
}

func (Cede) needs() int { return GuardedSince }

func (c Cede) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Highest = max(d.Highest, c.Epoch); d.Attempt != nil && d.Attempt.Epoch == c.Epoch {
			d.Attempt.Ceded = true
		}
		return nil
	})
}

// Pairs reports whether a desktop from another site may cut over onto so many replicas by P1 to P3, if that site's ledger knows them.
func (s *State) Pairs(d *Desktop, replicas int) bool {
	return s.Guarded() && d.Presence != Resident && replicas == Replication-1
}
