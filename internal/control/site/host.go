package site

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

const retireWithin = 2 * time.Minute

// host is the part of a desktop that owns its process.
type host struct {
	machine  guest.Control // bound to an epoch that this node owns or may come to own
	retiring guest.Control // its desktop has moved away
	retireBy clock.Time
	pausedBy clock.Time // about when an earlier daemon paused machine, if one did
	resumed  clock.Time // when this daemon last resumed it
	stood    time.Time  // since when the last process had lacked a lease, if it ended without one
	adopted  bool       // an earlier daemon left it a process
	lapse    string     // why its lease ended, if it has been stilled ever since
	onLease  func()     // is called once the node has a lease again, or the process has ended
}

// adopt takes over the processes that an earlier daemon left and that the ledger has not revoked (X2).
func (a *Agent) adopt() {
	for _, m := range a.cfg.Adopted {
		if d := a.desktop(m.Config().Desktop); d.mayKeep(m) && d.machine == nil {
			if d.machine, d.adopted = m, true; m.Paused() {
				d.pausedBy = m.LeaseEnd().Add(-consensus.Lease)
			}
		} else {
			m.Kill()
		}
	}
	a.cfg.Adopted = nil
}

// mayHold reports whether this node may lease a process that is bound to the epoch.
func (d *desktop) mayHold(epoch cluster.Epoch) bool {
	rec, self := d.record, d.agent.cfg.Self
	if a := rec.Attempt; a.Inbound() && a.Replicas[0] == self {
		return a.Epoch == epoch && !a.Revoked
	}
	return rec.HostedBy(self) && rec.Epoch == epoch && !rec.Stopped && !rec.Crowded
}

// mayKeep is mayHold for a process, which it first binds to the epoch in which the ledger has resumed it (R6).
func (d *desktop) mayKeep(m guest.Control) bool {
	if r := d.record.Rebound; r.From != 0 && r.From == m.Epoch() && d.mayHold(r.To) {
		m.SetEpoch(r.To)
	}
	return d.mayHold(m.Epoch())
}

// owned returns the epoch in which this node owns the desktop, or zero.
func (d *desktop) owned() cluster.Epoch {
	switch {
	case d.arrived():
		return d.record.Attempt.Epoch
	case d.record.HostedBy(d.agent.cfg.Self):
		return d.record.Epoch
	}
	return 0
}

// frozen reports whether an attempt keeps the process from running.
func (d *desktop) frozen() bool {
	switch a, p := d.record.Attempt, d.departure; {
	case a == nil:
		return false
	case a.From != d.agent.cfg.Self:
		return !d.arrived()
	case p != nil && p.source != nil:
		return p.frozen
	}
	// An earlier daemon opened the attempt, and may have sent RELEASE if it paused the desktop (X2).
	return d.machine == nil || d.machine.Paused()
}

// leasing reports whether a renewal of the node's lease matters to the desktop. It does not to a peer or a standby.
func (d *desktop) leasing() bool { return d.machine != nil || d.waiting() }

func (d *desktop) waiting() bool {
	return d.arrival != nil || d.onLease != nil || len(d.disk.held) > 0 || d.machine == nil && d.record.Crowded && d.record.HostedBy(d.agent.cfg.Self)
}

// enlist adds the desktop to the agent's lessees, if it should be one.
func (d *desktop) enlist() {
	if !d.enlisted && d.leasing() {
		d.enlisted, d.agent.lessees = true, append(d.agent.lessees, d)
	}
}

// renew follows a renewal of the node's lease. For a desktop that just runs it is one store to memory, which wakes nothing.
// The desktop has a machine only while mayHold is true of it, since syncMachine follows every change of its record.
func (d *desktop) renew(lapsed bool) {
	cause := d.lapse
	if d.agent.ledger.Stilled(d.record) {
		cause = reviewAwaited
	} else if lapsed && cause == "" {
		cause = leaseLapsed
	}
	if d.lapse = ""; d.stilled() {
		d.lapse = cause
	}
	switch m := d.machine; {
	case m == nil:
	case cause != "" && d.leaseOf(m) > d.agent.now():
		d.noteLapse(cause)
		m.Lease(d.leaseOf(m))
	default:
		d.extendLease(ledger.CauseCutOff)
	}
	if d.waiting() {
		d.reconcile()
	}
}

// extendLease leases the process. If that ends a stall, the stall is recorded with the cause.
func (d *desktop) extendLease(cause string) {
	m := d.machine
	now, until := d.agent.now(), d.leaseOf(m)
	if until > now && m.LeaseEnd() < now && !m.Paused() {
		d.stalled(now.Sub(m.LeaseEnd()), cause)
	}
	m.Lease(until)
}

// noteLapse records the time for which the process has lacked a lease.
func (d *desktop) noteLapse(cause string) {
	if m := d.machine; m != nil && !m.Paused() && d.agent.now().Sub(m.LeaseEnd()) > handoff.MaxFreeze {
		d.agent.holdStalls()
		d.stalled(d.agent.now().Sub(m.LeaseEnd()), cause)
	}
}

// bind gives a process its epoch and lease. It stays paused.
func (d *desktop) bind(m guest.Control, epoch cluster.Epoch) {
	d.machine, d.pausedBy, d.stood = m, 0, time.Time{}
	m.SetEpoch(epoch)
	m.Lease(max(d.leaseOf(m), min(d.agent.lease, d.agent.now()))) // a wait for other sites counts from now
}

// retire lets the process of a desktop that has moved away, or is asleep, end by itself.
func (d *desktop) retire() {
	if d.machine == nil {
		return
	}
	if d.retiring != nil {
		d.retiring.Kill()
	}
	d.agent.holdups.progressed = d.agent.now()
	d.retiring, d.machine, d.retireBy = d.machine, nil, d.agent.now().Add(retireWithin)
	d.retiring.Lease(0)
	d.retiring.Retire()
}

func (d *desktop) syncMachine() {
	switch m := d.retiring; {
	case m == nil:
	case m.Exited():
		d.retiring = nil
	case d.agent.now() >= d.retireBy:
		m.Kill()
	default:
		d.alarm.By(d.retireBy)
	}
	switch m := d.machine; {
	case m == nil:
	case m.Exited():
		if a := d.agent; d.leaseEnded() && a.lease != 0 { // no renewal will record that stop
			d.stood = a.cfg.Loop.Wall().Add(a.lease.Sub(a.now()))
		}
		d.machine = nil
	case d.record.Asleep() && d.record.Save.Epoch == m.Epoch():
		d.retire()
	case !d.mayKeep(m):
		m.Lease(0)
		m.Kill()
		d.machine = nil
	case m.Paused() && !d.frozen() && !d.resting():
		m.Lease(d.leaseOf(m))
		d.resumed = d.agent.now() // first, since the guest may take this thread's core
		m.Resume()
		if d.pausedBy != 0 {
			d.stalled(d.resumed.Sub(d.pausedBy), "its node's daemon restarted during a cutover")
			d.pausedBy = 0
		}
	}
	if call := d.onLease; call != nil && !d.leaseEnded() {
		d.onLease = nil
		call()
	}
}

// leaseEnded reports whether the desktop has a process, and the node has no lease under which that could run.
func (d *desktop) leaseEnded() bool { return d.machine != nil && d.agent.lease <= d.agent.now() }

// Hosting is what a node knows of a desktop that it owns.
type Hosting struct {
	Epoch   cluster.Epoch
	Machine guest.Control // nil if it has no process
	Running bool
	Trouble error  // why it has not booted, or cannot write
	HeldUp  string // as the ledger has it, or will once that can be written
}

// Hosting describes a desktop that this node owns. Its Epoch is zero for any other.
func (a *Agent) Hosting(name string) Hosting {
	d := a.desktops[name]
	var h Hosting
	if rec := a.ledger.Desktop(name); !rec.Stopped && a.CutOff(rec) { // which any node knows before the ledger does
		h.HeldUp = a.wordAwaited()
	}
	if d == nil || d.owned() == 0 {
		return h
	}
	h.Epoch, h.Machine, h.Trouble = d.owned(), d.machine, d.trouble
	if d.heldSince != 0 && a.now().Sub(d.heldSince) >= heldAfter {
		h.HeldUp = d.waitsFor()
	}
	h.Running = d.machine != nil && !d.machine.Paused() && a.Current() && !d.cutOff() && !d.stilled()
	if d.held.Replica() != nil && d.held.Replica().Err() != nil {
		h.Trouble = d.held.Replica().Err()
	} else if d.record.Rotten() {
		h.Trouble = fmt.Errorf("%w, and no other replica has a good copy: see 'driftdesk status'", new(d.record.Rot))
	}
	return h
}
