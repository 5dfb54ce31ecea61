package members

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const maxInvitationLife = 7 * 24 * time.Hour

// ListMembers lists the nodes in this node's roster, also those that have been removed.
func (s *Registry) ListMembers(context.Context, *apiv1.ListMembersRequest) (*apiv1.ListMembersResponse, error) {
	view, answer := s.Members.View(), new(apiv1.ListMembersResponse)
	forming, signers := view.Forming(), view.Signers()
	for _, node := range slices.Sorted(maps.Keys(view.Members)) {
		m, state := view.Members[node], apiv1.MemberState_MEMBER_STATE_MEMBER
		if view.Removed(node) {
			state = apiv1.MemberState_MEMBER_STATE_REMOVED
		} else if slices.Contains(forming, node.Site()) {
			state = apiv1.MemberState_MEMBER_STATE_FORMING
		}
		answer.Members = append(answer.Members, &apiv1.Member{
			Name: string(node), Address: m.Address, Api: m.API, State: state, Signer: slices.Contains(signers, node),
			Joined: timestamppb.New(m.Joined.At), InvitedBy: m.Joined.By, RemovedBy: view.Removals[node].By, Protocol: uint32(s.Members.Speaks(node)),
		})
	}
	return answer, nil
}

// InviteNode has a signer make a join token.
func (s *Registry) InviteNode(ctx context.Context, q *apiv1.InviteNodeRequest) (*apiv1.InviteNodeResponse, error) {
	node, life, by := cluster.Node(q.GetNode()), q.GetLife().AsDuration(), auth.CallerOf(ctx).Name
	if err := cluster.CheckNode(node); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	if life < time.Second || life > maxInvitationLife {
		return nil, fault.Invalid("a join token lasts from a second to a week, not %v", life)
	}
	if s.Ledger.SiteLost(node.Site()) {
		return nil, fmt.Errorf("site %s was %w, and its name cannot be used again", node.Site(), ledger.ErrLost)
	} else if err := s.errIfSuspected(node.Site()); err != nil {
		return nil, err
	}
	return fleet.AtSigner(ctx, s.Fleet, "", fleet.Peer.InviteNode, q, func(signer roster.Signer) (*apiv1.InviteNodeResponse, error) {
		expires := time.Now().Add(life).Truncate(time.Second)
		if own := auth.CallerOf(ctx).Expires; own.Before(expires) {
			expires = own
		}
		token, err := signer.Invite(node, auth.CallerOf(ctx).Operator, expires)
		if err != nil {
			return nil, err
		}
		s.Log.Info("an operator invited a node", "operator", by, "node", node, "expires", expires)
		s.Ledger.Note(ctx, "node.invite", string(node), "")
		return &apiv1.InviteNodeResponse{Token: token, Expires: timestamppb.New(expires)}, nil
	})
}

// JoinCluster enrols the bearer of a join token. Only a signer can.
func (s *Registry) JoinCluster(ctx context.Context, q *apiv1.JoinClusterRequest) (*apiv1.JoinClusterResponse, error) {
	c := auth.CallerOf(ctx)
	a := roster.Applicant{Contact: cluster.Contact{Address: q.GetAddress(), API: q.GetApi()}, TLSKey: q.GetTlsKey()}
	if copy(a.DatagramKey[:], q.GetDatagramKey()); len(q.GetDatagramKey()) != len(a.DatagramKey) {
		return nil, fault.Invalid("the datagram key must be %d bytes", len(a.DatagramKey))
	}
	var reached int // clients go by that, and take it for the whole cluster's for good
	s.Site.Read(func(state *ledger.State) { reached = state.Version })
	if theirs := int(q.GetProtocol()); !wan.Compatible(wan.Version, theirs) || theirs < reached {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "the new node speaks protocol version %d, and %s speaks %d: %w", theirs, s.Self, wan.Version, wan.ErrVersion)
	}
	signer, err := s.Members.Signer()
	if err != nil {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "%w any more: restore it there, or make a new token", err)
	}
	grant, err := signer.Enrol(c.Invitation(), a)
	if err != nil {
		s.Log.Warn("refused to let a node join", "from", c.Address, "error", err)
		return nil, err
	}
	s.Log.Info("let a node join", "from", c.Address, "address", a.Address)
	return &apiv1.JoinClusterResponse{Certificate: grant.Certificate, Roster: grant.Entries}, nil
}

// ReaddressNode has a signer change a node's addresses.
func (s *Registry) ReaddressNode(ctx context.Context, q *apiv1.ReaddressNodeRequest) (*apiv1.ReaddressNodeResponse, error) {
	c, by := cluster.Contact{Node: cluster.Node(q.GetNode()), Address: q.GetAddress(), API: q.GetApi()}, auth.CallerOf(ctx).Name
	if err := roster.CheckContact(c); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	given, err := revision.GivenAt(q)
	if err != nil {
		return nil, err
	}
	return fleet.AtSigner(ctx, s.Fleet, "", fleet.Peer.ReaddressNode, q, func(signer roster.Signer) (*apiv1.ReaddressNodeResponse, error) {
		if err := signer.Readdress(c, by, given); err != nil {
			return nil, err
		}
		s.Log.Info("an operator changed a node's addresses", "operator", by, "node", c.Node, "address", c.Address, "api", c.API)
		s.Ledger.Note(ctx, "node.readdress", string(c.Node), c.Address+" and "+c.API)
		return new(apiv1.ReaddressNodeResponse), nil
	})
}

// ExpelNode leaves the rest to each node that hears of it: see site.Agent.RosterChanged and package wan.
func (s *Registry) ExpelNode(ctx context.Context, q *apiv1.ExpelNodeRequest) (*apiv1.ExpelNodeResponse, error) {
	node, by := cluster.Node(q.GetNode()), auth.CallerOf(ctx).Name
	if err := cluster.CheckNode(node); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	// Other sites would wait for ever for the word of a site that has no node.
	if slices.Equal(s.Roster.Nodes(node.Site()), []cluster.Node{node}) && !auth.CallerOf(ctx).Sign && !s.Ledger.SiteLost(node.Site()) {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "%s is the last node of its site: run 'driftdesk site declare-lost %s' first", node, node.Site())
	}
	return fleet.AtSigner(ctx, s.Fleet, node, fleet.Peer.ExpelNode, q, func(signer roster.Signer) (*apiv1.ExpelNodeResponse, error) {
		if q.GetOnlyIfEmptied() && !s.Members.View().Removed(node) {
			if err := s.errIfNotEmptied(ctx, node); err != nil {
				return nil, err
			}
		}
		// A node exits when it hears of its expulsion. If the answer must pass through it, the sites are tried beforehand.
		answer, through := new(apiv1.ExpelNodeResponse), slices.Contains(auth.CallerOf(ctx).Via, node)
		if through && !q.GetOnlyIfEmptied() {
			answer.UnreachableSites = s.spreadRoster(ctx)
		}
		if err := signer.Expel(node, by); err != nil {
			return nil, err
		}
		s.Log.Info("an operator removed a node from the cluster", "operator", by, "node", node)
		s.Ledger.Note(ctx, "node.expel", string(node), "")
		if !through && !q.GetOnlyIfEmptied() {
			answer.UnreachableSites = s.spreadRoster(ctx)
		}
		return answer, nil
	})
}

// spreadRoster gives the sites their time to hear all that this node's roster says, and returns those that have not.
func (s *Registry) spreadRoster(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, fleet.AnswerWithin)
	defer cancel()
	var lost sync.Map
	isLost := func(node cluster.Node) bool {
		_, is := lost.Load(string(node))
		return is
	}
	soon, stop := context.WithTimeout(ctx, fleet.HedgeAfter)
	defer stop()
	slow := s.Members.Spread(soon, s.Fleet.Sites(), isLost)
	if len(slow) == 0 {
		return nil
	}
	var asking sync.WaitGroup
	for _, site := range slow { // only its own ledger knows which of its nodes are lost
		asking.Go(func() {
			status, _ := s.StatusOf(ctx, site)
			for _, node := range status.GetNodes() {
				if node.GetLost() && cluster.Node(node.GetName()).Site() == site {
					lost.Store(node.GetName(), true)
				}
			}
		})
	}
	unheard := s.Members.Spread(ctx, slow, isLost)
	cancel()
	asking.Wait()
	return field.Texts(unheard)
}

// errIfNotEmptied refuses the last step of a removal that is not done, or has been taken back.
func (s *Registry) errIfNotEmptied(ctx context.Context, node cluster.Node) error {
	answer, err := s.Drains(ctx, &apiv1.ListDrainsRequest{Site: string(node.Site())})
	if err != nil {
		return err
	} else if len(answer.GetUnreachableSites()) > 0 {
		return fleet.NoQuorum(node.Site())
	}
	for _, d := range answer.GetDrains() {
		switch {
		case d.GetTarget() != string(node):
		case d.GetRemovalOvertaken():
			return fmt.Errorf("node %s %w, by a drain: repeat 'driftdesk node remove' to lock it out", node, ledger.ErrOvertaken)
		case d.GetRemoving() && d.GetDone():
			return nil
		case d.GetRemoving():
			left := fmt.Sprintf("it has %d desktops, %d replicas and %d standbys", d.GetDesktops(), d.GetReplicas(), d.GetStandbys())
			return fault.Errorf(connect.CodeFailedPrecondition, "the removal of node %s is not done: %s", node, strings.Join(append([]string{left}, d.GetObstacles()...), "; "))
		}
	}
	return fmt.Errorf("node %s %w: its removal has been taken back", node, ledger.ErrOvertaken)
}

// errIfSuspected refuses a new site while this one has suspended tokens, or may yet, which that would be told of as live.
func (s *Registry) errIfSuspected(joining cluster.Site) (err error) {
	s.Site.Do(func() {
		if state := s.Site.Agent.State(); (len(state.Suspicion.Tokens) > 0 || state.MayHaveForgotten()) && len(s.Roster.Nodes(joining)) == 0 {
			err = fmt.Errorf("site %s %w", state.Site, ledger.ErrSuspected)
		}
	})
	return err
}
