package ledger

// Uplink is what an operator has said about the site's link to the others.
type Uplink struct {
	Mbit        float64 // each way; zero leaves it to the nodes' files
	NoCopyAhead bool
}

// SetUplink changes the parts of it that are not nil.
type SetUplink struct {
	Mbit      *float64
	CopyAhead *bool
}

func (c SetUplink) apply(t *txn) error {
	if c.Mbit != nil {
		t.Uplink.Mbit = *c.Mbit
	}
	if c.CopyAhead != nil {
		t.Uplink.NoCopyAhead = !*c.CopyAhead
	}
	return nil
}
