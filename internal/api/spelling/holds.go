package spelling

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// Two calls that make twins at one moment would each find none. So each first holds its spelling at a node that the name's lower case picks.
// A hold is an open stream, so it ends with its call or its daemon, and no ledger keeps it.

// maxHold ends the hold of a node that has been cut off.
const maxHold = time.Minute

// A Holder holds spellings for other nodes, and has them hold its own. It must not be copied.
type Holder struct {
	Site   *site.Handle
	Roster *cluster.Roster
	Fleet  *fleet.Fleet

	holds holds
}

// holds are the spellings that a node is holding for others.
type holds struct {
	mu   sync.Mutex
	held []*apiv1.HoldNameRequest
}

// take refuses a name that is held in another letter case.
func (h *holds) take(q *apiv1.HoldNameRequest) (release func(), _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, other := range h.held {
		if other.GetKind() == q.GetKind() && other.GetName() != q.GetName() && strings.EqualFold(other.GetName(), q.GetName()) {
			return nil, fault.Errorf(connect.CodeAborted, "%s %s differs only in letter case from %s, which another order is making", q.GetKind(), q.GetName(), other.GetName())
		}
	}
	h.held = append(h.held, q)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.held = slices.DeleteFunc(h.held, func(other *apiv1.HoldNameRequest) bool { return other == q })
	}, nil
}

// HoldName holds a spelling until its caller hangs up.
func (s *Holder) HoldName(ctx context.Context, q *apiv1.HoldNameRequest, out *connect.ServerStream[apiv1.HoldNameResponse]) error {
	release, err := s.holds.take(q)
	if err != nil {
		return err
	}
	defer release()
	if err := out.Send(new(apiv1.HoldNameResponse)); err != nil {
		return err
	}
	return clock.Sleep(ctx, maxHold)
}

// Hold keeps a name's other spellings from being held until ctx ends. Like the search for twins, it does without nodes that do not answer.
func (s *Holder) Hold(ctx context.Context, kind, name string) error {
	began := time.Now()
	for _, node := range s.holders(strings.ToLower(name)) {
		err := s.holdAt(ctx, node, &apiv1.HoldNameRequest{Kind: kind, Name: name})
		if connect.CodeOf(err) == connect.CodeAborted { // the other order may yet fail
			return fault.Unavailable("%s", client.Message(err))
		} else if err == nil || time.Since(began) >= 2*Within {
			break
		}
	}
	return nil
}

// holders returns the nodes of a name's registrars, in an order that all agree on. The sites take turns, so a silent one costs one try.
func (s *Holder) holders(name string) (nodes []cluster.Node) {
	var sites []cluster.Site
	s.Site.Do(func() { sites = s.Site.Agent.State().Registrars(name) })
	turn := map[cluster.Node]int{}
	for _, site := range sites {
		for i, node := range slices.Sorted(slices.Values(s.Roster.Nodes(site))) {
			nodes, turn[node] = append(nodes, node), i
		}
	}
	slices.SortStableFunc(nodes, func(a, b cluster.Node) int { return turn[a] - turn[b] })
	return nodes
}

func (s *Holder) holdAt(ctx context.Context, node cluster.Node, q *apiv1.HoldNameRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(Within, cancel).Stop()
	return s.Fleet.Pass(ctx, node, func(ctx context.Context, p fleet.Peer) error {
		stream, err := p.HoldName(ctx, q)
		if err != nil {
			return err
		}
		stream.Receive()
		err = stream.Err()
		context.AfterFunc(ctx, func() { _ = stream.Close() }) // nothing more is read
		return err
	})
}
