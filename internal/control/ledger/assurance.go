package ledger

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A replica whose machine has rebooted is unlisted only because its disk may have gone back. An operator may know that it has not (Q3).

// Assure is an operator's word that no disk had gone back when the daemons started that had joined by Index, in the Era.
type Assure struct {
	Era   Era
	Index uint64
}

func (Assure) needs() int { return Version6 }

// Assurance returns that word for the daemons that have joined so far.
func (s *State) Assurance() Assure { return Assure{s.Witnessing.Era, s.Index} }

func (c Assure) apply(t *txn) error {
	if c.Era != t.Witnessing.Era {
		return fmt.Errorf("the restart of site %s %w: look at it again before you repeat the order", t.Site, ErrOvertaken)
	}
	t.Witnessing.Assured = max(t.Witnessing.Assured, min(c.Index, t.Index))
	return nil
}

// Assured reports whether that word covers a node's present daemon, and nothing has shown it to be false.
func (s *State) Assured(node cluster.Node) bool {
	joined := s.Nodes[node].Joined
	return joined != 0 && joined <= s.Witnessing.Assured && !s.Directory.Review.Discredited()
}
