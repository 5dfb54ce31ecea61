package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Rehearse returns the node that would take a desktop if it were moved here now, or the refusal. The state is as before afterwards.
// For a move inside the site, c.On is the node.
func (s *State) Rehearse(c Keep, now time.Time) (cluster.Node, error) {
	old := s.Desktop(c.Name)
	s.count(old, -1)
	defer s.count(old, 1)
	t, d := &txn{State: s, now: now}, old.clone()
	if c.Site != s.Site {
		return c.change(t, d)
	}
	if err := t.targets(d, c.On); err != nil {
		return "", err
	}
	return c.On, t.seat(d, c.On, d.Replicas)
}

// Obstacle says why a desktop could not move here from another site now. Its room is checked only if the record has its size.
func (s *State) Obstacle(d *Desktop, now time.Time) error {
	if err := cmp.Or(s.Pause.Err(s.Site), s.Receives(WholeSite)); err != nil || d.Presence != Away || d.Attempt != nil || d.Spec.MemoryBytes == 0 {
		return cmp.Or(err, s.ShortfallAhead(d, "", true))
	}
	chosen, err := s.Rehearse(Keep{Sighting: d.Sighting(), Spec: d.Spec, Worth: Coming}, now)
	// The next keeper does not fetch from this one, so its own copy of the memory, which may be much older, is what counts.
	if keeper := d.Host.Node; err == nil && chosen != keeper && s.Ailing(keeper) && !s.Nodes[keeper].Ailment.OfDisk() {
		return fmt.Errorf("its keeper %s %s, and has yet to be replaced", keeper, Causes[s.Nodes[keeper].Ailment.Cause])
	}
	return cmp.Or(err, s.ShortfallAhead(d, "", true))
}

// Uses reports whether an image or a desktop's disk at this site has the layer, so that some node here should.
// A pushed image does not count, since it is named before its layers come.
func (s *State) Uses(layer page.Hash) bool {
	for _, image := range s.Images {
		if !image.Pushed && slices.Contains(image.Layers, layer) {
			return true
		}
	}
	return len(s.matching(func(d *Desktop) bool { return len(d.Replicas) > 0 && slices.Contains(d.Spec.Layers, layer) })) > 0
}
