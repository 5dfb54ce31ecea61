package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// TakeLeave is the last thing that a daemon does which is told to stop. If a voter is down, the site could not otherwise go on after this machine's reboot (L6).
func (a *Agent) TakeLeave(done func()) {
	others := slices.DeleteFunc(slices.Clone(a.cfg.Roster.Nodes(a.site())), func(n cluster.Node) bool { return n == a.cfg.Self.Node || !a.member.Votes(n) })
	up := slices.DeleteFunc(slices.Clone(others), func(n cluster.Node) bool { return a.ledger.Nodes[n].Health != ledger.Up })
	if a.Current() && a.member.Votes(a.cfg.Self.Node) && len(others) == 2 && len(up) == 1 {
		a.member.Leave(up[0], done)
	} else {
		done()
	}
}
