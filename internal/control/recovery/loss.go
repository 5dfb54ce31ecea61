package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A loss is a site's going on without some nodes.
type loss struct {
	gone []cluster.Node

	// majority means that they could change the ledger by themselves, and so may have replaced a host that this one still names.
	majority bool

	// present reports whether a node is still in the given incarnation.
	present func(cluster.Member) bool

	keepsSaves bool
}

// weigh notes what a desktop stands to lose, and adds that to the risks if it is any of its writes.
func (l loss) weigh(f prose.Findings, r Risks, state *ledger.State, d *ledger.Desktop) {
	isGone := func(m cluster.Member) bool { return slices.Contains(l.gone, m.Node) }
	risk := func(statement string) {
		f.Add(statement, d.Name)
		r.Add(RiskWrites, d.Spec.ID)
	}
	if a := d.Attempt; a.Inbound() && slices.ContainsFunc(a.Replicas, isGone) {
		risk("these cutovers are settled by the other replicas, and may go back to the moment of the pause")
	}
	saved := slices.ContainsFunc(d.Bed.Holders, func(m cluster.Member) bool { return !isGone(m) && !state.LockedOut(m.Node) })
	if d.Presence == ledger.Resident && d.Save != nil && !saved && slices.ContainsFunc(d.Bed.Holders, isGone) {
		f.Add("these are asleep, and lose every copy of their saved memory", d.Name)
		r.Add(RiskMemory, d.Spec.ID)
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
	memory, boot := "these lose their memory", "boot"
	if l.keepsSaves && d.Asleep() && slices.ContainsFunc(d.Bed.Holders, func(m cluster.Member) bool { return !isGone(m) }) {
		memory, boot = "these stay asleep", "wake"
	}
	switch {
	case held == 0:
		risk("these lose every copy of their disks")
		r.Add(RiskCopies, d.Spec.ID)
	case hostStays && (whole || !l.majority):
		f.Add("these keep their hosts, and have fewer replicas", d.Name)
	case hostStays:
		risk("these keep their hosts, and may lose acknowledged writes, if the silent nodes took them over meanwhile")
	case whole && d.Asleep() && saved && !l.majority:
		f.Add("these are asleep, and wake on another node with their memory", d.Name)
	case whole:
		f.Add(memory+", and "+boot+" on another node with every acknowledged write", d.Name)
	case held >= len(d.Replicas)-1:
		risk(memory + ", and may lose acknowledged writes only if one of the disks that are left has gone back or is damaged")
	default:
		r.Add("last writes", d.Spec.ID)
		risk(memory + ", and may lose acknowledged writes")
	}
}

// PlanNodeLoss says what it does to declare one of a site's nodes lost, unless that has been done.
func PlanNodeLoss(state *ledger.State, nodes []cluster.Node, lost cluster.Node) (p Plan, _ error) {
	switch p = newPlan(); state.Nodes[lost].Health {
	case ledger.Up:
		return p, ErrUp(lost)
	case ledger.Lost:
		p.Say("none: %s has already been declared lost", lost)
		return p, nil
	}
	p.Say("%s can never join again under that name, and its disk counts as empty", lost)
	p.Risks.Add(RiskNode, lost)
	if left := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return n == lost || state.LockedOut(n) }); len(left) < cluster.MinNodes {
		p.Say("site %s is left with %d of the %d nodes that it needs to outlive another fault", lost.Site(), len(left), cluster.MinNodes)
	}
	found := prose.Findings{}
	for _, d := range state.Desktops {
		loss{gone: []cluster.Node{lost}, present: state.Live, keepsSaves: true}.weigh(found, p.Risks, state, d)
	}
	for _, c := range state.Asides[lost] {
		p.Risks.Add(RiskAside, c.ID)
	}
	for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return slices.Contains(e.Nodes, lost) }) {
		found.Add(neverErased(lost), e.Name)
	}
	p.Consequences = slices.Concat(p.Consequences, found.Sentences(), AsideOn(state, lost))
	return p, nil
}

// ErrUp refuses to declare a node lost that runs.
func ErrUp(node cluster.Node) error {
	return refuse("node %s is up; stop it before declaring it lost", node)
}

// LoseNode returns the command that carries such a plan out, unless the node has come back since the look.
func LoseNode(state *ledger.State, node cluster.Node, look ledger.Look) (ledger.Command, error) {
	if !state.Guarded() { // the node may be what keeps the ledger from knowing the other command
		return ledger.LoseNode{Node: node}, state.ErrIfBack(node, look.Index)
	}
	return ledger.LoseSilentNode{Node: node, Look: look}, state.ErrIfBack(node, look.Index)
}

// PlanSiteLoss says what it does in any cluster to declare a site lost, and perhaps off. Each of the others adds its PlanStranded.
// Without that word it refuses a loss that no wait would fence, since the sites that are left would pause when their own leases ended (R12).
func PlanSiteLoss(state *ledger.State, lost cluster.Site, off bool) (p Plan, refusal error) {
	p = newPlan()
	p.Risks.Add(riskSite)
	p.Say("no other site hears from %s again", lost)
	unfenced, left := append(ledger.Except(state.SiteLeases.Running, lost), lost), ledger.Except(state.Directory.Sites, lost)
	switch waits := "none of its desktops boots elsewhere until its lease has run out, or you say with --switched-off that it is off"; {
	case off || slices.Contains(state.SiteLeases.Off, lost):
		p.Say("%s must be switched off and stay off, and so must any site that was added while it was cut off, or its desktops may run twice", lost)
	case tooMany(unfenced, left) && !state.LostSites[lost]:
		refusal = refuse("%s are at least half of the sites, so they may be running on without the rest, and no wait would change that: switch them off, "+
			"and declare each lost with --switched-off; or leave them as they are, and boot copies with 'driftdesk desktop recover NAME --as NEW'", prose.Enumerate(unfenced))
		p.Say("it is refused as it stands, since %v", refusal)
	case len(left) == 1:
		p.Say("%s; do not declare %s lost there, or both may run them", waits, state.Site)
	default:
		p.Say("%s", waits)
	}
	p.Say("every desktop at %s loses its memory; 'driftdesk desktop recover' can then boot those that have a checkpoint, as their disks were at that time", lost)
	p.Say("any desktop loses the snapshots that only %s has, which 'driftdesk snapshot list' no longer shows", lost)
	p.Say("a desktop that has a standby or snapshots keeps its name until it is recovered or discarded, and any other is lost for good")
	return p, refusal
}

// GiveUp adds a lost site's desktops to its plan.
func (p *Plan) GiveUp(desktops []Lost) {
	found := prose.Findings{}
	for _, d := range desktops {
		if p.Risks.Add("desktop", d.ID); len(d.Checkpoints) == 0 {
			p.Risks.Add(RiskCopies, d.ID)
		}
		found.Add(prose.Either(len(d.Checkpoints) == 0, "these have no checkpoint, and lose everything", "these go back to their checkpoints"), d.Name)
	}
	p.Consequences = slices.Concat(p.Consequences, found.Sentences())
}

// Stranded returns a state that is the caller's own. It has the desktops that are in a cutover to a site, and that site as lost.
func Stranded(state *ledger.State, lost cluster.Site) *ledger.State {
	stranded := ledger.NewState(state.Site)
	maps.Copy(stranded.LostSites, state.LostSites)
	stranded.LostSites[lost] = true
	for name, d := range state.Desktops {
		if d.LeavingFor(lost) {
			stranded.Desktops[name] = d
		}
	}
	return stranded
}

// PlanStranded says what the loss of another site does to this one, given what the rest know of its Stranded desktops (R6).
func PlanStranded(state, stranded *ledger.State, lost cluster.Site, known Sightings) Plan {
	p, found := newPlan(), prose.Findings{}
	for name, d := range stranded.Desktops {
		switch seen := known.highest(name); {
		case stranded.MovedOn(d, lost, seen):
			found.Add(prose.Either(seen.Deleted, "these have been erased at site "+string(seen.Site), fmt.Sprintf("these have moved on to site %s, and stay there", seen.Site)), name)
			continue
		case len(known.Unreachable) > 0:
			found.Add(fmt.Sprintf("these may have moved on to %s, which did not answer, and stay paused until it does or is declared lost too", prose.Enumerate(known.Unreachable)), name)
			found.Add(fmt.Sprintf("unless they have moved on, these then resume at %s from the moment of the pause, and lose whatever they did at %s", state.Site, lost), name)
		default:
			found.Add(fmt.Sprintf("these resume at %s from the moment of the pause, and lose whatever they did at %s", state.Site, lost), name)
		}
		p.Risks.Add(RiskWrites, d.Spec.ID)
	}
	for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return slices.Contains(e.Sites, lost) }) {
		found.Add(neverErased(lost), e.Name)
	}
	for _, d := range state.Desktops {
		if m := d.Pending(); m != nil && m.To == lost && stranded.Desktops[d.Name] == nil {
			found.Add(fmt.Sprintf("these stay at %s, and their moves fail", state.Site), d.Name)
		}
	}
	p.Consequences = found.Sentences()
	return p
}

// GiveUpCutovers returns the leaves for those of a site's Stranded desktops whose writes an operator has given up.
func GiveUpCutovers(state *ledger.State, lost cluster.Site, accepted Risks) (leaves []ledger.GiveUpCutover) {
	for _, name := range state.Names() {
		if d := state.Desktop(name); d.LeavingFor(lost) && state.AwaitsLeave(d) && accepted.Has(RiskWrites, d.Spec.ID) {
			leaves = append(leaves, ledger.GiveUpCutover{Name: name, Epoch: d.Attempt.Epoch})
		}
	}
	return leaves
}

func neverErased[Place ~string](lost Place) string {
	return fmt.Sprintf("these are deleted, and %s will never erase its copies, so wipe its disks", lost)
}

// AsideOn names the disks that are set aside on a node, or on any for the whole site. Another node's copy is no substitute, since it may be older.
func AsideOn(state *ledger.State, leaving cluster.Node) []string {
	found := prose.Findings{}
	for node, copies := range state.Asides {
		for _, c := range copies {
			if !state.LockedOut(node) && (leaving == ledger.WholeSite || node == leaving) {
				found.Add(fmt.Sprintf("%s has set aside disks (save them with 'driftdesk node export', and remove their folders)", node), c.Name)
			}
		}
	}
	return found.Sentences()
}
