package ledger

// Barrier changes nothing. Once it is applied, its proposer's copy holds all that was committed before it was proposed.
type Barrier struct{}

func (Barrier) apply(*txn) error { return nil }
