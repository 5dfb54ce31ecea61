package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Among three sites a desktop may move to either other while the third is down, so a restart must hear from both.
// But once one is silent, the other becomes the only witness: no desktop leaves unknown to it, and its answer is enough (W5).

// OtherTwo returns the other sites of a cluster of three, and otherwise nothing.
func (s *State) OtherTwo() []cluster.Site {
	if others := Except(s.Directory.Sites, s.Site); len(others) == 2 && s.Version >= Version6 {
		return others
	}
	return nil
}

// onlyWitness returns the rightful witnesses of a site that has too few others for any to be spared.
func (s *State) onlyWitness() []cluster.Site {
	if only := s.Witnessing.Only; slices.Contains(s.OtherTwo(), only) {
		return []cluster.Site{only}
	}
	return nil
}

// RelyOn asks for a site to be the only witness, or with none for that to end.
type RelyOn struct{ Site cluster.Site }

func (RelyOn) needs() int { return Version6 }

func (c RelyOn) apply(t *txn) error {
	w := &t.Witnessing
	if w.Only == c.Site || t.Unconfirmed() {
		return ErrStale
	}
	w.Only, w.View = c.Site, 0 // so that only a later serial hands over
	t.appoint()
	return nil
}
