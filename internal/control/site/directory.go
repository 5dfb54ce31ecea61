package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// The directory's messages. Any node answers for its site.
type (
	// Claim asks a name's registrar for it. To recover the desktop that has it, Lost is the last epoch that is known of that.
	Claim struct {
		Name, ID string
		Lost     cluster.Epoch `cbor:",omitempty"`
	}

	// Taken refuses it.
	Taken struct{ Claim }

	// Notice tells a site where a desktop is, or that it has been deleted.
	// One that places the desktop at that very site grants its claim.
	Notice struct{ ledger.Sighting }

	// Noticed confirms it.
	Noticed struct{ ledger.Sighting }
)

func (a *Agent) dispatchDirectory(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Claim:
		a.claimed(from, msg)
	case Taken:
		if claim, ok := a.claim(msg.Name); ok && claim.ID == msg.ID && a.tasks[msg.Name] != nil {
			a.tasks[msg.Name].propose(ledger.Grant{Name: msg.Name, ID: msg.ID})
		}
	case Notice:
		a.noticed(from, msg)
	case Noticed:
		if slices.Contains(a.ledger.Desktop(msg.Name).Tell, from.Site()) {
			port.ProposeOnce(a.node, ledger.Told{Name: msg.Name, Site: from.Site(), Epoch: msg.Epoch}, nil)
		}
	case Locate:
		a.sought(msg)
	case Located:
		if s := a.searches[msg.Search]; s != nil {
			s.answered(msg)
		} else if msg.Search == a.muster.search {
			a.muster.answered(from.Site(), msg)
		} else if e := a.tasks[msg.Name]; e != nil && e.twinSearch != 0 && e.twinSearch == msg.Search {
			e.settleTwin(ledger.SettleTwin{By: from.Site(), Sighting: msg.Sighting, Exit: msg.Exit, Contests: msg.Contests})
		} else if e != nil {
			e.canvassed(from.Site(), msg)
		}
	case Overtaken:
		a.overtaken(msg)
	case Prove:
		a.standing.prove(from, msg.Site)
	case Proven:
		a.standing.heardLost(msg.Site, from, msg.Proof)
	case ListNames:
		a.nameSync.asked(from, msg)
		if msg.After == "" && msg.View == a.ledger.Directory.View {
			a.guard.Syncing(from.Site(), msg.Recall.Asks)
		}
	case NameList:
		a.nameSync.answered(from, msg)
	}
}

// noticed confirms a notice once the ledger has acted on it.
func (a *Agent) noticed(from cluster.Node, n Notice) {
	confirm := func(error) {
		if a.ledger.Knows(n.Name, n.Epoch) {
			a.Send(from, Noticed(n))
		}
	}
	switch {
	case a.ledger.Knows(n.Name, n.Epoch):
		confirm(nil)
	case n.Site == a.site() && !n.Deleted:
		port.ProposeOnce(a.node, ledger.Grant{Name: n.Name, ID: n.ID, Epoch: n.Epoch, By: from.Site(), HandedOver: n.HandedOver, Trashed: n.Trashed}, confirm)
	default:
		port.ProposeOnce(a.node, ledger.Learn(n), confirm)
	}
}

func (a *Agent) claimed(from cluster.Node, c Claim) {
	if !a.ledger.Grants(c.Name) {
		return
	}
	answer := func(err error) {
		if rec := a.ledger.Desktop(c.Name); err == nil && (rec.Spec.ID != c.ID || rec.Site != from.Site() || rec.Presence == ledger.Deleted) {
			a.Send(from, Taken{c})
		}
	}
	if c.Lost != 0 {
		port.ProposeOnce(a.node, ledger.Reregister{Sighting: ledger.Sighting{Name: c.Name, ID: c.ID, Site: from.Site(), Epoch: c.Lost}}, answer)
	} else {
		port.ProposeOnce(a.node, ledger.Register{Name: c.Name, ID: c.ID, Site: from.Site()}, answer)
	}
}

// claim returns what this site asks of a name's registrar, if anything.
func (a *Agent) claim(name string) (Claim, bool) {
	if rec := a.ledger.Desktop(name); rec.Recovery != nil {
		return Claim{name, rec.Spec.ID, rec.Epoch}, true
	}
	claim, ok := a.ledger.Claims[name]
	return Claim{Name: name, ID: claim.ID}, ok
}
