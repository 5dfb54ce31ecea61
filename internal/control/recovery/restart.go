package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A Survey is the nodes of a site that have just answered, and the way to restart its ledger with them.
type Survey struct {
	ledger.Restart
	Survivors []cluster.Node
	Blank     []cluster.Node // the voters among those that have lost their ledgers

	// Present holds the survivors in their present incarnations, which State may not know of yet.
	Present map[cluster.Member]bool

	// State is the newest ledger among the survivors. It is the survey's own copy.
	State *ledger.State
}

// PlanRestart says what it does to restart the ledger (X5). It notes in the survey which desktops have left, so that they stay away.
func PlanRestart(r *Survey, known Sightings, removed func(cluster.Node) bool) Plan {
	p, found := newPlan(), prose.Findings{}
	if len(r.State.Nodes)+len(r.State.Desktops) == 0 {
		return planEmpty(r)
	}
	r.Elsewhere = nil
	var thin []*ledger.Desktop // with too few replicas left to be sure of their last writes
	state, silent, residents := r.State, prose.Enumerate(r.Silent), 0
	for _, d := range state.Desktops {
		if seen, ok := known.departure(state, d); ok {
			r.Elsewhere = append(r.Elsewhere, seen)
			fate := prose.Either(state.HandedTo(seen), "stay as standbys", "are set aside")
			found.Add(prose.Either(seen.Deleted, "these have been erased at site "+string(seen.Site), fmt.Sprintf("these have moved to site %s, and stay there; their disks here %s", seen.Site, fate)), d.Name)
			continue
		}
		if fate := outlived(state, d, known.highest(d.Name)); fate != "" {
			found.Add(fate, d.Name)
			p.Risks.Add(RiskWrites, d.Spec.ID)
			continue
		}
		if d.Presence == ledger.Resident {
			residents++
		}
		if d.Asleep() && r.LosesEntries() {
			found.Add("these lose their saved memory, since they may have woken meanwhile", d.Name)
		}
		loss{r.Silent, r.LockOut, func(m cluster.Member) bool { return r.Present[m] }, !r.LosesEntries()}.weigh(found, p.Risks, state, d)
		if r.LockOut && state.Diskless(d, r.Silent...) {
			found.Add("these are then reported as lost, so that 'driftdesk desktop recover' can boot their checkpoints", d.Name)
		} else if d.WritableBy(r.Silent) {
			thin = append(thin, d)
		}
	}
	p.Risks.Add("ledger")
	for _, node := range r.Silent {
		if p.Risks.Add(RiskDisk, node); r.LockOut {
			p.Risks.Add(RiskNode, node)
		}
	}
	p.Say("the ledger goes on from the newest copy on %s (desktops at this site: %d)", prose.Enumerate(r.Survivors), residents)
	p.Say("%schanges that only %s recorded are lost: desktops that were lately created or moved here may be forgotten, and deleted ones may return",
		prose.Either(r.LockOut, "", "if one of those copies has gone back, "), silent)
	if r.LockOut {
		p.Say("%s are declared lost, for good; switch them off first, since if they are only cut off they go on running their desktops", silent)
	} else if members := slices.DeleteFunc(slices.Clone(r.Silent), removed); len(members) > 0 {
		p.Say("%s may return later and follow this ledger", prose.Enumerate(members))
	}
	if len(r.Survivors) < 2 {
		p.Say("with one node left, no desktop can boot or write until another joins the site")
	}
	if len(known.Unreachable) > 0 {
		p.Say("a desktop that lately moved to %s, which did not answer, may run here as well, until that site is in touch", prose.Enumerate(known.Unreachable))
	}
	p.Consequences = append(p.Consequences, found.Sentences()...)
	p.SayCheckpoints(known, thin)
	return p
}

// planEmpty is the plan for nodes that have all lost their ledgers (L4).
func planEmpty(r *Survey) Plan {
	p := newPlan()
	p.Risks.Add("ledger")
	p.Risks.Add("every desktop")
	p.Say("%s have no ledger, so an empty one starts: the site forgets its desktops and images, and sets their disks aside for 'driftdesk node export'", prose.Enumerate(r.Survivors))
	for _, node := range r.Silent {
		if p.Risks.Add(RiskDisk, node); r.LockOut {
			p.Risks.Add(RiskNode, node)
		}
		p.Say("%s, which did not answer, may still have the ledger%s", node, prose.Either(r.LockOut, ", and is declared lost, for good", ""))
	}
	return p
}

// outlived says what the review that follows a restart does to a resident whose name another site has seen since, unless it has just moved (N4).
func outlived(state *ledger.State, d *ledger.Desktop, seen ledger.Sighting) string {
	switch {
	case d.Presence != ledger.Resident || seen.Epoch <= d.Sighting().Epoch:
	case state.MayBeTwin(seen):
		return fmt.Sprintf("site %s has had desktops of these names, which may be twins, so these go on unless that site shows that they had moved", seen.Site)
	case seen.ID != d.Spec.ID:
		return "the names of these have gone to later desktops, so they are stopped, and their disks are set aside"
	case seen.Deleted:
		return "these have been erased, and stay so"
	}
	return ""
}

// SayCheckpoints names the checkpoints at other sites of desktops that may go on from an earlier disk (R7).
func (p *Plan) SayCheckpoints(known Sightings, desktops []*ledger.Desktop) {
	var lines []string
	for _, d := range desktops {
		for _, seen := range known.ByName[d.Name] {
			if kept := seen.Checkpoints; len(kept) > 0 && seen.ID == d.Spec.ID {
				lines = append(lines, fmt.Sprintf("%s has a checkpoint on %s from %s, which may be later than the disk that is left", d.Name, kept[0].Node, kept[0].At.Local().Format(time.DateTime)))
			}
		}
	}
	if slices.Sort(lines); len(lines) > 0 {
		p.Consequences = append(p.Consequences, lines...)
		p.Say("those checkpoints are set aside, for 'driftdesk node export'; to boot from checkpoints instead, switch this site off and see 'driftdesk site declare-lost'")
	}
}

const nothingAwaited = "none: the site waits for no other to confirm its ledger"

// PlanVouch says what it does to end the wait for a review's answers (N5), and whether there is any such wait.
func PlanVouch(state *ledger.State) (p Plan, waits bool, _ error) {
	review := state.Directory.Review
	if p = newPlan(); !state.Unconfirmed() && len(state.Holding()) == 0 {
		p.Say(nothingAwaited)
		return p, false, nil
	}
	switch {
	case !state.TakesWord() && !review.Copied:
		return p, true, refuse("the ledger of site %s is known to have lost changes, so every other site must answer it or be declared lost", state.Site)
	case review.Copied:
		return p, true, refuse("site %s has restarted on copies of its disks' files, as after a restore, so every other site must answer it or be declared lost", state.Site)
	}
	p.Risks.Add("review", review.Round)
	silent := prose.Enumerate(state.Directory.Awaited)
	p.Say("desktops and their users stop waiting for the restart to be confirmed, though the site has not heard from %s since it restarted; none can leave yet", silent)
	p.Say("if the site's ledger has gone back after all, a desktop that had since moved to %s runs twice until that answers, and ended tokens work until then", silent)
	return p, true, nil
}
