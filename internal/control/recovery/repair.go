package recovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// StuckAfter outlasts the settling of an attempt, and the reading of a failover's replicas.
const StuckAfter = 3 * time.Second

const nothingStuck = "none: the ledger has a quorum, and no failover is stuck"

// Repairs is the plan for a site whose ledger has a quorum.
type Repairs struct {
	Plan
	site    cluster.Site
	look    ledger.Look
	repairs []repair
	dismiss *ledger.Dismiss
}

// A repair frees a desktop's failover or cutover, or its disk from a rotten block, or reports it as lost.
type repair struct {
	desktop   *ledger.Desktop
	statement string
	risks     Risks
	without   []cluster.Node
	diskless  bool
	arriving  bool
	forgotten bool
}

// PlanRepairs finds the desktops that are stuck, in a state at the moment of the look. It is told for how long each one's failover has lasted.
func PlanRepairs(state *ledger.State, look ledger.Look, unsettled func(name string) time.Duration) *Repairs {
	p, found := &Repairs{Plan: newPlan(), site: state.Site, look: look}, prose.Findings{}
	for _, name := range state.Names() {
		d := state.Desktop(name)
		r := repair{desktop: d, risks: Risks{}, without: SilentAmong(state, d.Replicas)}
		left := slices.DeleteFunc(ledger.NodesOf(d.Replicas), func(n cluster.Node) bool { return state.Nodes[n].Health != ledger.Up })
		slices.Sort(left)
		switch stuck := d.Recovering() && unsettled(d.Name) > StuckAfter; {
		case d.Recovering() && state.Diskless(d) && state.Directory.Review.Round != 0:
			found.Add(fmt.Sprintf("these have lost every replica, and wait until this site has heard from %s; then repeat the command", prose.Enumerate(state.Directory.Awaited)), d.Name)
			continue
		case d.Recovering() && state.Diskless(d):
			r.statement, r.diskless = "these have lost every replica, and are reported as lost, so that 'driftdesk desktop recover' can boot their checkpoints", true
			r.risks.Add(RiskCopies, d.Spec.ID)
		case stuck && len(left) == 0:
			found.Add(fmt.Sprintf("no copy of the disk is on a node that is up, so these go on waiting for %s (%s)", prose.Enumerate(r.without), WithoutAnyDisk(state)), d.Name)
			continue
		case stuck:
			r.statement = fmt.Sprintf("these boot from the newest disk on %s, and lose any acknowledged write that it lacks", prose.Enumerate(left))
			r.statement += damagedAside(state, d)
			r.risks.Add(RiskWrites, d.Spec.ID)
		case Unbelieved(state, d) && unsettled(d.Name) > StuckAfter:
			r.statement = "these cutovers are settled by the disks that are left, so the desktops may go on from the moment of the pause, without what they did here"
			r.risks.Add(RiskWrites, d.Spec.ID)
			r.arriving = true
		case state.AwaitsLeave(d) && !state.LeavingForLost(d):
			r.statement = fmt.Sprintf("site %s has lost its record of these cutovers, so unless another site has the desktops, they resume here from the moment of the pause, "+
				"and lose whatever they did there", d.Attempt.To.Site())
			if d.Attempt.Returned {
				r.statement = fmt.Sprintf("this site has gone back to the middle of these cutovers, so the desktops go on from the moment of the pause, "+
					"and lose whatever they did at site %s and after their return", d.Attempt.To.Site())
			}
			r.risks.Add(RiskWrites, d.Spec.ID)
			r.forgotten = true
		case d.Rotten() && !d.Recovering():
			r.statement = fmt.Sprintf("block %d of these takes the newest version on another node that answers, or else the image's, and may lose acknowledged writes", d.Rot.Number)
			r.risks.Add("block", d.Rot.Number, d.Spec.ID)
		default:
			continue
		}
		for _, node := range r.without {
			r.risks.Add(RiskDisk, node)
		}
		maps.Copy(p.Risks, r.risks)
		found.Add(r.statement, d.Name)
		p.repairs = append(p.repairs, r)
	}
	if p.Consequences = found.Sentences(); len(found) == 0 {
		p.Say(nothingStuck)
	}
	return p
}

// dismissal says what it does to go on without the witnesses, and riskWitnesses names that.
const (
	dismissal = "desktops may leave the site, and names are granted, though its witnesses do not answer; " +
		"if the site is then restored from an earlier backup, a desktop that has left may come to run twice for good"
	riskWitnesses = "witnesses"
)

// Dismiss adds to the plan that the site goes on without witnesses that have not confirmed its serial, if anything waits for them (W4).
func (p *Repairs) Dismiss(state *ledger.State) {
	if len(state.Withheld()) == 0 {
		return
	}
	p.dismiss = &ledger.Dismiss{Serial: state.Witnessing.Pending}
	p.Risks.Add(riskWitnesses, p.dismiss.Serial.Count)
	p.Consequences = append(slices.DeleteFunc(p.Consequences, func(c string) bool { return c == nothingStuck }), dismissal)
}

// Thin returns a state that is the caller's own, with the desktops that would boot from what is left of their disks.
func (p *Repairs) Thin() *ledger.State {
	thin := ledger.NewState(p.site)
	for _, r := range p.repairs {
		if r.desktop.Recovering() && !r.diskless {
			thin.Desktops[r.desktop.Name] = r.desktop
		}
	}
	return thin
}

// A Step is one command of a plan. One that has no Desktop is for the site, and must not wait for a quorum to return.
type Step struct {
	Desktop *ledger.Desktop
	Command ledger.Command
}

// Steps returns those for the repairs whose risks have been accepted, and says what they do and what they leave.
func (p *Repairs) Steps(accepted Risks) (steps []Step, consequences []string) {
	said, permit := prose.Findings{}, ledger.Permit{Leaves: map[string]ledger.Leave{}, Look: p.look}
	for _, r := range p.repairs {
		switch d := r.desktop; {
		case !r.risks.Within(accepted):
			said.Add("these are stuck for a reason that the plan did not name, so run the command again", d.Name)
			continue
		case r.diskless:
			steps = append(steps, Step{d, ledger.Disown{Name: d.Name, Epoch: d.Epoch}})
		case r.forgotten:
			steps = append(steps, Step{d, ledger.GiveUpCutover{Name: d.Name, Epoch: d.Attempt.Epoch}})
		case r.arriving:
			permit.Leaves[d.Name] = ledger.Leave{Epoch: d.Attempt.Epoch}
		case d.Recovering():
			permit.Leaves[d.Name] = ledger.Leave{Epoch: d.Epoch, Without: r.without}
		default:
			steps = append(steps, Step{d, ledger.Forfeit{Name: d.Name, Rot: d.Rot}})
		}
		said.Add(r.statement, r.desktop.Name)
	}
	if len(permit.Leaves) > 0 {
		steps = append(steps, Step{Command: permit})
	}
	consequences = said.Sentences()
	if risks := (Risks{}); p.dismiss != nil {
		if risks.Add(riskWitnesses, p.dismiss.Serial.Count); risks.Within(accepted) {
			steps, consequences = append(steps, Step{Command: *p.dismiss}), append(consequences, dismissal)
		}
	}
	return steps, consequences
}

// WithoutAnyDisk says how to go on without replicas that are all silent.
func WithoutAnyDisk(state *ledger.State) string {
	return fmt.Sprintf("to boot from a checkpoint instead, run 'driftdesk site declare-lost NODE' for each, and then 'driftdesk site recover %s'", state.Site)
}

// Unbelieved reports whether an inbound attempt's replicas can all answer, and two of them may have lost an OPEN (Q2).
func Unbelieved(state *ledger.State, d *ledger.Desktop) bool {
	a := d.Attempt
	return a.Inbound() && len(SilentAmong(state, a.Replicas)) == 0 && len(slices.DeleteFunc(slices.Clone(a.Replicas), state.Live)) >= 2
}

// SilentAmong returns the members' nodes that are not up and may yet be, sorted.
func SilentAmong(state *ledger.State, members []cluster.Member) []cluster.Node {
	nodes := ledger.NodesOf(members)
	slices.Sort(nodes)
	return slices.DeleteFunc(nodes, func(n cluster.Node) bool { return state.Nodes[n].Health == ledger.Up || state.LockedOut(n) })
}

// damagedAside adds to the plan for a failover that some of the disks which it would boot from were begun again.
func damagedAside(state *ledger.State, d *ledger.Desktop) string {
	if nodes := state.KeepingAside(d.Name, d.Spec.ID); len(nodes) > 0 {
		return fmt.Sprintf(", which may be all: the copy on %s has been set aside, so save it with 'driftdesk node export'; "+
			"if every copy is damaged, they boot from what can be read of one, which may be a mixture of moments", prose.Enumerate(nodes))
	}
	return ""
}
