package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

const (
	surveyFor     = time.Second
	restartWithin = 15 * time.Second
)

// RecoverSite first gives the ledger a quorum again, if it has none, and then frees the failovers that are stuck, and the disks that wait for a rotten block.
func (s *server) RecoverSite(ctx context.Context, q *apiv1.RecoverSiteRequest) (*apiv1.RecoverSiteResponse, error) {
	if !s.recovering.TryLock() {
		return nil, unavailable("another call is recovering site %s", s.self.Site())
	}
	defer s.recovering.Unlock()
	consequences, err := s.restart(ctx, q.GetConfirm())
	if err != nil {
		return nil, err
	}
	if len(consequences) > 0 && !q.GetConfirm() {
		return &apiv1.RecoverSiteResponse{Consequences: consequences}, nil
	}
	stuck, salvage := findings{}, false
	var rotten []*ledger.Desktop
	err = s.read(func(state *ledger.State) {
		for _, d := range state.Desktops {
			if d.Recovering() && s.Site.Agent.Unsettled(d.Name) > stuckAfter {
				stuck.add(salvaged(state, d), d.Name)
				salvage = true
			} else if d.Rotten() {
				stuck.add(fmt.Sprintf("block %d of these takes the newest version on another node that answers, or else the image's, and may lose acknowledged writes", d.Rot.Number), d.Name)
				rotten = append(rotten, d)
			}
		}
	})
	if err == nil && salvage && q.GetConfirm() {
		err = s.apply(ctx, ledger.Salvage{}, string(s.self.Site()))
	}
	for _, d := range rotten {
		if err == nil && q.GetConfirm() {
			err = s.applyTo(ctx, d, ledger.Forfeit{Name: d.Name, Rot: d.Rot})
		}
	}
	if consequences = append(consequences, stuck.sentences()...); len(consequences) == 0 {
		consequences = []string{"none: the ledger has a quorum, and no failover is stuck"}
	}
	return &apiv1.RecoverSiteResponse{Consequences: consequences}, err
}

// salvaged says what ledger.Salvage does to a failover.
func salvaged(state *ledger.State, d *ledger.Desktop) string {
	left := slices.DeleteFunc(ledger.NodesOf(d.Replicas), func(n cluster.Node) bool { return state.Nodes[n].Health != ledger.Up })
	if len(left) == 0 {
		return "no copy of the disk is left, so these boot from the first that returns, however old"
	}
	slices.Sort(left)
	return fmt.Sprintf("these boot from the newest disk on %s, and lose any acknowledged write that it lacks", enumerate(left))
}

// restart forces the ledger to go on without its silent voters, if confirmed, and returns once the failovers
// that this starts have had time to end. It returns no consequences if the ledger turns out to have a quorum.
func (s *server) restart(ctx context.Context, confirm bool) (consequences []string, err error) {
	if s.current() == nil {
		return nil, nil
	}
	agent := s.Site.Agent
	s.Site.Do(agent.Survey)
	defer s.Site.Do(agent.EndSurvey)
	elsewhere, unreachable := s.sightings(ctx, "")
	if err := pause(ctx, surveyFor, nil); err != nil {
		return nil, err
	}
	err = s.Site.Wait(ctx, func(done func(error)) {
		plan, err := agent.PlanRecovery()
		switch {
		case err != nil || agent.Current():
		case plan == nil:
			err = unavailable("every voter of site %s answers, so its ledger needs no recovery; if it stays without a quorum, see 'driftdesk status'", s.self.Site())
		default:
			plan.Elsewhere = elsewhere
			if consequences = restarted(plan, unreachable); confirm {
				s.Log.Warn("an operator is forcing the ledger", "operator", callerOf(ctx).Name, "silent", plan.Silent, "locked_out", plan.LockOut)
				agent.Recover(plan)
			}
		}
		done(err)
	})
	if err != nil || len(consequences) == 0 || !confirm {
		return consequences, err
	}
	s.note(ctx, "site.recover", string(s.self.Site()), "forced the ledger to go on without its silent nodes")
	for began := time.Now(); err == nil && s.current() != nil; err = pause(ctx, lookEvery, nil) {
		if time.Since(began) > restartWithin {
			return nil, errorf(connect.CodeAborted, "the ledger was forced, but has no quorum after %v; see 'driftdesk status'", restartWithin)
		}
	}
	return consequences, pause(ctx, stuckAfter+surveyFor, nil)
}

// restarted says what a plan does.
func restarted(plan *site.Recovery, unreachable []string) []string {
	state, silent, found, left := plan.State, enumerate(plan.Silent), findings{}, map[string]bool{}
	for _, seen := range plan.Elsewhere {
		if left[seen.Name] = state.Left(seen); left[seen.Name] {
			found.add(fmt.Sprintf("these have moved to site %s, and stay there", seen.Site), seen.Name)
		}
	}
	residents := 0
	for _, d := range state.Desktops {
		if d.Presence == ledger.Resident && !left[d.Name] {
			residents++
			found.addLoss(state, d, plan.Silent, func(m cluster.Member) bool { return plan.Present[m] })
		}
	}
	consequences := []string{
		fmt.Sprintf("the ledger goes on from the newest copy on %s (desktops at this site: %d)", enumerate(plan.Survivors), residents),
		fmt.Sprintf("changes that only %s recorded are lost: desktops that were lately created or moved here may be forgotten, and deleted ones may return", silent),
	}
	if plan.LockOut {
		consequences = append(consequences, fmt.Sprintf("%s are declared lost, for good; switch them off first, since if they are only cut off they go on running their desktops", silent))
	} else {
		consequences = append(consequences, fmt.Sprintf("%s may return later and follow this ledger", silent))
	}
	if len(plan.Survivors) < 2 {
		consequences = append(consequences, "with one node left, no desktop can boot or write until another joins the site")
	}
	if len(unreachable) > 0 {
		consequences = append(consequences, fmt.Sprintf("a desktop that lately moved to %s, which did not answer, may run here as well", enumerate(unreachable)))
	}
	return append(consequences, found.sentences()...)
}
