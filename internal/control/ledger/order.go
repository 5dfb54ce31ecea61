package ledger

import (
	"errors"
	"fmt"
	"maps"
	"time"
)

// An order can be held up for any length of time: in a network, in a daemon that is paused, or in the queue of a node that
// has lost its quorum. By then its sender may have given up, and others may have acted. So an order says what its sender saw,
// and the ledger keeps a mark of the latest order for each aspect of a desktop, and for each of the site's settings.
// An order is refused if another has since changed what it depends on. Reboots, failovers and drains' moves are no orders, and cancel none.

// revisionsSince is the version from which a ledger keeps revisions.
const revisionsSince = 2

// ErrOvertaken refuses an order for good, since its subject is no longer as its sender saw it.
var ErrOvertaken = errors.New("has changed since the order was given")

// An Order is a command that someone asked for. Its event is recorded in the same entry, unless the command is refused.
type Order struct {
	Command
	Event Event

	DesktopID string // if the event's subject is a desktop
	Seen      *Seen  // without which the order holds for its subject in any state
}

// Seen is what the sender of an order knew of its subject.
type Seen struct {
	Revision uint64    // a desktop's, or the Index of a site's ledger; zero for a site that did not answer
	At       time.Time `cbor:",omitzero"` // by the clock of the node that answered
}

// Undated is what counts for a desktop: of two orders that saw the same revision, the second to arrive is refused. It may be nil.
func (s *Seen) Undated() *Seen {
	if s == nil {
		return nil
	}
	return &Seen{Revision: s.Revision}
}

// A mark is the latest order that changed an aspect or a setting.
type mark struct {
	Revision uint64    `cbor:"1,keyasint"` // that it gave the desktop or the site
	Looked   time.Time `cbor:"2,keyasint"` // its Seen.At
	Digest   uint64    `cbor:"3,keyasint"`
	Action   string    `cbor:"4,keyasint"`
	Unseen   bool      `cbor:"5,keyasint,omitempty"` // its sender could not reach the site
	Saw      uint64    `cbor:"6,keyasint,omitempty"` // its Seen.Revision, for a desktop

	// Idle counts the revisions back to the aspect's latest order that started, stopped, deleted, restored or refitted the desktop.
	Idle uint64 `cbor:"7,keyasint,omitempty"`

	// Counted means that changes of host raise the revision, as they do from protocol version 5 on. So whoever saw more looked later.
	Counted bool `cbor:"8,keyasint,omitempty"`
}

// acted reports whether an order for the mark's aspect has had an effect since the desktop was seen.
func (m mark) acted(since *Seen) bool { return since != nil && m.Revision-m.Idle > since.Revision }

func (o Order) mark(revision uint64) mark {
	return mark{Revision: revision, Looked: o.Seen.At, Digest: o.digest(), Action: o.Event.Action}
}

func (o Order) digest() uint64 {
	return hashOf(o.Event.Action + "\n" + o.Event.Detail + "\n" + o.Event.Move)
}

// repeats reports whether the mark is of the same order, applied since the sender looked.
func (o Order) repeats(m mark) bool { return m.Revision > o.Seen.Revision && m.Digest == o.digest() }

// yields reports whether the mark was made since the sender looked. By the clock, the mark's sender must also have looked no earlier,
// which needs no clock if it saw more.
func (o Order) yields(m mark, byClock bool) bool {
	earlier := m.Saw <= o.Seen.Revision && m.Looked.Before(o.Seen.At) || m.Counted && m.Saw < o.Seen.Revision
	return m.Revision > o.Seen.Revision && (!byClock || !earlier)
}

// markHost sees to it that two senders who saw one revision had their dates from one node.
func (t *txn) markHost(old, d *Desktop) {
	moved := old.Presence == Resident && old.Host.Node != d.Host.Node || old.Presence != Resident && old.Attempt != nil
	if t.Version >= Version5 && d.Presence == Resident && moved {
		d.setMark(aspectHost, mark{Revision: d.Revision() + 1})
	}
}

func (m mark) refusal(subject string) error {
	return fmt.Errorf("%s %w, by a %s: look at it again before you repeat the order", subject, ErrOvertaken, m.Action)
}

// Revision counts the orders that have changed the desktop, and its changes of host.
func (h *History) Revision() (revision uint64) {
	for _, m := range h.Marks {
		revision = max(revision, m.Revision)
	}
	return revision
}

// Discontinued reports whether the desktop has been deleted, restored, recovered or rolled back since it was seen.
func (h *History) Discontinued(since *Seen) bool {
	return h.Marks[aspectDeletion].acted(since) || h.Marks[aspectDisk].acted(since)
}

// overtaker returns the first aspect that the order depends on and that has changed since the sender looked, if any.
func (o Order) overtaker(d *Desktop, g guard) aspect {
	for _, a := range g.dependsOn {
		// Dates, where a stored entry has them, rank requests for moves that cross.
		if o.yields(d.Marks[a], a == aspectMove) {
			return a
		}
	}
	return 0
}

// Overtaken returns an error that wraps ErrOvertaken if the order comes too late for the desktop. A repeat does not.
func (o Order) Overtaken(d *Desktop) error { return o.overtaken(d, guardOf(o.Command, Version7)) }

func (o Order) overtaken(d *Desktop, g guard) error {
	if o.DesktopID != "" && o.DesktopID != d.Spec.ID {
		return fmt.Errorf("desktop %s %w: the name now belongs to another desktop", d.Name, ErrOvertaken)
	}
	if o.Seen == nil || o.repeats(d.Marks[g.changes]) {
		return nil
	}
	if a := o.overtaker(d, g); a != 0 {
		return d.Marks[a].refusal("desktop " + d.Name)
	}
	return nil
}

func (o Order) apply(t *txn) error {
	if setting := t.settingOf(o.Command); setting != "" {
		return o.applyToSetting(t, setting)
	}
	d, g := t.Desktop(o.Event.Subject), guardOf(o.Command, t.Version)
	_, isBare := o.Command.(interface{ leavesOnlyAMark() })
	if t.Version < revisionsSince || d.Presence != Resident || d.Attempt != nil { // a desktop that may be elsewhere refuses the command itself
		o.Seen = nil
	} else if t.Version >= Version6 {
		o.Seen = o.Seen.Undated()
	}
	if err := o.overtaken(d, g); err != nil {
		if request, ok := o.Command.(RequestMove); ok && o.DesktopID == d.Spec.ID && o.overtaker(d, g) == aspectMove {
			return t.obey(lateMove(request), o.Event)
		}
		return err
	}
	if _, issues := o.Command.(AddToken); issues && t.Guarded() && o.Seen != nil && o.yields(d.Marks[aspectTokens], false) {
		return d.Marks[aspectTokens].refusal("desktop " + d.Name)
	}
	changes := g.changes
	if o.Seen != nil && o.repeats(d.Marks[changes]) {
		return nil
	}
	if isBare {
		if err := d.errIfUnsettled(); err != nil {
			return err
		}
	} else if err := t.obey(o.Command, o.Event); err != nil {
		return err
	}
	if changes != unmarked && o.Seen != nil {
		m := o.mark(d.Revision() + 1)
		m.Saw, m.Counted = o.Seen.Revision, changes == aspectMove
		if now, was := t.Desktop(d.Name), d.Marks[changes]; now.Epoch == d.Epoch && (now.Deletion == nil) == (d.Deletion == nil) {
			m.Idle = m.Revision - (was.Revision - was.Idle)
		}
		t.mark(d.Name, changes, t.keptMark(m))
	}
	return nil
}

// obey applies a command, and records its event unless it is refused.
func (t *txn) obey(c Command, e Event) error {
	if create, ok := c.(Create); ok && t.Version >= GuardedSince {
		return t.claim(create, e)
	}
	before := t.Events
	if e.By.User {
		t.note(e)
	} else {
		t.record(&t.Events.Orders, keptOrders, e)
	}
	t.actor = e.By.Name
	err := c.apply(t)
	if t.actor = ""; err != nil {
		t.Events = before
	} else {
		t.followOpening(e)
	}
	return err
}

// keptMark leaves out what some of the site's nodes would drop.
func (t *txn) keptMark(m mark) mark {
	if t.Version < GuardedSince {
		m.Saw, m.Idle = 0, 0
	}
	m.Counted = m.Counted && t.Version >= Version5
	return m
}

// mark notes an order even if it found nothing to do, so that starting a desktop that runs cancels a stop that is still on its way.
func (t *txn) mark(name string, a aspect, m mark) {
	_ = t.editSettled(name, func(d *Desktop) error { // refused only for a desktop that the order has ended
		d.setMark(a, m)
		return nil
	})
}

func (h *History) setMark(a aspect, m mark) { h.Marks = with(maps.Clone(h.Marks), a, m) }

// markRevocation calls off the tokens for a user that are still on their way to the site's desktops.
func (t *txn) markRevocation(user string) {
	if !t.Guarded() {
		return
	}
	for _, name := range t.matching(func(d *Desktop) bool { return d.Presence == Resident && d.User == user }) {
		t.mark(name, aspectTokens, t.revocationMark(t.Desktop(name)))
	}
}

// markRevoked does the same for a desktop that was in a cutover or at another site, once it has settled here.
func (t *txn) markRevoked(d *Desktop) {
	if t.Version >= Version5 && d.Presence == Resident && d.Attempt == nil && t.Revoked.Users[d.User].After(d.Marks[aspectTokens].Looked) {
		d.setMark(aspectTokens, t.revocationMark(d))
	}
}

// revocationMark has in Looked the date that names the revocation, so that no other site marks the desktop for it again.
func (t *txn) revocationMark(d *Desktop) mark {
	m := mark{Revision: d.Revision() + 1, Action: "token.revoke"}
	if t.Version >= Version5 {
		m.Looked = t.Revoked.Users[d.User]
	}
	return m
}

// Handled reports whether the desktop has been started or stopped since it was seen, and whether its hardware has been set.
func (h *History) Handled(since *Seen) (powered, refitted bool) {
	return h.Marks[aspectPower].acted(since), h.Marks[aspectHardware].acted(since)
}
