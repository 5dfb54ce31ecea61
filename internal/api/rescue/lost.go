package rescue

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// checkWithin is how long a site that has just been silent for fleet.AnswerWithin has to answer again, before the order is recorded.
const checkWithin = 1500 * time.Millisecond

// DeclareLost plans the loss of a node or a site, and records it if that is confirmed.
func (s *Rescuer) DeclareLost(ctx context.Context, q *apiv1.DeclareLostRequest) (*apiv1.DeclareLostResponse, error) {
	site, node, err := field.ParseTarget(s.Roster, q.GetTarget())
	if emptied := cluster.Site(q.GetTarget()); len(s.Roster.Former(emptied)) > 0 { // some site may have missed the first declaration
		site, err = emptied, nil
	}
	if err != nil {
		return nil, err
	}
	if node != "" && q.GetSwitchedOff() {
		return nil, fault.Invalid("only a site is declared switched off, and %s is a node", node)
	}
	passedOn := len(auth.CallerOf(ctx).Via) > 0
	declare := func(confirm bool) (*apiv1.DeclareLostResponse, error) {
		q := proto.CloneOf(q) // whole, since it is signed
		switch q.Confirm = confirm; {
		case node != "" && site != s.Self.Site():
			return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.DeclareLost, q)
		case node != "":
			return s.loseNode(ctx, node, confirm, q.GetSeen())
		case passedOn:
			return s.loseSiteHere(ctx, site, q)
		}
		return s.loseSite(ctx, site, q)
	}
	if passedOn {
		return declare(q.GetConfirm())
	}
	answer, err := declare(false)
	if err != nil {
		return nil, err
	}
	p := &recovery.Plan{Consequences: answer.GetConsequences(), Risks: recovery.RisksOf(answer.GetRisks())}
	var known recovery.Sightings
	if node == "" {
		known = s.sightingsAt(ctx, []cluster.Site{site}, nil)
		p.GiveUp(known.Lost())
	}
	if q.GetConfirm() {
		if err = errIfUnaccepted(p, q, recovery.LossOf(node)); err == nil {
			answer, err = declare(true)
		}
	}
	if err != nil || node != "" {
		return answer, err
	}
	if q.GetConfirm() {
		known = s.sightingsAt(ctx, []cluster.Site{site}, nil) // cutovers in doubt have been settled since
		s.tellStandbys(ctx, known)
	}
	answer.Risks = p.Risks.List()
	if answer.Desktops = s.planLost(ctx, known, known.Lost()...); len(known.Unreachable) > 0 {
		answer.Consequences = append(answer.Consequences, fmt.Sprintf("the list of its desktops lacks what only %s knows", prose.Enumerate(known.Unreachable)))
	}
	if q.GetConfirm() {
		s.fence(ctx, answer)
	}
	return answer, nil
}

func declared(p recovery.Plan) *apiv1.DeclareLostResponse {
	return &apiv1.DeclareLostResponse{Consequences: p.Consequences, Risks: p.Risks.List()}
}

func (s *Rescuer) loseNode(ctx context.Context, node cluster.Node, confirm bool, seen string) (*apiv1.DeclareLostResponse, error) {
	r, err := revision.Parse(seen)
	if err != nil {
		return nil, err
	}
	var p recovery.Plan
	var c ledger.Command
	var refusal error
	err = s.Ledger.ReadEvenIfOutdated(func(state *ledger.State) {
		look := s.Site.Agent.Look()
		if r != nil {
			look.Index = r.Counts[string(state.Site)]
		}
		if p, refusal = recovery.PlanNodeLoss(state, s.Roster.Nodes(state.Site), node); node == s.Self {
			refusal = recovery.ErrUp(node)
		} else if refusal == nil && len(p.Risks) > 0 {
			c, refusal = recovery.LoseNode(state, node, look)
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, fault.Coded(err)
	}
	if confirm && c != nil {
		err = s.Ledger.ApplyNow(ctx, c, string(node))
	}
	return declared(p), err
}

// loseSite asks every other site. One that refuses makes the call fail, and one that is silent is listed.
func (s *Rescuer) loseSite(ctx context.Context, lost cluster.Site, q *apiv1.DeclareLostRequest) (_ *apiv1.DeclareLostResponse, err error) {
	var p recovery.Plan
	s.Site.Do(func() { p, err = recovery.PlanSiteLoss(s.Site.Agent.State(), lost, q.GetSwitchedOff()) })
	if err != nil && q.GetConfirm() {
		return nil, fault.Coded(err)
	}
	answer := declared(p)
	others := slices.DeleteFunc(s.Fleet.Sites(), func(site cluster.Site) bool { return site == lost && site != s.Self.Site() })
	for i, r := range fleet.Gather(ctx, others, 3*fleet.AnswerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.DeclareLostResponse, error) {
		if site == s.Self.Site() {
			return s.loseSiteHere(ctx, lost, q)
		}
		return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.DeclareLost, q)
	}) {
		switch {
		case r.Err == nil:
			answer.Consequences = append(answer.Consequences, r.Value.GetConsequences()...)
			answer.Risks = append(answer.Risks, r.Value.GetRisks()...)
		case connect.CodeOf(r.Err) == connect.CodeFailedPrecondition && !s.Ledger.SiteLost(lost): // or it is too late to refuse, and that site gets the proof
			return nil, r.Err
		default:
			answer.UnreachableSites = append(answer.UnreachableSites, string(others[i]))
		}
	}
	return answer, nil
}

// loseSiteHere is one site's part. It refuses if it can reach the lost site.
func (s *Rescuer) loseSiteHere(ctx context.Context, lost cluster.Site, q *apiv1.DeclareLostRequest) (*apiv1.DeclareLostResponse, error) {
	var look ledger.Look
	var stranded *ledger.State
	var done, proven bool
	proof, confirm := s.proveLoss(ctx, lost, q.GetProof()), q.GetConfirm()
	err := s.Ledger.Read(func(state *ledger.State) {
		look, stranded, done = s.Site.Agent.Look(), recovery.Stranded(state, lost), state.LostSites[lost]
		_, proven = state.LossProofs[lost]
	})
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if !done && s.answers(ctx, lost, confirm) {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "site %s still answers %s; stop its nodes before declaring it lost", lost, s.Self)
	}
	var p recovery.Plan
	known := s.sightingsOf(ctx, stranded, func(*ledger.Desktop) bool { return true })
	switch err = s.Ledger.Read(func(state *ledger.State) { p = recovery.PlanStranded(state, stranded, lost, known) }); {
	case err != nil || !confirm || done && (proven || proof == cluster.Proof{}):
	case ctx.Err() != nil || time.Since(began) > checkWithin+2*fleet.AnswerWithin:
		err = fault.Unavailable("node %s stood still for too long to act on the order", s.Self)
	default:
		err = s.Ledger.ApplyNow(ctx, ledger.LoseSilentSite{Site: lost, Look: look, Proof: proof}, string(lost))
	}
	if err == nil && confirm && q.GetSwitchedOff() {
		err = s.Ledger.ApplyNow(ctx, ledger.SwitchedOff{Site: lost}, string(lost))
	}
	if err == nil && confirm {
		err = s.giveUpCutovers(ctx, lost, p.Risks, q.GetAcceptedRisks())
	}
	return declared(p), err
}

// giveUpCutovers lets the desktops in doubt resume that the answer names, or if the operator has read a plan, those that it named (R6).
func (s *Rescuer) giveUpCutovers(ctx context.Context, lost cluster.Site, named recovery.Risks, read []string) error {
	if len(read) > 0 {
		named = recovery.RisksOf(read)
	}
	var leaves []ledger.GiveUpCutover
	err := s.Ledger.Read(func(state *ledger.State) { leaves = recovery.GiveUpCutovers(state, lost, named) })
	for _, c := range leaves {
		err = cmp.Or(err, s.Ledger.Commit(ctx, c))
	}
	return err
}

// ProveLoss returns the caller's signature, or nothing if the roster has no key to check it with.
func (s *Rescuer) proveLoss(ctx context.Context, site cluster.Site, given []byte) (proof cluster.Proof) {
	if proof = auth.CallerOf(ctx).ProveLoss(site, given); s.Roster.Proves(proof, site) {
		return proof
	}
	return cluster.Proof{}
}

// answers reports whether any node of a site does.
func (s *Rescuer) answers(ctx context.Context, site cluster.Site, again bool) bool {
	within := fleet.AnswerWithin
	if again {
		within = checkWithin
	}
	return site == s.Self.Site() || len(s.Roster.Nodes(site)) > 0 && fleet.Gather(ctx, []cluster.Site{site}, within, s.StatusOf)[0].Err == nil
}
