package api

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// findings holds the desktops of which each statement is true, so that thousands take one sentence.
type findings map[string][]string

func (f findings) add(statement, desktop string) { f[statement] = append(f[statement], desktop) }

func (f findings) sentences() []string {
	var all []string
	for _, statement := range slices.Sorted(maps.Keys(f)) {
		slices.Sort(f[statement])
		all = append(all, statement+": "+enumerate(f[statement]))
	}
	return all
}

// A loss is a site's going on without some nodes.
type loss struct {
	gone []cluster.Node

	// majority means that they could change the ledger by themselves, and so may have replaced a host that this one still names.
	majority bool

	// present reports whether a node is still in the given incarnation.
	present func(cluster.Member) bool
}

// addLoss notes what a desktop stands to lose, and adds that to the risks if it is any of its writes.
func (f findings) addLoss(r risks, state *ledger.State, d *ledger.Desktop, l loss) {
	isGone := func(m cluster.Member) bool { return slices.Contains(l.gone, m.Node) }
	risk := func(statement string) {
		f.add(statement, d.Name)
		r.add(riskWrites, d.Spec.ID)
	}
	if a := d.Attempt; a.Inbound() && slices.ContainsFunc(a.Replicas, isGone) {
		risk("these cutovers are settled by the other replicas, and may go back to the moment of the pause")
	}
	if d.Presence != ledger.Resident || !slices.ContainsFunc(d.Replicas, isGone) {
		return
	}
	// Each acknowledged write is on two replicas, so any set of all but one of them has it.
	held, sure := 0, 0
	for _, m := range d.Replicas {
		if !isGone(m) && !state.LockedOut(m.Node) {
			if held++; l.present(m) {
				sure++
			}
		}
	}
	hostStays, whole := !isGone(d.Host) && l.present(d.Host) && !d.Revoked, sure >= len(d.Replicas)-1
	switch {
	case held == 0:
		risk("these lose every copy of their disks")
		r.add(riskCopies, d.Spec.ID)
	case hostStays && (whole || !l.majority):
		f.add("these keep their hosts, and have fewer replicas", d.Name)
	case hostStays:
		risk("these keep their hosts, and may lose acknowledged writes, if the silent nodes took them over meanwhile")
	case whole:
		f.add("these lose their memory, and boot on another node with every acknowledged write", d.Name)
	case held >= len(d.Replicas)-1:
		risk("these lose their memory, and may lose acknowledged writes only if one of the disks that are left has gone back or is damaged")
	default:
		r.add("last writes", d.Spec.ID)
		risk("these lose their memory, and may lose acknowledged writes")
	}
}
