package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A desktop that is asleep is a stopped one that has a Save. So it fails over, is drained and moves as those do, with no process.
// In all that concerns its memory it counts as running: that is held for it, and whatever would end a running desktop's voids its save (Z1 to Z5).

// Why an order about sleep is refused.
var (
	ErrAsleep      = errors.New("is asleep, and its saved memory belongs to its disk and hardware as they are: wake it, or stop it to give that memory up")
	ErrCannotSleep = errors.New("cannot go to sleep")
)

// LongestVigil is the longest that one order keeps a desktop awake.
const LongestVigil = 7 * 24 * time.Hour

// Slumber is the part of a History that is about sleep. It is kept from Version6 on.
type Slumber struct {
	SleepAfter time.Duration `cbor:",omitempty"` // of idleness, in the time of day; zero for never
	AwakeUntil time.Time     `cbor:",omitzero"`  // before which it does not sleep unasked
	WokeAt     time.Time     `cbor:",omitzero"`

	// Save is set from late in a Doze until the Start of the epoch that continues it. It is replaced, never changed.
	Save *Save `cbor:",omitempty"`
}

// A Save is a desktop's memory, which has not run since, and the one disk on which it may.
type Save struct {
	Memory, Disk page.Hash
	Accelerator  string        `cbor:",omitempty"` // that its guest booted with
	Epoch        cluster.Epoch // in which it last ran
	At           time.Time

	// Void means that it may have been used in entries that are lost. It is given up as soon as no attempt is open.
	Void bool `cbor:",omitempty"`
}

// A Doze is a running desktop's going to sleep. Its process stays paused until the ledger has ended that, one way or the other (Z1).
type Doze struct {
	Index uint64 // of the entry that began it; zero once it has ended
	Epoch cluster.Epoch

	// Failure says why it ended with the desktop awake, and Failed when.
	Failure string    `cbor:",omitempty"`
	Failed  time.Time `cbor:",omitzero"`
}

// Dozing reports whether the desktop is going to sleep.
func (d *Desktop) Dozing() bool { return d.Doze.Index != 0 }

// Asleep reports whether the desktop has a save in place of a process.
func (d *Desktop) Asleep() bool { return d.Save != nil && d.Stopped }

// Waking reports whether the epoch will continue from a save, and has yet to start.
func (d *Desktop) Waking() bool { return d.Save != nil && !d.Stopped && !d.Dozing() }

// Off reports whether the desktop is stopped, and has no memory.
func (d *Desktop) Off() bool { return d.Stopped && d.Save == nil }

// hasMemory reports whether the desktop has memory that has run, in a process or in a save.
func (d *Desktop) hasMemory() bool { return d.Started && !d.Stopped || d.Save != nil }

// ErrIfAsleep returns an error that wraps ErrAsleep while the desktop has a save, or is making one.
func (d *Desktop) ErrIfAsleep() error {
	if d.Save != nil || d.Dozing() {
		return fmt.Errorf("desktop %s %w", d.Name, ErrAsleep)
	}
	return nil
}

// ErrIfNoSleep returns an error that wraps ErrTooNew while some node of the site knows nothing of sleep.
func (s *State) ErrIfNoSleep() error { return s.admits(Version6) }

// Sleep begins a doze, or takes a waking back. It does nothing to a desktop that is in a doze, or asleep.
type Sleep struct {
	Name  string
	Token pki.TokenID `cbor:",omitzero"` // of who asks

	// Idle, unless it is zero, makes this the word of the host of that epoch that the desktop has been idle for its SleepAfter.
	Idle cluster.Epoch `cbor:",omitempty"`
}

func (Sleep) needs() int { return Version6 }

func (c Sleep) charge(d *Desktop, now time.Time) error {
	return PowerCycle{Token: c.Token}.charge(d, now)
}

func (c Sleep) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if c.Idle != 0 && (!d.HostedBy(t.by) || d.Epoch != c.Idle || d.SleepAfter == 0 || t.now.Before(d.AwakeUntil)) {
			return ErrStale
		}
		if d.Dozing() || d.Asleep() {
			return nil
		}
		if err := c.charge(d, t.now); err != nil {
			return err
		}
		if d.Waking() && c.Idle == 0 { // so that one which cannot wake here can be moved
			d.Stopped, d.Crowded, d.Unbootable = true, false, nil
			d.renew(t.Index)
			return nil
		}
		if m := d.Pending(); m != nil && m.Kind.Unasked() && c.Idle == 0 {
			d.end(t.now, Cancelled, "it was told to sleep")
		}
		if err := t.ErrIfSleepless(d); err != nil {
			return err
		}
		d.Doze = Doze{Index: t.Index, Epoch: d.Epoch}
		return nil
	})
}

// ErrIfSleepless says why a resident cannot go to sleep now, if it cannot.
func (s *State) ErrIfSleepless(d *Desktop) error {
	if why := s.whySleepless(d); why != "" {
		return fmt.Errorf("desktop %s %w: %s", d.Name, ErrCannotSleep, why)
	}
	return nil
}

func (s *State) whySleepless(d *Desktop) string {
	switch {
	case d.Stopped || !d.Started || d.Revoked:
		return "it is not running"
	case d.Pending() != nil || d.Attempt != nil:
		return "it is moving"
	case s.MayBeStale(d):
		return "its site waits for word from others"
	case len(s.Bedsides(d)) < SaveCopies:
		return "no second node is up to keep its memory"
	}
	return ""
}

// Saved is a host's word that it has a verified copy of the memory of a doze, whose process and disk have been still since before it was read.
type Saved struct {
	Name string
	Doze uint64
	Save Save
}

func (Saved) needs() int { return Version6 }

func (c Saved) apply(t *txn) error {
	return t.editHosted(c.Name, c.Save.Epoch, func(d *Desktop) error {
		if !d.Dozing() || d.Doze.Index != c.Doze || d.Save != nil {
			return ErrStale
		}
		c.Save.At = t.now
		d.Save, d.Bed = &c.Save, Bed{Root: c.Save.Memory, Holders: []cluster.Member{t.by}, Changed: t.Index}
		return nil
	})
}

// FailDoze is a node's word that the memory of a doze cannot be saved. The process goes on.
type FailDoze struct {
	Name string
	Doze uint64
	Why  string
}

func (FailDoze) needs() int { return Version6 }

func (c FailDoze) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		if !d.Dozing() || d.Doze.Index != c.Doze {
			return ErrStale
		}
		t.note(Event{Action: "desktop.sleep-failed", Subject: d.Name, Detail: c.Why})
		t.endDoze(d, c.Why)
		return nil
	})
}

// Rouse wakes a desktop that is asleep or going to sleep, and does nothing to any other.
type Rouse struct {
	Name string
	Why  string // such as "for a connection"
}

func (Rouse) needs() int { return Version6 }

func (c Rouse) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		t.rouse(d, c.Why)
		return nil
	})
}

// rouse is never refused for want of room, which has been held. A host that lacks it after a failover yields the desktop (D6).
func (t *txn) rouse(d *Desktop, why string) {
	switch {
	case d.Dozing():
		t.endDoze(d, "it was woken "+why)
	case d.Asleep():
		t.note(Event{Action: "desktop.waking", Subject: d.Name, Detail: why})
		d.Stopped = false
		d.renew(t.Index)
		d.Crowded = !d.Recovering() && !t.CanBoot(d.Host.Node, d)
	}
}

func (t *txn) endDoze(d *Desktop, why string) {
	d.Doze, d.Save = Doze{Epoch: d.Doze.Epoch, Failure: why, Failed: t.now}, nil
}

// forfeit reboots a desktop whose memory must not go on, whether that is in a process or in a save.
func (t *txn) forfeit(d *Desktop, cause string) {
	t.rouse(d, "since "+cause)
	d.Save, d.Outage = nil, Stall{Ended: t.now, Cause: cause, Rebooted: true}
	d.renew(t.Index)
}

// forfeitPredecessors follows a change of user that did not say whether the memory goes with it.
func (t *txn) forfeitPredecessors(d *Desktop) {
	if d.Save != nil && !d.Dozing() {
		t.forfeit(d, causePredecessor)
	}
}

// followSleep keeps Z1 to Z4 through every other change of a record.
func (t *txn) followSleep(old, d *Desktop) {
	switch {
	case !d.Dozing():
	case d.Presence != Resident || d.Epoch != d.Doze.Epoch || d.Revoked:
		t.endDoze(d, "it was stopped or rebooted first")
	case t.whySleepless(d) != "":
		t.endDoze(d, t.whySleepless(d))
	case len(d.Bed.Holders) >= SaveCopies && d.Save != nil:
		t.note(Event{Action: "desktop.asleep", Subject: d.Name})
		d.Doze, d.Stopped = Doze{}, true
		d.renew(t.Index)
	}
	if !d.InUse() {
		d.Save = nil
	}
	t.forfeitVoid(d)
	if d.Save != nil && !d.Dozing() { // it has no process to lose with its host
		d.Outage = Stall{}
	}
	t.followBed(old, d)
}

// SetSleepAfter says after how much idleness a desktop sleeps, or with zero that it never does unasked.
type SetSleepAfter struct {
	Name  string
	After time.Duration
}

func (SetSleepAfter) needs() int { return Version6 }

func (c SetSleepAfter) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		d.SleepAfter = c.After
		return nil
	})
}

// StayAwake keeps a desktop from sleeping unasked for a time, and wakes it. A time of zero ends that.
type StayAwake struct {
	Name  string
	For   time.Duration
	Token pki.TokenID `cbor:",omitzero"` // of who asks
}

func (StayAwake) needs() int { return Version6 }

func (c StayAwake) charge(d *Desktop, now time.Time) error {
	return Book{Token: c.Token}.charge(d, now)
}

func (c StayAwake) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := c.charge(d, t.now); err != nil {
			return err
		}
		if d.AwakeUntil = (time.Time{}); c.For > 0 {
			d.AwakeUntil = t.now.Add(c.For)
			t.rouse(d, "to stay awake")
		}
		return nil
	})
}
