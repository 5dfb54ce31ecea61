package drains

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// holdingsWithin is how long each node has to answer. A drain asks twice in turn, within fleet.AnswerWithin.
	holdingsWithin = 1500 * time.Millisecond

	// A drain is described every second, and a full site's holdings take a megabyte. So what they show stands for a time that goes by their number.
	standsForEach, standsAtMost = time.Millisecond / 4, 10 * time.Second
)

// ListHoldings says what this node has that no ledger lists.
func (s *Drainer) ListHoldings(_ context.Context, q *apiv1.ListHoldingsRequest) (*apiv1.ListHoldingsResponse, error) {
	var held []inventory.Holding
	var whole bool
	answer := new(apiv1.ListHoldingsResponse)
	s.Site.Do(func() {
		held, whole = s.Site.Agent.Snapshots().Holdings(q.GetDesktops())
		answer.Drained = s.Site.Agent.State().Draining(ledger.WholeSite)
		for _, name := range q.GetDesktops() {
			if d := s.Site.Agent.State().Desktop(name); d.HostedBy(s.Site.Agent.Self()) {
				answer.HostedIds = append(answer.HostedIds, d.Spec.ID)
			}
		}
	})
	if !whole {
		return nil, fault.Unavailable("%s has yet to read its snapshots", s.Self)
	}
	var last *apiv1.Holdings
	for _, h := range held {
		if last == nil || last.GetDesktop() != h.Desktop || last.GetDesktopId() != h.DesktopID {
			last = &apiv1.Holdings{Desktop: h.Desktop, DesktopId: h.DesktopID}
			answer.Holdings = append(answer.Holdings, last)
		}
		last.Items = append(last.Items, &apiv1.Holdings_Item{Id: h.Item, Name: h.Name, Lasting: h.Lasting, Damaged: h.Damaged})
	}
	return answer, nil
}

// A stocktaking is what some nodes have said that they hold.
type stocktaking struct {
	held   []inventory.Holding
	hosts  map[string]cluster.Site // by the desktop's ID
	heard  []cluster.Node
	silent []cluster.Node
	older  []cluster.Node // which cannot say, before protocol version 7

	drained []cluster.Site
}

type askHoldings func(context.Context, cluster.Node, *apiv1.ListHoldingsRequest) (*apiv1.ListHoldingsResponse, error)

func takeStock(ctx context.Context, nodes []cluster.Node, desktops []string, ask askHoldings) stocktaking {
	st := stocktaking{hosts: map[string]cluster.Site{}}
	for i, r := range fleet.Gather(ctx, nodes, holdingsWithin, func(ctx context.Context, node cluster.Node) (*apiv1.ListHoldingsResponse, error) {
		return ask(ctx, node, &apiv1.ListHoldingsRequest{Desktops: desktops})
	}) {
		switch {
		case connect.CodeOf(r.Err) == connect.CodeUnimplemented:
			st.older = append(st.older, nodes[i])
		case r.Err != nil:
			st.silent = append(st.silent, nodes[i])
		default:
			st.add(nodes[i], r.Value)
		}
	}
	return st
}

func (st *stocktaking) add(node cluster.Node, answer *apiv1.ListHoldingsResponse) {
	st.heard = append(st.heard, node)
	if answer.GetDrained() {
		st.drained = append(st.drained, node.Site())
	}
	for _, id := range answer.GetHostedIds() {
		st.hosts[id] = node.Site()
	}
	for _, of := range answer.GetHoldings() {
		for _, item := range of.GetItems() {
			st.held = append(st.held, inventory.Holding{
				Node: node, Desktop: of.GetDesktop(), DesktopID: of.GetDesktopId(), Item: item.GetId(), Name: item.GetName(), Lasting: item.GetLasting(), Damaged: item.GetDamaged(),
			})
		}
	}
}

// staying leaves out what drained sites hold, or two of them would each count on the other.
func (st *stocktaking) staying() []inventory.Holding {
	return slices.DeleteFunc(slices.Clone(st.held), func(h inventory.Holding) bool { return slices.Contains(st.drained, h.Node.Site()) })
}

// unknown returns the sites whose holdings no wait may ever show.
func (st *stocktaking) unknown() (sites []cluster.Site) {
	for _, node := range slices.Concat(st.silent, st.older) {
		if slices.Contains(st.older, node) || !slices.ContainsFunc(st.heard, func(n cluster.Node) bool { return n.Site() == node.Site() }) {
			sites = append(sites, node.Site())
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// weighSnapshots keeps a site's drain from being done while the site has the last copies of lasting snapshots.
func (s *Drainer) weighSnapshots(ctx context.Context, drain *apiv1.Drain) (verdict *apiv1.Drain) {
	if verdict, ok := s.weighed.Get(drain.GetSince().AsTime()); ok {
		return verdict
	}
	var ours, others []cluster.Node
	for _, site := range s.Fleet.Sites() {
		if site != s.Self.Site() {
			others = append(others, s.Roster.Nodes(site)...)
		}
	}
	s.Site.Do(func() {
		state := s.Site.Agent.State()
		ours = slices.DeleteFunc(slices.Clone(s.Roster.Nodes(s.Self.Site())), func(n cluster.Node) bool { return state.LockedOut(n) || state.Nodes[n].Health == ledger.Absent })
	})
	verdict, count := weighHoldings(ctx, ours, s.Ledger.UpNodes(), others, func(ctx context.Context, node cluster.Node, q *apiv1.ListHoldingsRequest) (*apiv1.ListHoldingsResponse, error) {
		return fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.ListHoldings, q)
	})
	s.weighed.Put(drain.GetSince().AsTime(), verdict, min(time.Duration(count)*standsForEach, standsAtMost))
	return verdict
}

// weighHoldings waits for what another site is known to lack, and names what it may. It also returns how many holdings it has weighed.
func weighHoldings(ctx context.Context, ours, up, others []cluster.Node, ask askHoldings) (*apiv1.Drain, int) {
	here, obstacles, cautions := takeStock(ctx, ours, nil, ask), prose.Findings{}, prose.Findings{}
	for _, node := range slices.Concat(here.silent, here.older) {
		found := cautions
		if slices.Contains(up, node) && slices.Contains(here.silent, node) {
			found = obstacles
		}
		found.Add("these nodes have not said which snapshots they have", string(node))
	}
	var desktops []string
	for _, h := range here.held {
		desktops = append(desktops, h.Desktop)
	}
	if slices.Sort(desktops); len(desktops) == 0 {
		others = nil
	}
	there := takeStock(ctx, others, slices.Compact(desktops), ask)
	unknown, scheduled := there.unknown(), map[string]bool{}
	for _, h := range inventory.Lost(here.held, there.staying()) {
		name := prose.Either(h.Name == "", "the deletions of "+h.Desktop, h.Desktop+"@"+h.Name)
		switch host, hosted := there.hosts[h.DesktopID]; {
		case !h.Lasting && scheduled[h.Desktop]:
		case !h.Lasting:
			scheduled[h.Desktop] = true
			cautions.Add("no other site that answers has all the scheduled snapshots of these yet, so see 'driftdesk snapshot list' before you remove this one", h.Desktop)
		case hosted && !slices.Contains(unknown, host):
			obstacles.Add("these snapshots are being copied to other sites, which need the disk space for them", name)
		case len(unknown) == 0:
			obstacles.Add("no other site has these snapshots, or a host for their desktops: see 'driftdesk status' and 'driftdesk desktop recover'", name)
		default:
			cautions.Add(fmt.Sprintf("this site may have the last copies of these snapshots, since %s cannot say", prose.Enumerate(unknown)), name)
		}
	}
	return &apiv1.Drain{Done: len(obstacles) == 0, Obstacles: obstacles.Sentences(), Cautions: cautions.Sentences()}, len(here.held)
}
