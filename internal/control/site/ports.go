package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// The agent's parts see it only through port.Node and these.

type guardPort struct{ a *Agent }

func (p guardPort) Lease() clock.Time { return p.a.lease }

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
