package api

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s *server) DeclareLost(ctx context.Context, q *apiv1.DeclareLostRequest) (*apiv1.DeclareLostResponse, error) {
	site, node, err := parseTarget(s.Roster, q.GetTarget())
	if emptied := cluster.Site(q.GetTarget()); len(s.Roster.Former(emptied)) > 0 { // some site may have missed the first declaration
		site, err = emptied, nil
	}
	switch {
	case err != nil:
		return nil, err
	case node != "" && site != s.self.Site():
		return atSite(ctx, s, site, noHedge, peer.DeclareLost, q)
	case node != "":
		return s.loseNode(ctx, node, q.GetConfirm())
	case len(callerOf(ctx).via) > 0:
		return s.loseSiteHere(ctx, site, q.GetConfirm())
	}
	answer, err := s.loseSite(ctx, site, false)
	if err == nil && q.GetConfirm() {
		answer, err = s.loseSite(ctx, site, true)
	}
	if err != nil {
		return nil, err
	}
	known := s.sightingsAt(ctx, []cluster.Site{site}, nil)
	if answer.Desktops = known.lostDesktops(); len(known.unreachable) > 0 {
		answer.Consequences = append(answer.Consequences, fmt.Sprintf("the list of its desktops lacks what only %s knows", enumerate(known.unreachable)))
	}
	if q.GetConfirm() {
		s.tellStandbys(ctx, known)
	}
	return answer, nil
}

func (s *server) loseNode(ctx context.Context, node cluster.Node, confirm bool) (*apiv1.DeclareLostResponse, error) {
	var health ledger.Health
	found, left := findings{}, 0
	err := s.read(func(state *ledger.State) {
		health = state.Nodes[node].Health
		for _, other := range s.Roster.Nodes(state.Site) {
			if other != node && !state.LockedOut(other) {
				left++
			}
		}
		for _, d := range state.Desktops {
			found.addLoss(state, d, []cluster.Node{node}, state.Live)
		}
		for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return slices.Contains(e.Nodes, node) }) {
			found.add(neverErased(node), e.Name)
		}
	})
	switch {
	case err != nil:
		return nil, err
	case health == ledger.Up || node == s.self:
		return nil, errorf(connect.CodeFailedPrecondition, "node %s is up; stop it before declaring it lost", node)
	case health == ledger.Lost:
		return &apiv1.DeclareLostResponse{Consequences: []string{fmt.Sprintf("none: %s has already been declared lost", node)}}, nil
	}
	consequences := []string{fmt.Sprintf("%s can never join again under that name, and its disk counts as empty", node)}
	if left < cluster.MinNodes {
		consequences = append(consequences, fmt.Sprintf("site %s is left with %d of the %d nodes that it needs to outlive another fault", node.Site(), left, cluster.MinNodes))
	}
	if confirm {
		err = s.apply(ctx, ledger.LoseNode{Node: node}, string(node))
	}
	return &apiv1.DeclareLostResponse{Consequences: append(consequences, found.sentences()...)}, err
}

// loseSite asks every other site. One that refuses makes the call fail, and one that is silent is listed.
func (s *server) loseSite(ctx context.Context, lost cluster.Site, confirm bool) (*apiv1.DeclareLostResponse, error) {
	answer := &apiv1.DeclareLostResponse{Consequences: []string{
		fmt.Sprintf("no other site hears from %s again; switch it off first, since if it is only cut off it goes on running its desktops", lost),
		fmt.Sprintf("every desktop at %s loses its memory; 'driftdesk desktop recover' can then boot those that have a checkpoint, as their disks were at that time", lost),
		"a desktop that has a standby keeps its name until it is recovered or discarded, and any other is lost for good",
	}}
	others := slices.DeleteFunc(s.sites(), func(site cluster.Site) bool { return site == lost && site != s.self.Site() })
	for i, r := range gather(ctx, others, 3*answerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.DeclareLostResponse, error) {
		if site == s.self.Site() {
			return s.loseSiteHere(ctx, lost, confirm)
		}
		return atSite(ctx, s, site, noHedge, peer.DeclareLost, &apiv1.DeclareLostRequest{Target: string(lost), Confirm: confirm})
	}) {
		switch {
		case r.err == nil:
			answer.Consequences = append(answer.Consequences, r.value.GetConsequences()...)
		case connect.CodeOf(r.err) == connect.CodeFailedPrecondition:
			return nil, r.err
		default:
			answer.UnreachableSites = append(answer.UnreachableSites, string(others[i]))
		}
	}
	return answer, nil
}

// loseSiteHere is one site's part. Unconfirmed, which always comes first, it refuses if it can reach the lost site.
func (s *server) loseSiteHere(ctx context.Context, lost cluster.Site, confirm bool) (*apiv1.DeclareLostResponse, error) {
	if s.siteLost(lost) {
		return &apiv1.DeclareLostResponse{}, nil
	}
	if lost == s.self.Site() || !confirm && len(s.Roster.Nodes(lost)) > 0 && gather(ctx, []cluster.Site{lost}, answerWithin, s.statusOf)[0].err == nil {
		return nil, errorf(connect.CodeFailedPrecondition, "site %s still answers %s; stop its nodes before declaring it lost", lost, s.self)
	}
	found := findings{}
	movedOn, unreachable := s.movedOn(ctx, lost)
	err := s.read(func(state *ledger.State) {
		for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return slices.Contains(e.Sites, lost) }) {
			found.add(neverErased(lost), e.Name)
		}
		for _, d := range state.Desktops {
			switch m := d.Pending(); {
			case movedOn[d.Name].Site != "":
				found.add(fmt.Sprintf("these have moved on to site %s, and stay there", movedOn[d.Name].Site), d.Name)
			case d.LeavingFor(lost):
				found.add(fmt.Sprintf("these resume at %s from the moment of the pause, and lose whatever they did at %s", state.Site, lost), d.Name)
				if len(unreachable) > 0 {
					found.add(fmt.Sprintf("these will run twice if they have moved on to %s, which did not answer", enumerate(unreachable)), d.Name)
				}
			case m != nil && m.To == lost:
				found.add(fmt.Sprintf("these stay at %s, and their moves fail", state.Site), d.Name)
			}
		}
	})
	if err == nil && confirm {
		err = s.apply(ctx, ledger.LoseSite{Site: lost, Elsewhere: slices.Collect(maps.Values(movedOn))}, string(lost))
	}
	return &apiv1.DeclareLostResponse{Consequences: found.sentences()}, err
}

func neverErased[Place ~string](lost Place) string {
	return fmt.Sprintf("these are deleted, and %s will never erase its copies, so wipe its disks", lost)
}

// movedOn returns the desktops that wait here for the lost site's verdict, although they already run at a third.
func (s *server) movedOn(ctx context.Context, lost cluster.Site) (moved map[string]ledger.Sighting, unreachable []string) {
	waiting := false
	s.Site.Do(func() {
		for _, d := range s.Site.Agent.State().Desktops {
			waiting = waiting || d.LeavingFor(lost)
		}
	})
	if !waiting {
		return nil, nil
	}
	elsewhere, unreachable := s.sightings(ctx, lost)
	moved = map[string]ledger.Sighting{}
	s.Site.Do(func() {
		for _, seen := range elsewhere {
			if s.Site.Agent.State().Left(seen) {
				moved[seen.Name] = seen
			}
		}
	})
	return moved, unreachable
}
