package ledger

// Uplink is what an operator has said about the site's link to the others.
type Uplink struct {
	Mbit        float64 // each way; zero leaves it to the nodes' files
	DownMbit    float64 `cbor:",omitempty"` // inwards, in place of that
	NoCopyAhead bool
	NoMoveAhead bool `cbor:",omitempty"`
}

// SetUplink changes the parts of it that are not nil.
type SetUplink struct {
	Mbit      *float64 // sets both ways
	DownMbit  *float64 `cbor:",omitempty"`
	CopyAhead *bool
	MoveAhead *bool `cbor:",omitempty"`
}

func (c SetUplink) needs() int {
	if c.DownMbit != nil || c.MoveAhead != nil {
		return Version6
	}
	return 0
}

func (c SetUplink) apply(t *txn) error {
	if c.Mbit != nil {
		t.Uplink.Mbit, t.Uplink.DownMbit = *c.Mbit, 0
	}
	if c.DownMbit != nil {
		t.Uplink.DownMbit = *c.DownMbit
	}
	if c.CopyAhead != nil {
		t.Uplink.NoCopyAhead = !*c.CopyAhead
	}
	if c.MoveAhead != nil {
		t.Uplink.NoMoveAhead = !*c.MoveAhead
	}
	if t.Version >= Version6 && (c.MoveAhead != nil || c.CopyAhead != nil) {
		t.review() // which calls moves ahead off, or has hosts begin them
	}
	return nil
}
