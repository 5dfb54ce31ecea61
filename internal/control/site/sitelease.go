package site

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A desktop that another site could boot runs, and its disk answers, only under the lease between sites (R10).

// CutOff reports whether a desktop of this site waits for that lease, as far as this node knows.
func (a *Agent) CutOff(d *ledger.Desktop) bool {
	return a.now() >= a.siteLeases.End(a.ledger.PossibleStandbys(d))
}

func (d *desktop) cutOff() bool { return d.agent.CutOff(d.record) }

// ShutsOut reports whether a desktop's user waits for that lease (R13), and not just because the daemon is starting.
func (a *Agent) ShutsOut(d *ledger.Desktop) bool {
	settled := a.Current() && a.siteLeases.Asking() > recovery.StuckAfter
	return settled && !a.siteLeases.Informed() && d.InUse() && slices.ContainsFunc(d.Unrevoked(), func(id pki.TokenID) bool { return a.shutsOut(d, id) })
}

func (a *Agent) shutsOut(d *ledger.Desktop, id pki.TokenID) bool {
	return !a.siteLeases.Informed() && a.ledger.NeedsSiteLease(d, id)
}

// LeaseWanes is sitelease.Holder.Waning.
func (a *Agent) LeaseWanes() (silent []cluster.Site, left time.Duration) {
	return a.siteLeases.Waning()
}

// Waive is sitelease.Holder.Waive.
func (a *Agent) Waive(at clock.Time) ledger.WaiveSiteLease { return a.siteLeases.Waive(at) }

// LeaseLeft returns the longest that this site may yet wait for the leases that it has granted to lost ones (R11).
func (a *Agent) LeaseLeft() time.Duration { return a.grantor.Left(a.ledger.SiteLeases.Running) }

// wordAwaited names what such a desktop waits for.
func (a *Agent) wordAwaited() string {
	return fmt.Sprintf("word from other sites, which could boot a standby if they have declared this one lost (to go on without, see 'driftdesk site recover %s --not-lost')", a.site())
}

// diskOutlasts is how long the disk answers after the process has stopped. One that waits for a request could not be moved.
const diskOutlasts = handoff.MaxFreeze

// leaseOf returns until when the desktop's process may run. It keeps what an earlier daemon gave it, whose site leases this one has yet to learn.
func (d *desktop) leaseOf(m guest.Control) clock.Time {
	if d.stilled() {
		return min(d.agent.lease, m.LeaseEnd())
	}
	return min(d.agent.lease, max(d.agent.siteLeases.End(d.agent.ledger.PossibleStandbys(d.record)).Add(-diskOutlasts), m.LeaseEnd()))
}

// ErrIfCutOff refuses a desktop that would stand still as soon as it had arrived.
func (a *Agent) ErrIfCutOff(from cluster.Site, standbys []cluster.Site) error {
	if a.outvoted || a.isOutvoted() {
		return fmt.Errorf("most voters of site %s have just restarted, so %s could not run the desktop yet", a.site(), a.cfg.Self.Node)
	}
	if a.siteLeases.End(append(slices.Clip(standbys), from)) > a.now().Add(handoff.MinLease) {
		return nil
	}
	return fmt.Errorf("site %s hears neither from most sites nor from all that have a standby of the desktop, so it could not run it", a.site())
}
