package sim

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	plans "github.com/driftdesk/driftdesk/internal/control/recovery"
)

// The world's operator reads the same plans that the API shows, and gives the commands that they lead to.

// sightings asks a node of each site but those in question about the names. A site that has none serving is unreachable.
func (w *world) sightings(at []cluster.Site, names ...string) plans.Sightings {
	known, asked := plans.Sightings{At: at}, slices.Clone(at)
	for _, n := range w.present() {
		if n.serving() && !slices.Contains(asked, n.site) {
			asked = append(asked, n.site)
			known.Add(plans.Reports(n.daemon.agent.State(), nil, at, names)...)
		}
	}
	for _, n := range w.present() {
		if !slices.Contains(asked, n.site) {
			asked, known.Unreachable = append(asked, n.site), append(known.Unreachable, n.site)
		}
	}
	return known
}

// recoverWithout does once, through any node of their site, as an operator who has accepted a plan that goes on without the missing nodes.
// Only the plan for more than one may lock them out, and lose writes.
func (w *world) recoverWithout(missing ...*node) {
	n := pick(w, others(w.site(missing[0].site), missing...)...)
	if !n.awake() {
		return
	}
	var silent []cluster.Node
	accepted := plans.Risks{}
	for _, m := range missing {
		silent = append(silent, m.name)
		accepted.Add(plans.RiskDisk, m.name)
	}
	for _, d := range w.desktops {
		accepted.Add(plans.RiskWrites, d.id)
	}
	agent := n.daemon.agent
	n.daemon.post(func() {
		agent.Survey(func(survey *plans.Survey, _ error) {
			if survey != nil && survey.LockOut == (len(missing) > 1) && slices.Equal(survey.Silent, silent) {
				known := w.sightings(append(survey.State.Lost(), n.site), survey.State.Names()...)
				w.accept(plans.PlanRestart(survey, known, func(cluster.Node) bool { return false }))
				for _, d := range w.desktops {
					d.noteYield(survey)
				}
				agent.Recover(survey)
			}
			if !agent.Current() {
				return
			}
			// It calls every failover stuck, so that orders meet those that would have ended by themselves.
			repairs := plans.PlanRepairs(agent.State(), agent.Look(), func(string) time.Duration { return 2 * plans.StuckAfter })
			steps, _ := repairs.Steps(accepted)
			for _, step := range steps {
				w.accept(repairs.Plan)
				w.late(n, step.Command)
			}
		})
	})
}

// noteYield lets each node of the surveyed site set one more copy aside, if the plan has said so. A plan that is repeated counts once.
func (d *desktop) noteYield(survey *plans.Survey) {
	at, epoch := survey.State.Site, survey.State.Desktop(d.name).Epoch
	named := slices.ContainsFunc(survey.Elsewhere, func(seen ledger.Sighting) bool { return seen.ID == d.id && !survey.State.HandedTo(seen) })
	if !named || slices.Contains(d.yielded[at], epoch) {
		return
	}
	if d.yielded == nil {
		d.yielded = map[cluster.Site][]cluster.Epoch{}
	}
	d.yielded[at] = append(d.yielded[at], epoch)
}

// accept lets a desktop lose writes that were only on nodes which are gone, if the plan has said that it may.
func (w *world) accept(p plans.Plan) {
	for _, d := range w.desktops {
		if d.exposed && p.Risks.Has(plans.RiskWrites, d.id) {
			d.exposed, d.atRisk = false, true
		}
	}
}
