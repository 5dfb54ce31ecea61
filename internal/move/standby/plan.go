package standby

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A duty is what a node is to do with its copy of a desktop's memory.
type duty uint8

const (
	unknown   duty = iota // the ledger has yet to say
	unwanted              // remove it
	leading               // fetch the site's newest copy, and from then on pass changes to the heir
	following             // take those changes
	leaving               // remove it once the leader and the heir have theirs
)

// A daemon is one run of a node's program. The next may have lost files.
type daemon struct {
	node   cluster.Node
	joined uint64
}

// A plan is what the ledger means for this node's copy of one desktop's memory.
type plan struct {
	duty   duty
	spec   ledger.Spec
	away   bool // the copy is a standby
	moving bool

	draining bool // this node is about to stop
	slowPort bool // its own
	yielding bool // the desktop is in a cutover to another node of the site, and the heir is that node's

	host   cluster.Node   // the desktop's host or keeper, if it is up
	heir   daemon         // that this node passes changes to, if any
	others []cluster.Node // that are up, and may have a copy
}

func planOf(s *ledger.State, d *ledger.Desktop, self cluster.Node) plan {
	up := func(n cluster.Node) bool { return s.Nodes[n].Health == ledger.Up }
	slow := func(n cluster.Node) bool { return s.Ailing(n) && s.Nodes[n].Ailment.OfPort() } // the WAN is likely quicker
	m := d.Pending()
	p := plan{spec: sized(d.Spec), away: d.Presence == ledger.Away, moving: m != nil || d.Attempt != nil, draining: s.Draining(self), slowPort: s.SlowPort(self)}
	p.yielding = !p.away && d.Attempt.Inbound()
	if up(d.Host.Node) {
		p.host = d.Host.Node
	}
	switch {
	case len(d.Replicas) == 0 || d.Deletion != nil || d.DiskOnly && d.Attempt == nil:
		p.duty = unwanted
	case d.Host.Node == self || m != nil && m.ToNode == self || d.Attempt.Inbound() && d.Attempt.To == self:
		p.duty = leading
		if p.away || len(d.Standbys) > 0 {
			p.others = slices.DeleteFunc(slices.Concat(d.Copies(), d.Former), func(n cluster.Node) bool { return n == self || !up(n) || slow(n) })
		}
		if d.Host.Node == self && d.Heir != self && d.Heir != "" {
			p.heir = daemon{d.Heir, s.Nodes[d.Heir].Joined}
		}
	case d.Heir == self:
		p.duty = following
	default:
		p.duty = leaving
	}
	return p
}
