package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// readFor is for how long a node remembers the plan that it has shown an operator.
const readFor = 12 * time.Hour

// errIfWorse refuses a plan that gives up more than its operator has accepted.
func errIfWorse(p *recovery.Plan, accepted recovery.Risks) error {
	if p.Risks.Within(accepted) {
		return nil
	}
	return detailed(connect.CodeFailedPrecondition, fmt.Errorf("the plan %w, and gives up more, so nothing was done; to accept it as it is now, repeat the command:\n  - %s",
		ledger.ErrOvertaken, strings.Join(p.Consequences, "\n  - ")), &apiv1.Overtaken{Risks: p.Risks.List()})
}

// A reading is one operator's look at the plan for one order.
type reading struct{ operator, order string }

// shown notes the plan that the caller is about to read.
func (s *server) shown(ctx context.Context, order string, p *recovery.Plan) {
	s.readings.put(reading{callerOf(ctx).Name, order}, p.Risks, readFor)
}

// errIfUnread refuses a plan that is worse than the one whose risks the caller has accepted, or else than the one that it last read here, if any.
// The refusal shows the new one.
func (s *server) errIfUnread(ctx context.Context, order string, p *recovery.Plan, accepted []string) error {
	read, ok := s.readings.get(reading{callerOf(ctx).Name, order})
	if len(accepted) > 0 {
		read = recovery.RisksOf(accepted)
	} else if !ok {
		return nil
	}
	err := errIfWorse(p, read)
	if err != nil {
		s.shown(ctx, order, p)
	}
	return err
}

// carriedOut ends the caller's reading.
func (s *server) carriedOut(ctx context.Context, order string) {
	s.readings.forget(reading{callerOf(ctx).Name, order})
}

// shareWithin is short, since a plan is read when some nodes are down.
const shareWithin = 500 * time.Millisecond

// ShareReadings needs no quorum, and so keeps them in memory.
func (s *server) ShareReadings(ctx context.Context, q *apiv1.ShareReadingsRequest) (*apiv1.ShareReadingsResponse, error) {
	operator := callerOf(ctx).Name
	if len(q.GetReadings()) == 0 {
		own := map[string]string{}
		for r, shown := range s.shared.all() {
			if r.operator == operator {
				own[r.order] = shown
			}
		}
		return &apiv1.ShareReadingsResponse{Readings: own}, nil
	}
	for order, shown := range q.GetReadings() {
		if shown == "" {
			s.shared.forget(reading{operator, order})
		} else {
			s.shared.put(reading{operator, order}, shown, readFor)
		}
	}
	if len(callerOf(ctx).via) == 0 {
		others := slices.DeleteFunc(slices.Concat(convert(s.sites(), s.Roster.Nodes)...), func(n cluster.Node) bool { return n == s.self })
		gather(ctx, others, shareWithin, func(ctx context.Context, node cluster.Node) (*apiv1.ShareReadingsResponse, error) {
			return atNode(ctx, s, node, peer.ShareReadings, q)
		})
	}
	return new(apiv1.ShareReadingsResponse), nil
}

// applyNow is apply for an order that must not wait for a quorum to return. A leader that has just lost its own would keep the entry, so a barrier goes first.
func (s *server) applyNow(ctx context.Context, c ledger.Command, subject string) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	return s.apply(ctx, c, subject)
}
