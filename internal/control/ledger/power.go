package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// PowerOffSince is the version from which a guest that shuts itself down stays off.
const PowerOffSince = 2

// ErrStoppedByOperator refuses a user the start of their desktop.
var ErrStoppedByOperator = errors.New("was stopped by an operator, and only an operator can start it")

// ErrHalted does the same for one that its site has stopped.
var ErrHalted = errors.New("waits for an operator to start it")

// PowerOff is a host's word that the guest of Epoch has shut itself down.
type PowerOff struct {
	Name  string
	Epoch cluster.Epoch
}

func (PowerOff) needs() int { return PowerOffSince }

func (c PowerOff) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		t.note(Event{Action: "desktop.powered-off", Subject: d.Name})
		d.PoweredOff = true
		return t.power(d, false)
	})
}

// Wake is a user's start of a desktop. It undoes a PowerOff, and never an operator's stop.
type Wake struct{ Name string }

func (Wake) needs() int { return PowerOffSince }

func (c Wake) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := d.ErrIfStoppedByOperator(); err != nil {
			return err
		}
		d.PoweredOff = false
		return t.power(d, true)
	})
}

// PowerCycle cuts a desktop's power, and is then a Wake.
type PowerCycle struct {
	Name  string
	Token pki.TokenID `cbor:",omitzero"` // of who asks
}

func (PowerCycle) needs() int { return Version6 }

func (c PowerCycle) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := cmp.Or(d.ErrIfStoppedByOperator(), c.charge(d, t.now)); err != nil {
			return err
		}
		d.Stopped, d.PoweredOff, d.Save = true, false, nil
		if d.Dozing() {
			t.endDoze(d, "it was restarted first")
		}
		return t.power(d, true)
	})
}

// ErrIfStoppedByOperator says why Wake would be refused, if it would.
func (d *Desktop) ErrIfStoppedByOperator() error {
	if d.Halted != "" { // which a recovery may have brought along, whatever the phase
		return d.errHalted()
	} else if bar := phases[d.Phase()].bar; bar != nil {
		return bar(d)
	}
	return nil
}

func (d *Desktop) errHalted() error {
	return fmt.Errorf("desktop %s %w: %s", d.Name, ErrHalted, d.Halted)
}

func (d *Desktop) errStoppedByOperator() error {
	return fmt.Errorf("desktop %s %w", d.Name, ErrStoppedByOperator)
}

// power starts or stops a desktop, in a new epoch on the same host, unless it is so already. A host that cannot run it yields it (D6).
// A start wakes a sleeper, and a stop voids its save (Z4).
func (t *txn) power(d *Desktop, on bool) error {
	if on {
		t.rouse(d, "by an order")
	}
	if d.Off() != on {
		return nil
	}
	if err := cmp.Or(d.errIfContested(), d.ErrIfRollingBack()); err != nil && on {
		return err
	}
	d.Stopped, d.Crowded, d.Outage, d.Overhead = !on, false, Stall{}, t.overhead(d.Spec)
	d.Unbootable, d.Holdup.Loop = nil, ""
	d.Halted, d.Save = "", nil
	d.renew(t.Index)
	switch {
	case !on || d.Recovering():
		return nil
	case t.CanRun(d.Host.Node, d.Spec):
		if err := t.seat(d, d.Host.Node, d.Replicas); err == nil || t.Version < GuardedSince || !t.startElsewhere(d) {
			return err
		}
	case len(t.Able(d.Spec)) == 0:
		return t.errCannotRun(d.Host.Node, d.Spec)
	case !slices.ContainsFunc(t.Able(d.Spec), func(n cluster.Node) bool { return t.CanBoot(n, d) }):
		return t.errNoMemory(d.memory())
	}
	d.Crowded = true
	return nil
}

// startElsewhere reports whether another node has the room that a starting desktop's host lacks, as it would for a new desktop.
// If that node is a replica it becomes the heir, which holds the memory. Nothing holds it at any other, so such starts go one at a time.
func (t *txn) startElsewhere(d *Desktop) bool {
	others, held := slices.DeleteFunc(without(t.Able(d.Spec), d.Host.Node), t.Draining), NodesOf(d.Replicas)
	if at, err := t.room(among(others, held), t.heirs, d.Spec, d.memory()); err == nil {
		d.Heir = at.host
		return true
	}
	others = slices.DeleteFunc(others, func(n cluster.Node) bool { return !t.storing(d.Spec, 0)(n) })
	_, err := t.room(others, t.heirs, d.Spec, d.memory())
	return err == nil && len(t.matching(func(other *Desktop) bool { return other.Crowded && other.Heir == "" })) == 0
}

// RebootDuring returns a reboot that overlaps a move, if the record has one. The desktop then lost its memory on the way.
func (d *Desktop) RebootDuring(m *Move) (Stall, bool) {
	ongoing := m.Outcome == Pending
	if o := d.Outage; o.Rebooted && (ongoing || !o.Ended.After(m.Ended)) {
		return o, true
	}
	for _, s := range d.Stalls {
		if s.Rebooted && s.Ended.After(m.Requested) && (ongoing || !s.Ended.Add(-s.Length).After(m.Ended)) {
			return s, true
		}
	}
	return Stall{}, false
}
