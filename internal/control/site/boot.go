package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// leaseMargin allows for clocks whose rates differ by 5% (L2).
	leaseMargin = consensus.Lease / 20

	retryBoot = time.Second
)

// boot is the part of a desktop that starts its epochs.
type boot struct {
	opened store.Term    // the last term whose first record was acknowledged
	booted cluster.Epoch // the last epoch that this daemon has booted
	bootAt clock.Time    // not before
	waited cluster.Epoch // the Overlap that bootAt allows for

	// blank is a process with no epoch and no lease. It is made while a revoked
	// lease runs out, which is when a dead node's hundreds of desktops all need one.
	blank    guest.Control
	blankFor cluster.Epoch
	creating bool
	createAt clock.Time // not before
	trouble  error      // why the last could not be made

	failures bootFailures
}

// syncBoot starts an epoch that has not begun, and replaces one that has lost its process (D3).
func (d *desktop) syncBoot() {
	rec := d.record
	if rec.Overlap != 0 && d.waited != rec.Overlap { // L2
		d.waited, d.bootAt = rec.Overlap, d.agent.now().Add(consensus.Lease+leaseMargin)
	}
	if m := d.blank; m != nil && (m.Exited() || !d.mayHold(d.blankFor)) {
		if d.blank = nil; m.Exited() {
			d.failures.add(d.agent.now())
		}
		m.Kill()
	}
	if !d.mayHold(rec.Epoch) {
		d.failures = bootFailures{}
	}
	if d.timeStall(); !rec.HostedBy(d.agent.cfg.Self) || rec.Attempt != nil || d.resigning() {
		return
	}
	d.reportRot()
	d.reportStandstill()
	defer d.reportHoldup()
	w := d.writer()
	writable := w != nil && w.Term() == d.opened
	needsProcess := d.machine == nil && !rec.Stopped && !rec.Crowded
	mayHaveRun := rec.Started || d.booted == rec.Epoch || rec.Term.Index < d.agent.joined
	if d.agent.ledger.Unreadable(rec) {
		if d.alarm.By(d.agent.now().Add(retryBoot)); writable && rec.Started {
			d.yieldStopped()
		}
	}
	switch {
	case d.machine != nil && d.machine.PoweredOff():
		d.propose(ledger.PowerOff{Name: d.name, Epoch: rec.Epoch})
	case needsProcess && mayHaveRun && d.agent.cfg.Stragglers.mayBe(d.name):
	case needsProcess && mayHaveRun:
		d.noteExit()
		reboot := ledger.Reboot{Name: d.name, Epoch: rec.Epoch, Cause: "its process ended", Since: d.stood}
		if rec.Term.Index < d.agent.joined && !d.adopted {
			reboot.Since = d.agent.stopped
		}
		d.propose(reboot)
	case rec.Started || d.creating:
	case needsProcess && d.agent.ledger.ErrIfMayBeStale(rec) != nil: // N5
	case needsProcess && d.blank == nil && !d.agent.ledger.CanRun(d.agent.cfg.Self.Node, rec.Spec):
		d.propose(ledger.Reboot{Name: d.name, Epoch: rec.Epoch})
	case needsProcess && d.blank == nil && d.givesUpBooting():
		d.propose(ledger.FailBoot{Name: d.name, Epoch: rec.Epoch})
	case needsProcess && d.blank == nil:
		d.create()
	case !writable:
	case rec.Crowded:
		d.yield()
	case d.agent.now() < d.bootAt && d.machine == nil:
		d.alarm.By(d.bootAt)
	case needsProcess && rec.Save != nil && !d.mayWake():
	case needsProcess:
		d.log.Info("booting", "epoch", rec.Epoch, "waking", rec.Save != nil)
		d.bind(d.blank, rec.Epoch)
		d.booted, d.blank, d.again = rec.Epoch, nil, true
		d.failures.began = d.agent.now()
	default:
		d.propose(ledger.Start{Name: d.name, Epoch: rec.Epoch, Floor: store.Position{Term: d.opened}})
	}
}

func (d *desktop) create() {
	if d.agent.now() < d.createAt {
		d.alarm.By(d.createAt)
		return
	}
	rec := d.record
	d.creating = true
	d.agent.cfg.Boot(rec, func(m guest.Control, err error) {
		d.creating, d.trouble, d.createAt = false, err, d.agent.now().Add(retryBoot)
		switch {
		case err != nil:
			d.log.Error("cannot boot the desktop", "error", err)
			d.failures.add(d.agent.now())
			d.noteUnloaded(rec, err)
		case d.agent.desktops[d.name] != d:
			m.Kill()
		default:
			d.blank, d.blankFor = m, rec.Epoch
		}
		d.reconcile()
	})
}

// yield gives a desktop that this node cannot boot to a replica that can, and has the whole disk (D6).
func (d *desktop) yield() {
	rec := d.record
	nodes := d.listedInStep()
	if len(nodes) < 2 {
		return // the next failover would have no quorum
	}
	if rec.Heir == "" && rec.Joining == "" {
		nodes = append(nodes, slices.DeleteFunc(slices.Clone(d.agent.cfg.Roster.Nodes(d.agent.site())), func(n cluster.Node) bool {
			return d.agent.ledger.Nodes[n].Health != ledger.Up || slices.Contains(rec.Copies(), n)
		})...)
	}
	// A start waits for the heir that was chosen for it, since another node's free memory may be kept for a failover.
	if rec.Heir != "" && !rec.Outage.Rebooted && !slices.Contains(rec.Shunned, rec.Heir) {
		nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return n != rec.Heir })
	}
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n == rec.Heir || d.agent.ledger.CanBoot(n, rec) }); i >= 0 {
		d.propose(ledger.Yield{Name: d.name, Epoch: rec.Epoch, To: nodes[i]})
	}
}

// yieldStopped gives a stopped desktop to a replica that can store its layers.
func (d *desktop) yieldStopped() {
	nodes := d.listedInStep()
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return d.agent.ledger.CanBoot(n, d.record) }); i >= 0 && len(nodes) >= 2 {
		d.propose(ledger.Yield{Name: d.name, Epoch: d.record.Epoch, To: nodes[i]})
	}
}

func (d *desktop) listedInStep() []cluster.Node {
	return ledger.NodesOf(slices.DeleteFunc(d.inStep(), func(m cluster.Member) bool { return !slices.Contains(d.record.Replicas, m) }))
}
