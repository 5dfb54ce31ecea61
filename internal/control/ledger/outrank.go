package ledger

// Outrank is another site's word that it has seen a resident here in an epoch which the ledger has not reached.
// A site that was restored in protocol version 2 held no review, and its desktops' news would be taken for late until their epochs had caught up (N6).
type Outrank struct{ Sighting }

func (Outrank) needs() int { return Version4 }

// IsNews reports whether the command would change anything. A desktop that may be a stale twin must not overrule the real one.
func (c Outrank) IsNews(s *State) bool {
	d := s.Desktop(c.Name)
	behind := d.Presence == Resident && d.Spec.ID == c.ID && c.Site == s.Site && !c.Deleted && c.Epoch > d.Sighting().Epoch
	return behind && s.Version >= Version4 && d.Attempt == nil && len(d.Twins) == 0 && s.Directory.Review.Round == 0
}

func (c Outrank) apply(t *txn) error {
	if !c.IsNews(t.State) {
		return ErrStale
	}
	return t.edit(c.Name, func(d *Desktop) error {
		d.Highest = max(d.Highest, c.Epoch) + epochLead
		d.Outranks, d.Rewound = d.Highest, max(d.Rewound, c.Rewound)
		t.rewind(d)
		t.announce(d)
		return nil
	})
}
