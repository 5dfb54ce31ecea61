package directory

import (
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
	// One that places the desktop at that very site grants its claim, or else tells it of a desktop that it has forgotten (N12).
	Notice struct{ ledger.Sighting }

	// Noticed confirms it.
	Noticed struct{ ledger.Sighting }
)

// noticed confirms a notice once the ledger has acted on it.
func (d *Directory) noticed(from cluster.Node, n Notice) {
	confirm := func(error) {
		if d.node.State().Knows(n.Name, n.Epoch) {
			d.node.Send(from, Noticed(n))
		}
	}
	grant := ledger.Grant{Name: n.Name, ID: n.ID, Epoch: n.Epoch, By: from.Site(), HandedOver: n.HandedOver, Trashed: n.Trashed}
	switch state := d.node.State(); {
	case state.Knows(n.Name, n.Epoch):
		confirm(nil)
	case n.Site != d.node.Site() || n.Deleted:
		port.ProposeOnce(d.node, ledger.Learn(n), confirm)
	case state.Version >= ledger.Version7 || grant.Asked(state):
		port.ProposeOnce(d.node, grant, confirm)
	default: // an earlier version's ledger would erase the desktop
		d.overtaken(Overtaken(n))
	}
}

func (d *Directory) claimed(from cluster.Node, c Claim) {
	if !d.node.State().Grants(c.Name) || c.Lost != 0 && d.node.State().LostMayRun() {
		return
	}
	answer := func(err error) {
		if rec := d.node.State().Desktop(c.Name); err == nil && (rec.Spec.ID != c.ID || rec.Site != from.Site() || rec.Presence == ledger.Deleted) {
			d.node.Send(from, Taken{c})
		}
	}
	if c.Lost != 0 {
		port.ProposeOnce(d.node, ledger.Reregister{Sighting: ledger.Sighting{Name: c.Name, ID: c.ID, Site: from.Site(), Epoch: c.Lost}}, answer)
	} else {
		port.ProposeOnce(d.node, ledger.Register{Name: c.Name, ID: c.ID, Site: from.Site()}, answer)
	}
}

// claimOf returns what this site asks of a name's registrar, if anything.
func claimOf(state *ledger.State, name string) (Claim, bool) {
	if rec := state.Desktop(name); rec.Recovery != nil {
		return Claim{name, rec.Spec.ID, rec.Epoch}, true
	} else if state.Reclaims(rec) {
		return Claim{name, rec.Spec.ID, rec.Rumour.Epoch}, true
	}
	claim, ok := state.Claims[name]
	return Claim{Name: name, ID: claim.ID}, ok
}
