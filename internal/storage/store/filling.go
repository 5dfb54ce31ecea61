package store

// A store is filling if it has been given blocks since its position last moved, as while a replica catches up.
// Compaction loses the records that show this. So a segment that begins meanwhile has a first record that says so:
// one with no entries and no body, which needs its own segment.

// Filling reports whether the store is.
func (s *Store) Filling() bool { return s.filling.Load() }

// fills reports whether the store is filling after a record, whose body lies between the offsets. It comes before apply.
func (s *Store) fills(h head, body, end int64) bool {
	if len(h.entries) == 0 {
		return h.needs != 0 && body == end || s.Filling() && h.stamp.Position == s.stamp.Position
	}
	appended := int64(h.entries[0].offset) == body // and not summarised
	return h.stamp.Position == s.stamp.Position && (s.Filling() || appended || h.stamp == Stamp{})
}

// carryFilling begins the next segment. The caller holds writing.
func (s *Store) carryFilling(next *segment) error {
	if !s.Filling() {
		return nil
	}
	if err := next.Append(head{needs: next.last, stamp: s.stamp}.encode()); err != nil {
		return err
	}
	next.used = next.End()
	return next.Flush()
}
