package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// abdicateWithin is for a successor that has just died, or whose disk is slow. The node's desktops are served meanwhile.
const abdicateWithin = time.Second

// TakeLeave is the last thing that a daemon does which is told to stop. If a voter is down, the site could not otherwise go on after this machine's reboot (L6).
func (a *Agent) TakeLeave(done func()) {
	others := slices.DeleteFunc(slices.Clone(a.cfg.Roster.Nodes(a.site())), func(n cluster.Node) bool { return n == a.cfg.Self.Node || !a.member.Votes(n) })
	up := slices.DeleteFunc(slices.Clone(others), func(n cluster.Node) bool { return a.ledger.Nodes[n].Health != ledger.Up })
	switch {
	case a.Current() && a.member.Votes(a.cfg.Self.Node) && len(others) == 2 && len(up) == 1:
		a.member.Leave(up[0], done)
	case a.Leading():
		a.abdicate(a.now().Add(abdicateWithin), done)
	default:
		done()
	}
}

// abdicate has another node lead, since the next daemon could not join during an election.
func (a *Agent) abdicate(deadline clock.Time, done func()) {
	nodes := slices.DeleteFunc(slices.Clone(a.cfg.Roster.Nodes(a.site())), func(n cluster.Node) bool { return n == a.cfg.Self.Node || !a.orderRunner.mayLead(n) })
	if leader := a.member.Leader(); len(nodes) == 0 || leader != "" && leader != a.cfg.Self.Node || a.now() >= deadline || !a.Current() {
		done()
		return
	}
	a.member.HandOver(nodes[0])
	a.cfg.Loop.After(finishPoll, func() { a.abdicate(deadline, done) })
}
