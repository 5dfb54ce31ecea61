// Package drains serves the calls that empty a node or a site, and says what each drain still waits for.
package drains

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/memo"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
)

// maxAsked bounds the moves whose hosts one description of a site's drains asks what holds them up.
const maxAsked = 32

// A Drainer serves those calls at one node.
type Drainer struct {
	Self     cluster.Node
	Site     *site.Handle
	Roster   *cluster.Roster
	Ledger   *local.Ledger
	Fleet    *fleet.Fleet
	Images   *images.Library
	Exchange *outbound.Exchange

	// UnsafeCopies is as in api.Config.
	UnsafeCopies func() int

	// StatusOf asks a site for its status.
	StatusOf func(context.Context, cluster.Site) (*apiv1.Site, error)

	// Desktop is the API's GetDesktop.
	Desktop func(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error)

	weighed memo.Map[time.Time, *apiv1.Drain] // by when the site's drain began
}

// StartDrain begins to empty a node or a site.
func (s *Drainer) StartDrain(ctx context.Context, q *apiv1.StartDrainRequest) (*apiv1.StartDrainResponse, error) {
	site, node, err := s.Fleet.ChooseTarget(q.GetTarget())
	switch {
	case err != nil:
		return nil, err
	case node == ledger.WholeSite && q.GetRemoving():
		return nil, fault.Invalid("only a node can be removed, and %s is a site", site)
	case node != ledger.WholeSite && len(q.GetTo()) > 0:
		return nil, fault.Invalid("a node's desktops stay in its site, so only a site's drain may name others")
	case site != s.Self.Site():
		return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.StartDrain, q)
	}
	order := ledger.StartDrain{Node: node, By: auth.CallerOf(ctx).Name, Removing: q.GetRemoving()}
	if node == ledger.WholeSite {
		if order.To, err = s.refuges(ctx, q.GetTo()); err != nil {
			return nil, err
		}
	}
	if err := s.Ledger.Set(ctx, q, order, q.GetTarget()); err != nil {
		return nil, err
	}
	drains, err := s.drains(ctx)
	if i := slices.IndexFunc(drains, func(d *apiv1.Drain) bool { return d.GetTarget() == q.GetTarget() }); i >= 0 {
		return &apiv1.StartDrainResponse{Drain: drains[i]}, nil
	}
	var lost bool
	if err = cmp.Or(err, s.Ledger.Read(func(state *ledger.State) { lost = state.LockedOut(node) })); err == nil && !lost {
		err = fault.Errorf(connect.CodeAborted, "the drain of %s was taken back", q.GetTarget())
	}
	return &apiv1.StartDrainResponse{Drain: &apiv1.Drain{Target: q.GetTarget(), Done: true}}, err // a lost node holds nothing that counts
}

// refuges returns where this site's desktops may go: the named sites, or else those that can take any now.
func (s *Drainer) refuges(ctx context.Context, names []string) (sites []cluster.Site, err error) {
	for _, name := range names {
		site, err := s.Fleet.ChooseSite(name)
		if err != nil {
			return nil, err
		} else if site == s.Self.Site() {
			return nil, fault.Invalid("site %s cannot be drained to itself", site)
		}
		sites = append(sites, site)
	}
	if len(names) == 0 {
		for _, r := range fleet.Glean(ctx, s.Fleet.Sites(), fleet.AnswerWithin, s.StatusOf) {
			if site := cluster.Site(r.GetName()); r.GetLeader() != "" && !r.GetDraining() && site != s.Self.Site() {
				sites = append(sites, site)
			}
		}
	}
	if slices.Sort(sites); len(sites) == 0 {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "the desktops of %s have nowhere to go: no other site answers and is not being drained", s.Self.Site())
	}
	return slices.Compact(sites), nil
}

// EndDrain lets a node or a site take desktops again.
func (s *Drainer) EndDrain(ctx context.Context, q *apiv1.EndDrainRequest) (*apiv1.EndDrainResponse, error) {
	site, node, err := s.Fleet.ChooseTarget(q.GetTarget())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.EndDrain, q)
	}
	return &apiv1.EndDrainResponse{}, s.Ledger.Set(ctx, q, ledger.EndDrain{Node: node}, q.GetTarget())
}

// ListDrains says how far each drain has come, and what it waits for.
func (s *Drainer) ListDrains(ctx context.Context, q *apiv1.ListDrainsRequest) (*apiv1.ListDrainsResponse, error) {
	if q.GetThisNode() {
		err, verifying := s.Ledger.CatchUp(ctx), false
		s.Site.Read(func(state *ledger.State) {
			verifying = s.Site.Agent.Vouching()
			if state.Removing(s.Self) && !s.Site.Agent.Copies().AsideIsKnown() {
				err = fault.Errorf(connect.CodeFailedPrecondition, "%s has yet to tell its site which disks it has set aside", s.Self)
			}
		})
		var unsafe []string
		s.Site.Do(func() { unsafe = s.Site.Agent.Snapshots().Unsafe() })
		return &apiv1.ListDrainsResponse{UnsafeSnapshots: uint32(len(unsafe)), UnsafeDesktops: unsafe, UnsafeCopies: uint32(s.UnsafeCopies()), Flows: uint32(s.Exchange.Holding()), Verifying: verifying}, err
	}
	sites, err := s.Fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	drains, unreachable := fleet.List(ctx, s.Fleet, sites, s.drains, func(ctx context.Context, site cluster.Site) ([]*apiv1.Drain, error) {
		answer, err := fleet.ListAt(ctx, s.Fleet, site, fleet.Peer.ListDrains, &apiv1.ListDrainsRequest{Site: string(site)})
		return answer.GetDrains(), err
	})
	return &apiv1.ListDrainsResponse{Drains: drains, UnreachableSites: unreachable}, nil
}

// drains describes this site's. Operators stop nodes on its word, so it reads no state that lags.
func (s *Drainer) drains(ctx context.Context) (drains []*apiv1.Drain, err error) {
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	var left [][]ledger.Step // for each drain
	var up []cluster.Node
	err = s.Ledger.Read(func(state *ledger.State) {
		steps := state.Evacuation(time.Now())
		for _, node := range slices.Sorted(maps.Keys(state.Drains)) {
			own := slices.DeleteFunc(slices.Clone(steps), func(step ledger.Step) bool { return state.Burden(step.Desktop, node) == ledger.Clear })
			drain := s.describeDrain(state, node, own)
			drain.RemovalOvertaken = drain.GetRemoving() && state.Countermanded(s.Ledger.Order(ctx, ledger.StartDrain{Node: node, Removing: true}, string(node)))
			drains, left = append(drains, drain), append(left, own)
			if state.Nodes[node].Health == ledger.Up {
				up = append(up, node)
			}
		}
	})
	waits := s.waits(ctx, slices.Concat(left...))
	for i, steps := range left {
		found := prose.Findings{}
		for _, step := range steps {
			if obstacle := cmp.Or(step.Obstacle, waits[step.Name]); obstacle != "" {
				found.Add(obstacle, step.Name)
			}
		}
		err = cmp.Or(err, s.askDrained(ctx, drains[i]))
		drains[i].Obstacles = append(found.Sentences(), drains[i].GetObstacles()...)
		if node := cluster.Node(drains[i].GetTarget()); drains[i].GetDone() && slices.Contains(up, node) {
			s.awaitCopies(ctx, node, drains[i])
		}
		if drains[i].GetTarget() == string(s.Self.Site()) && drains[i].GetDesktops() == 0 {
			weighKinds(ctx, drains[i], s.weighers())
		}
		if drains[i].GetDone() && drains[i].GetRemoving() {
			err = cmp.Or(err, s.Images.AwaitLayers(ctx, cluster.Node(drains[i].GetTarget()), drains[i]))
		}
	}
	return drains, err
}

// awaitCopies keeps a node's drain from being done while the node has a copy of memory that no other has yet, or disks aside that its site has not heard of. Only the node knows.
func (s *Drainer) awaitCopies(ctx context.Context, node cluster.Node, drain *apiv1.Drain) {
	ctx, cancel := context.WithTimeout(ctx, fleet.HedgeAfter)
	defer cancel()
	answer, err := fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.ListDrains, &apiv1.ListDrainsRequest{ThisNode: true})
	drain.Standbys = answer.GetUnsafeCopies()
	drain.Done = err == nil && drain.GetStandbys() == 0 && !answer.GetVerifying()
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		drain.Obstacles = append(drain.Obstacles, client.Message(err))
	} else if !drain.GetDone() {
		drain.Obstacles = append(drain.Obstacles, "its copies of desktops' memory are being passed to other nodes")
	}
	if drain.GetRemoving() && answer.GetUnsafeSnapshots() > 0 {
		obstacle := "its snapshots are being passed to other nodes, which need the disk space for them"
		if len(answer.GetUnsafeDesktops()) > 0 {
			obstacle += ": " + prose.Enumerate(answer.GetUnsafeDesktops())
		}
		drain.Done, drain.Obstacles = false, append(drain.Obstacles, obstacle)
	}
}

// describeDrain is called on the loop.
func (s *Drainer) describeDrain(state *ledger.State, node cluster.Node, steps []ledger.Step) *apiv1.Drain {
	order, agent := state.Drains[node], s.Site.Agent
	out := &apiv1.Drain{
		Target: cmp.Or(string(node), string(state.Site)), Operator: order.By, Since: timestamppb.New(order.Since), Removing: order.Removing,
		To: field.Texts(order.To), DesktopsAtStart: uint32(order.Desktops), Seat: order.Removing && agent.Votes(node),
	}
	for _, step := range steps {
		switch state.Burden(step.Desktop, node) {
		case ledger.Running:
			if out.Desktops++; step.Pending() != nil || step.Attempt != nil {
				out.Moving++
			}
			if step.Deletion != nil {
				out.Deleted++
			}
		case ledger.Replica:
			out.Replicas++
		default:
			out.Standbys++
		}
	}
	if node == ledger.WholeSite {
		out.Desktops += uint32(len(state.Claims))
		if slices.ContainsFunc(slices.Collect(maps.Values(state.Erasures)), func(e ledger.Erasure) bool { return len(e.Sites) > 0 }) {
			out.Cautions = append(out.Cautions, "other sites have yet to erase copies of desktops that were deleted here, so keep this one running while 'driftdesk desktop deleted' lists them")
		}
	}
	out.Done = out.GetDesktops()+out.GetReplicas()+out.GetStandbys() == 0 && !out.GetSeat()
	weighAside(state, node, out)
	for _, other := range s.Roster.Nodes(state.Site) {
		if health := state.Nodes[other].Health; node != ledger.WholeSite && other != node && health != ledger.Up && health != ledger.Absent && health != ledger.Lost {
			out.Cautions = append(out.Cautions, fmt.Sprintf("%s is not up, so stopping %s as well may cost the site its quorum, and desktops their disks", other, node))
		}
	}
	return out
}

// waits asks the hosts of desktops that are moving what holds them up, since the ledger does not know.
func (s *Drainer) waits(ctx context.Context, steps []ledger.Step) map[string]string {
	steps = slices.DeleteFunc(steps, func(step ledger.Step) bool { return step.Pending() == nil })
	steps = steps[:min(len(steps), maxAsked)]
	names := make([]string, len(steps))
	for i, step := range steps {
		names[i] = step.Name
	}
	waits := map[string]string{}
	for _, r := range fleet.Glean(ctx, names, fleet.HedgeAfter/2, func(ctx context.Context, name string) (*apiv1.GetDesktopResponse, error) {
		return s.Desktop(ctx, &apiv1.GetDesktopRequest{Name: name, WithDeleted: true})
	}) {
		for _, m := range r.GetDesktop().GetMoves() {
			if m.GetState() == apiv1.MoveState_MOVE_STATE_WAITING && m.GetReason() != "" {
				waits[r.GetDesktop().GetName()] = fmt.Sprintf("its move to %s waits: %s", cmp.Or(m.GetToNode(), m.GetTo()), m.GetReason())
			}
		}
	}
	return waits
}
