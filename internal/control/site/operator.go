package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Leader returns the node that leads the site's ledger, as far as this one knows.
func (a *Agent) Leader() cluster.Node { return a.member.Leader() }

// Uplink returns what operators have set for the site's uplink. Any goroutine may call it, and Leader.
func (a *Agent) Uplink() ledger.Uplink { return *a.uplink.Load() }

// Look returns the present moment of the ledger, for an order that must not be carried out late.
func (a *Agent) Look() ledger.Look { return ledger.Look{Index: a.ledger.Index, Term: a.member.Term()} }

// Votes reports whether a node is one of the ledger's voters.
func (a *Agent) Votes(node cluster.Node) bool { return a.member.Votes(node) }

// Awaited returns the nodes that this one must hear from before it may take part in the ledger (L3).
func (a *Agent) Awaited() []cluster.Node { return a.member.Awaited() }

// Bereft reports whether this node has lost its ledger, and waits since no node that answers has one (L4).
func (a *Agent) Bereft() bool { return a.member.Bereft() }

// Doubled is consensus.Member.Doubled.
func (a *Agent) Doubled() bool { return a.member.Doubled() }

// DateError is health.Monitor.DateError.
func (a *Agent) DateError() time.Duration { return a.vitals.monitor.DateError() }

// Unsettled returns for how long this node has known of a desktop's open attempt or failover.
func (a *Agent) Unsettled(name string) time.Duration {
	if e := a.tasks[name]; e != nil {
		return a.now().Sub(e.since)
	}
	return 0
}
