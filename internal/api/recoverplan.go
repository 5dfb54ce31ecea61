package api

import (
	"fmt"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// A recovery is the plan of one call to recover the site.
type recovery struct {
	plan

	// If the ledger is to be restarted: what other sites know of its desktops, and those that have left.
	known sightings
	left  []ledger.Sighting

	// Otherwise: the desktops that are stuck.
	repairs []repair
	look    ledger.Look
	review  uint64 // the round of the one that is under way
}

// A repair frees a desktop's failover, or its disk from a rotten block, or reports it as lost.
type repair struct {
	desktop   *ledger.Desktop
	statement string
	risks     risks
	without   []cluster.Node
	diskless  bool
}

// withoutAnyDisk says how to go on without replicas that are all silent.
func withoutAnyDisk(state *ledger.State) string {
	return fmt.Sprintf("to boot from a checkpoint instead, run 'driftdesk site declare-lost NODE' for each, and then 'driftdesk site recover %s'", state.Site)
}

func (s *server) planRepairs() (*recovery, error) {
	p, found := &recovery{plan: plan{risks: risks{}}}, findings{}
	err := s.read(func(state *ledger.State) {
		p.look, p.review = s.Site.Agent.Look(), state.Directory.Review.Round
		for _, d := range state.Desktops {
			r := repair{desktop: d, risks: risks{}, without: silentAmong(state, d.Replicas)}
			left := slices.DeleteFunc(ledger.NodesOf(d.Replicas), func(n cluster.Node) bool { return state.Nodes[n].Health != ledger.Up })
			slices.Sort(left)
			switch stuck := d.Recovering() && s.Site.Agent.Unsettled(d.Name) > stuckAfter; {
			case d.Recovering() && state.Diskless(d) && p.review != 0:
				found.add(fmt.Sprintf("these have lost every replica, and wait until this site has heard from %s; then repeat the command", enumerate(state.Directory.Awaited)), d.Name)
				continue
			case d.Recovering() && state.Diskless(d):
				r.statement, r.diskless = "these have lost every replica, and are reported as lost, so that 'driftdesk desktop recover' can boot their checkpoints", true
				r.risks.add(riskCopies, d.Spec.ID)
			case stuck && len(left) == 0:
				found.add(fmt.Sprintf("no copy of the disk is on a node that is up, so these go on waiting for %s (%s)", enumerate(r.without), withoutAnyDisk(state)), d.Name)
				continue
			case stuck:
				r.statement = fmt.Sprintf("these boot from the newest disk on %s, and lose any acknowledged write that it lacks", enumerate(left))
				r.statement += damagedAside(state, d)
				r.risks.add(riskWrites, d.Spec.ID)
			case d.Rotten() && !d.Recovering():
				r.statement = fmt.Sprintf("block %d of these takes the newest version on another node that answers, or else the image's, and may lose acknowledged writes", d.Rot.Number)
				r.risks.add("block", d.Rot.Number, d.Spec.ID)
			default:
				continue
			}
			for _, node := range r.without {
				r.risks.add(riskDisk, node)
			}
			maps.Copy(p.risks, r.risks)
			found.add(r.statement, d.Name)
			p.repairs = append(p.repairs, r)
		}
	})
	if p.consequences = found.sentences(); len(found) == 0 {
		p.say("none: the ledger has a quorum, and no failover is stuck")
	}
	return p, err
}

// planRestart says what it does to restart the ledger.
func planRestart(r *site.Recovery, known sightings, removed func(cluster.Node) bool) *recovery {
	p, found := &recovery{plan: plan{risks: risks{}}, known: known}, findings{}
	if len(r.State.Nodes)+len(r.State.Desktops) == 0 {
		return p.startEmpty(r)
	}
	var thin []*ledger.Desktop // with too few replicas left to be sure of their last writes
	state, silent, residents := r.State, enumerate(r.Silent), 0
	for _, d := range state.Desktops {
		if seen, ok := known.departure(state, d); ok {
			p.left = append(p.left, seen)
			found.add(either(seen.Deleted, "these have been erased at site "+string(seen.Site), fmt.Sprintf("these have moved to site %s, and stay there; their disks here are set aside", seen.Site)), d.Name)
			continue
		}
		if fate := outlived(state, d, known.highest(d.Name)); fate != "" {
			found.add(fate, d.Name)
			p.risks.add(riskWrites, d.Spec.ID)
			continue
		}
		if d.Presence == ledger.Resident {
			residents++
		}
		found.addLoss(p.risks, state, d, loss{r.Silent, r.LockOut, func(m cluster.Member) bool { return r.Present[m] }})
		if r.LockOut && state.Diskless(d, r.Silent...) {
			found.add("these are then reported as lost, so that 'driftdesk desktop recover' can boot their checkpoints", d.Name)
		} else if d.WritableBy(r.Silent) {
			thin = append(thin, d)
		}
	}
	p.risks.add("ledger")
	for _, node := range r.Silent {
		if p.risks.add(riskDisk, node); r.LockOut {
			p.risks.add(riskNode, node)
		}
	}
	p.say("the ledger goes on from the newest copy on %s (desktops at this site: %d)", enumerate(r.Survivors), residents)
	p.say("%schanges that only %s recorded are lost: desktops that were lately created or moved here may be forgotten, and deleted ones may return",
		either(r.LockOut, "", "if one of those copies has gone back, "), silent)
	if r.LockOut {
		p.say("%s are declared lost, for good; switch them off first, since if they are only cut off they go on running their desktops", silent)
	} else if members := slices.DeleteFunc(slices.Clone(r.Silent), removed); len(members) > 0 {
		p.say("%s may return later and follow this ledger", enumerate(members))
	}
	if len(r.Survivors) < 2 {
		p.say("with one node left, no desktop can boot or write until another joins the site")
	}
	if len(known.unreachable) > 0 {
		p.say("a desktop that lately moved to %s, which did not answer, may run here as well, until that site is in touch", enumerate(known.unreachable))
	}
	p.consequences = append(p.consequences, found.sentences()...)
	p.sayCheckpoints(known, thin)
	return p
}

// sayCheckpoints names the checkpoints at other sites of desktops that may go on from an earlier disk (R7).
func (p *plan) sayCheckpoints(known sightings, desktops []*ledger.Desktop) {
	var lines []string
	for _, d := range desktops {
		for _, seen := range known.byName[d.Name] {
			if kept := seen.GetDesktop().GetCheckpoints(); len(kept) > 0 && seen.GetDesktop().GetId() == d.Spec.ID {
				lines = append(lines, fmt.Sprintf("%s has a checkpoint on %s from %s, which may be later than the disk that is left", d.Name, kept[0].GetNode(), show.Time(kept[0].GetAsOf())))
			}
		}
	}
	if slices.Sort(lines); len(lines) > 0 {
		p.consequences = append(p.consequences, lines...)
		p.say("those checkpoints are set aside, for 'driftdesk node export'; to boot from checkpoints instead, switch this site off and see 'driftdesk site declare-lost'")
	}
}
