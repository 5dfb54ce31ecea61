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

// addLoss notes what a desktop stands to lose if its site goes on without some nodes.
// present reports whether a node is still in the given incarnation.
func (f findings) addLoss(state *ledger.State, d *ledger.Desktop, gone []cluster.Node, present func(cluster.Member) bool) {
	isGone := func(m cluster.Member) bool { return slices.Contains(gone, m.Node) }
	if a := d.Attempt; a.Inbound() && slices.ContainsFunc(a.Replicas, isGone) {
		f.add("these cutovers are settled by the other replicas, and may go back to the moment of the pause", d.Name)
	}
	if d.Presence != ledger.Resident || !slices.ContainsFunc(d.Replicas, isGone) {
		return
	}
	// Each acknowledged write is on two replicas, so any set of all but one of them has it.
	held, sure := 0, 0
	for _, m := range d.Replicas {
		if !isGone(m) && !state.LockedOut(m.Node) {
			if held++; present(m) {
				sure++
			}
		}
	}
	hostStays := !isGone(d.Host) && present(d.Host) && !d.Revoked
	switch {
	case held == 0:
		f.add("these lose every copy of their disks", d.Name)
	case hostStays:
		f.add("these keep their hosts, and have fewer replicas", d.Name)
	case sure >= len(d.Replicas)-1:
		f.add("these lose their memory, and boot on another node with every acknowledged write", d.Name)
	default:
		f.add("these lose their memory, and may lose acknowledged writes", d.Name)
	}
}
