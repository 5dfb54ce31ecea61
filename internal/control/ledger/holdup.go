package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// A Holdup is a host's word on what keeps a desktop from running. It lapses with its epoch.
type Holdup struct {
	Epoch cluster.Epoch
	Cause string // of its disk requests; follows "waits for"
	Guest string `cbor:",omitempty"` // as guest.Control's Trouble gives it

	// Loop is the trouble of a desktop whose processes keep ending. It alone outlasts the epoch, since each of them has its own.
	Loop string `cbor:",omitempty"`
}

// CrashLoop returns the trouble of a desktop whose processes keep ending, even while one of them runs.
func (d *Desktop) CrashLoop() string {
	if d.Presence != Resident || d.Stopped {
		return ""
	}
	return d.Holdup.Loop
}

// HeldUp returns what the desktop's disk requests wait for, if they do.
func (d *Desktop) HeldUp() string {
	if d.Presence != Resident || d.Holdup.Epoch != d.Epoch {
		return ""
	}
	return d.Holdup.Cause
}

// GuestTrouble returns why the desktop's process does not run although it may, if it does not.
func (d *Desktop) GuestTrouble() string {
	if d.Presence != Resident || d.Stopped || d.Holdup.Epoch != d.Epoch {
		return ""
	}
	return d.Holdup.Guest
}

// The actions of the events with which a guest's trouble begins and ends.
const (
	ActionHeld    = "desktop.held"
	ActionRunning = "desktop.running"
)

// SetHoldup records one, or without a cause its end.
type SetHoldup struct {
	Name string
	Holdup
}

func (c SetHoldup) needs() int {
	if c.Loop != "" {
		return Version5
	}
	if c.Guest != "" {
		return Version4
	}
	return GuardedSince
}

func (c SetHoldup) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		switch was := d.GuestTrouble(); {
		case c.Guest == was || d.Stopped:
		case c.Guest != "":
			t.note(Event{Action: ActionHeld, Subject: d.Name, Detail: c.Guest})
		default:
			t.note(Event{Action: ActionRunning, Subject: d.Name, Detail: "it was held because " + was})
		}
		if d.Holdup = c.Holdup; c.Cause == "" && c.Guest == "" && c.Loop == "" {
			d.Holdup = Holdup{}
		}
		return nil
	})
}
