package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// checkWithin is how long a site that has just been silent for answerWithin has to answer again, before the order is recorded.
const checkWithin = 1500 * time.Millisecond

func (s *server) DeclareLost(ctx context.Context, q *apiv1.DeclareLostRequest) (*apiv1.DeclareLostResponse, error) {
	site, node, err := parseTarget(s.Roster, q.GetTarget())
	if emptied := cluster.Site(q.GetTarget()); len(s.Roster.Former(emptied)) > 0 { // some site may have missed the first declaration
		site, err = emptied, nil
	}
	if err != nil {
		return nil, err
	}
	passedOn := len(callerOf(ctx).via) > 0
	declare := func(confirm bool) (*apiv1.DeclareLostResponse, error) {
		switch {
		case node != "" && site != s.self.Site():
			return atSite(ctx, s, site, noHedge, peer.DeclareLost, &apiv1.DeclareLostRequest{Target: q.GetTarget(), Confirm: confirm, Seen: q.GetSeen()})
		case node != "":
			return s.loseNode(ctx, node, confirm, q.GetSeen())
		case passedOn:
			return s.loseSiteHere(ctx, site, confirm)
		}
		return s.loseSite(ctx, site, confirm)
	}
	if passedOn {
		return declare(q.GetConfirm())
	}
	answer, err := declare(false)
	if err != nil {
		return nil, err
	}
	order, p := "declare-lost "+q.GetTarget(), &plan{answer.GetConsequences(), risksOf(answer.GetRisks())}
	if !q.GetConfirm() {
		s.shown(ctx, order, p)
	} else if err = s.errIfUnread(ctx, order, p, q.GetAcceptedRisks()); err == nil {
		if answer, err = declare(true); err == nil {
			s.carriedOut(ctx, order)
		}
	}
	if err != nil || node != "" {
		return answer, err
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

func (s *server) loseNode(ctx context.Context, node cluster.Node, confirm bool, seen string) (*apiv1.DeclareLostResponse, error) {
	r, err := parseRevision(seen)
	if err != nil {
		return nil, err
	}
	var health ledger.Health
	var c ledger.Command = ledger.LoseNode{Node: node} // which frees an old ledger that the node holds back
	var back error
	var aside []string
	found, stakes, left := findings{}, risks{}, 0
	err = s.read(func(state *ledger.State) {
		look := s.Site.Agent.Look()
		if r != nil {
			look.Index = r.counts[string(state.Site)]
		}
		if health, back = state.Nodes[node].Health, state.ErrIfBack(node, look.Index); state.Guarded() {
			c = ledger.LoseSilentNode{Node: node, Look: look}
		}
		for _, other := range s.Roster.Nodes(state.Site) {
			if other != node && !state.LockedOut(other) {
				left++
			}
		}
		for _, d := range state.Desktops {
			found.addLoss(stakes, state, d, loss{gone: []cluster.Node{node}, present: state.Live})
		}
		aside = asideOn(state, node)
		for _, c := range state.Asides[node] {
			stakes.add(riskAside, c.ID)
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
	case back != nil:
		return nil, back
	}
	consequences := []string{fmt.Sprintf("%s can never join again under that name, and its disk counts as empty", node)}
	if stakes.add(riskNode, node); left < cluster.MinNodes {
		consequences = append(consequences, fmt.Sprintf("site %s is left with %d of the %d nodes that it needs to outlive another fault", node.Site(), left, cluster.MinNodes))
	}
	if confirm {
		err = s.applyNow(ctx, c, string(node))
	}
	return &apiv1.DeclareLostResponse{Consequences: slices.Concat(consequences, found.sentences(), aside), Risks: stakes.list()}, err
}

// loseSite asks every other site. One that refuses makes the call fail, and one that is silent is listed.
func (s *server) loseSite(ctx context.Context, lost cluster.Site, confirm bool) (*apiv1.DeclareLostResponse, error) {
	answer := &apiv1.DeclareLostResponse{Consequences: []string{
		fmt.Sprintf("no other site hears from %s again; switch it off first, since if it is only cut off it goes on running its desktops", lost),
		fmt.Sprintf("every desktop at %s loses its memory; 'driftdesk desktop recover' can then boot those that have a checkpoint, as their disks were at that time", lost),
		"a desktop that has a standby keeps its name until it is recovered or discarded, and any other is lost for good",
	}, Risks: []string{"site"}}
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
			answer.Risks = append(answer.Risks, r.value.GetRisks()...)
		case connect.CodeOf(r.err) == connect.CodeFailedPrecondition && !s.siteLost(lost): // or it is too late to refuse, and that site gets the proof
			return nil, r.err
		default:
			answer.UnreachableSites = append(answer.UnreachableSites, string(others[i]))
		}
	}
	return answer, nil
}

// loseSiteHere is one site's part. It refuses if it can reach the lost site.
func (s *server) loseSiteHere(ctx context.Context, lost cluster.Site, confirm bool) (*apiv1.DeclareLostResponse, error) {
	var look ledger.Look
	proof, proven := s.proveLoss(ctx, lost), false
	waiting := ledger.NewState(s.self.Site()) // a copy of what the cutovers to that site need
	err := s.read(func(state *ledger.State) {
		look, waiting.LostSites = s.Site.Agent.Look(), maps.Clone(state.LostSites)
		_, proven = state.LossProofs[lost]
		for name, d := range state.Desktops {
			if d.LeavingFor(lost) {
				waiting.Desktops[name] = d
			}
		}
	})
	if err != nil {
		return nil, err
	}
	began, done := time.Now(), waiting.LostSites[lost]
	if !done && s.answers(ctx, lost, confirm) {
		return nil, errorf(connect.CodeFailedPrecondition, "site %s still answers %s; stop its nodes before declaring it lost", lost, s.self)
	}
	waiting.LostSites[lost] = true
	known := s.sightingsOf(ctx, waiting, func(*ledger.Desktop) bool { return true })
	found, stakes := findings{}, risks{}
	for name, d := range waiting.Desktops {
		switch seen := known.highest(name); {
		case waiting.MovedOn(d, lost, seen):
			found.add(either(seen.Deleted, "these have been erased at site "+string(seen.Site), fmt.Sprintf("these have moved on to site %s, and stay there", seen.Site)), name)
			continue
		case len(known.unreachable) > 0:
			found.add(fmt.Sprintf("these may have moved on to %s, which did not answer, and stay paused until it does or is declared lost too", enumerate(known.unreachable)), name)
			found.add(fmt.Sprintf("unless they have moved on, these then resume at %s from the moment of the pause, and lose whatever they did at %s", waiting.Site, lost), name)
		default:
			found.add(fmt.Sprintf("these resume at %s from the moment of the pause, and lose whatever they did at %s", waiting.Site, lost), name)
		}
		stakes.add(riskWrites, d.Spec.ID)
	}
	err = s.read(func(state *ledger.State) {
		for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return slices.Contains(e.Sites, lost) }) {
			found.add(neverErased(lost), e.Name)
		}
		for _, d := range state.Desktops {
			if m := d.Pending(); m != nil && m.To == lost && waiting.Desktops[d.Name] == nil {
				found.add(fmt.Sprintf("these stay at %s, and their moves fail", state.Site), d.Name)
			}
		}
	})
	switch {
	case err != nil || !confirm || done && (proven || proof == cluster.Proof{}):
	case ctx.Err() != nil || time.Since(began) > checkWithin+2*answerWithin:
		err = unavailable("node %s stood still for too long to act on the order", s.self)
	default:
		err = s.applyNow(ctx, ledger.LoseSilentSite{Site: lost, Look: look, Proof: proof}, string(lost))
	}
	return &apiv1.DeclareLostResponse{Consequences: found.sentences(), Risks: stakes.list()}, err
}

// proveLoss returns the caller's signature, or nothing if the roster has no key to check it with.
func (s *server) proveLoss(ctx context.Context, site cluster.Site) cluster.Proof {
	if proof := cluster.ProveLoss(callerOf(ctx).Key(), site); s.Roster.Proves(proof, site) {
		return proof
	}
	return cluster.Proof{}
}

// answers reports whether any node of a site does.
func (s *server) answers(ctx context.Context, site cluster.Site, again bool) bool {
	within := answerWithin
	if again {
		within = checkWithin
	}
	return site == s.self.Site() || len(s.Roster.Nodes(site)) > 0 && gather(ctx, []cluster.Site{site}, within, s.statusOf)[0].err == nil
}

func neverErased[Place ~string](lost Place) string {
	return fmt.Sprintf("these are deleted, and %s will never erase its copies, so wipe its disks", lost)
}
