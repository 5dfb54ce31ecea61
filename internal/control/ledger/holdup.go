package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// A Holdup is a host's word on what a desktop's disk requests wait for. It lapses with its epoch.
type Holdup struct {
	Epoch cluster.Epoch
	Cause string // follows "waits for"
}

// HeldUp returns what the desktop's disk requests wait for, if they do.
func (d *Desktop) HeldUp() string {
	if d.Presence != Resident || d.Holdup.Epoch != d.Epoch {
		return ""
	}
	return d.Holdup.Cause
}

// SetHoldup records one, or without a cause its end.
type SetHoldup struct {
	Name string
	Holdup
}

func (SetHoldup) needs() int { return GuardedSince }

func (c SetHoldup) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if d.Holdup = c.Holdup; c.Cause == "" {
			d.Holdup = Holdup{}
		}
		return nil
	})
}
