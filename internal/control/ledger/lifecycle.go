package ledger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Claim is a desktop that waits for its name, and the nodes at which memory is held for it.
type Claim struct {
	Spec
	Host, Heir cluster.Node
	Overhead   int64         `cbor:",omitempty"`
	Expected   cluster.Epoch `cbor:",omitempty"` // as in Create
	Order      *Event        `cbor:",omitempty"` // which is recorded once the name is granted
	User       string        `cbor:",omitempty"` // as in Create
	Assign     *SetUser      `cbor:",omitempty"` // likewise
	SleepAfter time.Duration `cbor:",omitempty"` // likewise
}

// Create asks for a desktop at this site. It exists once its name's registrar has granted the name.
type Create struct {
	Name string
	Spec Spec

	// Expected, unless zero, is the epoch that the registrar would have granted when the sender looked.
	// A later one means that the name has had a desktop since, which an operator has erased.
	Expected cluster.Epoch `cbor:",omitempty"`

	User string `cbor:",omitempty"` // whom the sender will go on to give it to

	// Assign gives it to them as it comes to exist, in case the sender does not get that far.
	Assign *SetUser `cbor:",omitempty"`

	SleepAfter time.Duration `cbor:",omitempty"`
}

func (c Create) apply(t *txn) error {
	d := t.Desktop(c.Name)
	if d.Spec.ID == c.Spec.ID && d.Presence != Unknown {
		return nil
	}
	if err := t.ErrIfSpent(c.Name, c.Spec.ID); err != nil && t.Version >= Version7 {
		return err
	}
	claim, claimed := t.Claims[c.Name]
	if d.Presence == Resident || d.Attempt != nil || claimed && claim.ID != c.Spec.ID {
		return fmt.Errorf("desktop %s %w", c.Name, ErrExists)
	}
	if claimed {
		return nil
	}
	if err := cmp.Or(t.Receives(WholeSite), t.errIfErased(c.Spec)); err != nil {
		return err
	}
	trial := &Desktop{Spec: c.Spec, Run: Run{Overhead: t.overhead(c.Spec)}}
	if err := t.place(trial, "", trial.memory(), t.storing(c.Spec, 0)); err != nil {
		return err
	}
	if !t.CanRun(trial.Host.Node, c.Spec) {
		return t.errCannotRun(trial.Host.Node, c.Spec)
	}
	if t.Version < revisionsSince {
		c.Expected = 0
	}
	if t.Version < Version5 {
		c.User, c.Assign = "", nil
	}
	if t.Version < Version6 {
		c.SleepAfter = 0
	}
	t.Claims[c.Name] = Claim{Spec: c.Spec, Host: trial.Host.Node, Heir: trial.Heir, Overhead: trial.Overhead, Expected: c.Expected, User: c.User, Assign: c.Assign, SleepAfter: c.SleepAfter}
	t.countClaim(t.Claims[c.Name], 1)
	t.changed = append(t.changed, c.Name)
	return nil
}

// claim applies an order to create a desktop, and keeps its event back, since the registrar may yet refuse it.
func (t *txn) claim(c Create, e Event) error {
	_, repeated := t.Claims[c.Name]
	err := c.apply(t)
	if claim, ok := t.Claims[c.Name]; ok && !repeated {
		claim.Order = &e
		t.Claims[c.Name] = claim
	}
	return err
}

// Grant is the registrar's answer to a claim: the desktop's first epoch, or zero if the name is taken.
// A name that is granted after its claim has been dropped, or later than that expected, is given back. One that the site has no record of asking for is sought (N12).
type Grant struct {
	Name, ID string
	Epoch    cluster.Epoch
	By       cluster.Site

	// The latest handover and deletion that the registrar knows of, for a recovery.
	HandedOver Revocation    `cbor:",omitzero"`
	Trashed    cluster.Epoch `cbor:",omitempty"`
}

func (c Grant) apply(t *txn) error {
	if t.LostSites[c.By] { // its names may have been handed over without this one
		return ErrStale
	}
	if d := t.Desktop(c.Name); d.Spec.ID == c.ID && t.Orphaned(d) {
		return t.grantRecovery(c)
	} else if d.Spec.ID == c.ID && t.Reclaims(d) && d.Attempt == nil && c.Epoch > d.Rumour.Epoch {
		t.reclaim(Sighting{Name: c.Name, ID: c.ID, Epoch: c.Epoch, Setbacks: Setbacks{Trashed: c.Trashed}, HandedOver: c.HandedOver})
		return nil
	}
	claim, claimed := t.Claims[c.Name]
	switch claimed = claimed && claim.ID == c.ID; {
	case t.Version >= Version7 && c.Epoch != 0 && !c.Asked(t.State):
		return t.seekUnasked(c.Sighting(t.Site))
	case t.Version >= Version7 && c.Epoch != 0 && claimed && t.Unconfirmed(): // it may have been granted before, in entries that are lost
		return ErrBusy
	case claimed:
		t.countClaim(claim, -1)
	}
	err := t.edit(c.Name, func(d *Desktop) error {
		switch {
		case c.Epoch == 0:
			return nil
		case t.Knows(c.Name, c.Epoch):
			return ErrStale
		case d.Presence == Resident || d.Attempt != nil:
			return ErrBusy
		case !claimed, claim.Expected != 0 && c.Epoch > claim.Expected:
			t.giveBack(d, c)
			return nil
		}
		d.become(claim.Spec)
		d.Overhead, d.Intended, d.SleepAfter = claim.Overhead, claim.User, claim.SleepAfter
		d.Presence, d.Site, d.Highest = Resident, t.Site, max(d.Highest, c.Epoch-1)
		d.renew(t.Index)
		t.announce(d)
		if a := claim.Assign; a != nil && a.Generation >= t.Generations[a.User] { // or the name means someone else by now
			t.setUser(d, *a)
		}
		if t.place(d, "", d.memory(), t.storing(d.Spec, 0)) == nil {
			return nil
		}
		return t.place(d, "", d.memory(), func(cluster.Node) bool { return true }) // a disk has filled since the claim was admitted
	})
	switch {
	case claimed && err == nil:
		t.noteRefusal(c)
		if delete(t.Claims, c.Name); claim.Order != nil && t.Desktop(c.Name).InUse() && t.Desktop(c.Name).Spec.ID == c.ID {
			t.record(&t.Events.Orders, keptOrders, *claim.Order)
		}
	case claimed:
		t.countClaim(claim, 1)
	}
	return err
}

// become forgets the earlier desktop of this name, but not what its epochs need.
func (d *Desktop) become(spec Spec) {
	*d = Desktop{Name: d.Name, Spec: spec, Highest: d.Highest, Debts: Debts{Owed: d.Owed}, Staffing: Staffing{Unlistings: d.Unlistings}, Remains: Remains{Buried: d.Buried}}
}

// SetPower is an operator's start or stop of a desktop.
type SetPower struct {
	Name string
	On   bool
}

func (c SetPower) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		d.PoweredOff, d.Rollback.Start = false, false
		return t.power(d, c.On)
	})
}

// Reboot is a host's word that it has no process for Epoch. If it cannot make another, it yields the next epoch to a node that can (D6).
type Reboot struct {
	Name  string
	Epoch cluster.Epoch
	Cause string
	Since time.Time `cbor:",omitzero"` // when the host last held its lease, if the process ended without one
}

func (c Reboot) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if d.Started {
			d.Outage = Stall{Ended: t.now, Cause: c.Cause, Rebooted: true}
			if t.Guarded() && !c.Since.IsZero() && c.Since.Before(t.now) {
				d.Outage.Ended, d.Outage.Slack = c.Since, t.slack()
			}
		}
		d.renew(t.Index)
		if !d.Stopped && !t.CanRun(d.Host.Node, d.Spec) {
			d.Crowded = true
		}
		return nil
	})
}

// Start is a host's word that Epoch has begun, with a write acknowledged at Floor.
type Start struct {
	Name  string
	Epoch cluster.Epoch
	Floor store.Position
}

func (c Start) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if o := d.Outage; o.Rebooted && !d.Stopped {
			o.Ended, o.Length = t.now, max(t.now.Sub(o.Ended), 0)
			t.stall(&d.History, o)
		}
		d.Started, d.Overlap, d.Floor, d.Outage = true, 0, c.Floor, Stall{}
		d.Unbootable = nil
		if d.Save != nil { // its memory goes on from an earlier epoch's
			if t.root(d); d.Waking() { // Z3
				t.note(Event{Action: "desktop.woke", Subject: d.Name, Detail: "with its memory", Length: max(t.now.Sub(d.Save.At), 0)})
				d.Save, d.WokeAt = nil, t.now
			}
			return nil
		}
		idle := t.Version >= Version5 && d.Stopped && d.Booted == 0 // so that it still NeverRanHere
		if t.root(d); t.Version >= Version4 && !idle {
			if d.Booted = d.Epoch; t.Version >= Version6 {
				d.BootedAt = t.now
			}
		}
		return nil
	})
}
