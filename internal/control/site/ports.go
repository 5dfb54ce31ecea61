package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// The agent's parts see it only through port.Node and these.

type guardPort struct{ a *Agent }

func (p guardPort) Lease() clock.Time { return p.a.lease }

func (p guardPort) ShutsOut(d *ledger.Desktop, id pki.TokenID) bool { return p.a.shutsOut(d, id) }

type directoryPort struct{ guardPort }

func (p directoryPort) Refresh(done func(bool)) { p.a.refresh(done) }

type siteLeasePort struct{ a *Agent }

func (p siteLeasePort) Leader() cluster.Node    { return p.a.Leader() }
func (p siteLeasePort) Term() uint64            { return p.a.member.Term() }
func (p siteLeasePort) Refresh(done func(bool)) { p.a.refresh(done) }

type standingPort struct{ a *Agent }

func (p standingPort) Offer(until clock.Time) { p.a.leased(until) }
func (p standingPort) Look() ledger.Look      { return p.a.Look() }
func (p standingPort) Halt()                  { p.a.halt() }
func (p standingPort) Quit(err error)         { p.a.quit(err) }

func (p standingPort) RanAfter(t clock.Time) bool {
	return slices.ContainsFunc(p.a.cfg.Adopted, func(m guest.Control) bool { return m.LeaseEnd() > t })
}

type foldersPort struct{ a *Agent }

func (p foldersPort) Reconcile(name string) { p.a.desktop(name).reconcile() }
func (p foldersPort) Space() ledger.Space   { return p.a.space }

func (p foldersPort) InDoubt(name string, patience time.Duration) bool {
	return p.a.InDoubt(name, patience)
}

func (p foldersPort) Unreleased(name string) bool {
	d := p.a.desktops[name]
	return d != nil && p.a.ledger.Desktop(name).HostedBy(p.a.cfg.Self) && d.departure != nil && d.departure.source != nil && !d.departure.source.Released()
}

func (p foldersPort) HasSnapshots(name, id string) bool { return p.a.shelf.Has(name, id) }

type shelfPort struct{ a *Agent }

func (p shelfPort) Find(name string, done func(cluster.Node, error)) { p.a.directory.Find(name, done) }

func (p shelfPort) Writer(name string) *replica.Writer {
	d := p.a.desktops[name]
	if d == nil || !d.record.HostedBy(p.a.cfg.Self) || d.record.Attempt != nil || !d.diskAnswers() || d.held.AwaitsLabel() {
		return nil
	}
	return d.writer()
}

func (p shelfPort) Cramped(name string) {
	if d := p.a.desktops[name]; d != nil {
		d.crampedUntil = p.a.now().Add(time.Second)
		d.reconcile()
	}
}

type holdingPort struct{ d *desktop }

func (p holdingPort) Reconcile()                                   { p.d.reconcile() }
func (p holdingPort) Writer() *replica.Writer                      { return p.d.writer() }
func (p holdingPort) InStep() []cluster.Member                     { return p.d.inStep() }
func (p holdingPort) Retiring() bool                               { return p.d.retiring != nil }
func (p holdingPort) Asked() (clock.Time, bool)                    { return p.d.asked.since, p.d.asked.epoch != 0 }
func (p holdingPort) ProposeThen(c ledger.Command, applied func()) { p.d.proposeThen(c, applied) }

func (p holdingPort) OpenReplica(dir, spillDir, markPath string) *replica.Replica {
	return p.d.openReplica(dir, spillDir, markPath)
}
