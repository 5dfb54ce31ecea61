package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// checkCovered fails with ErrDamaged unless a rewrite can have left the covered segments. It needs no tag.
//
// If one store is copied over another, and their segments add up to a third, then either the copy's newest is covered, though
// it is not sealed, or one of the copy's follows one of the other's. In that case the copy has a covered one that ends in the same place.
// A rewrite that has no basis, from before 7abad894, proves nothing about what it covers.
func (s *Store) checkCovered(spans, covered []span) error {
	for _, old := range covered {
		was, _, err := s.summaryOf(old)
		if err != nil {
			return err
		}
		wide := spans[slices.IndexFunc(spans, func(wide span) bool { return wide.last >= old.last })]
		now, b, err := s.summaryOf(wide)
		if err != nil || b.end == 0 || wide.last == old.last && (!now.rewrites(was) || b.source != record.Checksum(was.encode())) {
			return cmp.Or(err, errMixed(s.dir))
		}
	}
	return nil
}

func errMixed(dir string) error {
	return fmt.Errorf("%w: the files of another store have been copied over those in %s", ErrDamaged, dir)
}

func (s *Store) summaryOf(name span) (head, basis, error) {
	log, err := record.OpenSealed(s.fs, name.path(s.dir))
	if err != nil {
		return head{}, basis{}, err
	}
	seg := &segment{Log: log}
	h, err := seg.summary()
	return h, seg.basis(), errors.Join(err, log.Close())
}

// rewrites reports whether the summary can be that of a run of segments which ended in last.
func (h head) rewrites(last head) bool {
	hashes := make(map[page.Number]page.Hash, len(last.entries))
	for _, e := range last.entries {
		hashes[e.number] = e.hash
	}
	return h.stamp == last.stamp && !slices.ContainsFunc(h.entries, func(e entry) bool {
		was, both := hashes[e.number]
		return both && e.hash != page.Absent && e.hash != was
	})
}
