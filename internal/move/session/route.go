package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
)

// mostGreetings bounds the nodes that one Greet tries. It allows for a dead one, a redirect, and a change of keeper meanwhile.
const mostGreetings = 4

// A Route finds the node that keeps one desktop's copy at a site. One goroutine at a time may use it.
type Route struct {
	streams *Streams
	site    cluster.Site
	named   cluster.Node // the only node that will do, if any
	instead cluster.Node // a node to ask for, if none is named
	keeper  cluster.Node // as last known
	turn    int
}

// Route returns one to a site, or to a node that is named. The first node to try is keeper, unless that is empty.
func (p *Streams) Route(site cluster.Site, named, keeper cluster.Node) *Route {
	return &Route{streams: p, site: site, named: named, keeper: keeper, turn: rand.IntN(1 << 16)}
}

// Keeper returns the node to ask next. If none is known, that is each of the site's in turn.
func (r *Route) Keeper() (cluster.Node, error) {
	if r.keeper == "" {
		r.keeper = r.Named()
	}
	if r.keeper == "" {
		nodes := r.streams.cfg.Roster.Nodes(r.site)
		if len(nodes) == 0 {
			return "", protocol.Refuse("there is no site %s", r.site)
		}
		r.turn++
		r.keeper = nodes[r.turn%len(nodes)]
	}
	return r.keeper, nil
}

// Named returns the node that the site is to be asked for, if any.
func (r *Route) Named() cluster.Node { return cmp.Or(r.named, r.instead) }

// Shun has the route ask for the site's next node, unless only one will do.
func (r *Route) Shun() {
	if nodes := r.streams.cfg.Roster.Nodes(r.site); r.named == "" && len(nodes) > 0 {
		r.instead, r.keeper = nodes[(slices.Index(nodes, cmp.Or(r.instead, r.keeper))+1)%len(nodes)], ""
	}
}

// Relent leaves the choice of a node to the site again.
func (r *Route) Relent() { r.instead = "" }

// Forget says that the keeper does not answer.
func (r *Route) Forget() { r.keeper = "" }

// Greet sends a session's first frame to the keeper, following redirects, and returns the open session and its answer.
func Greet[Answer any](ctx context.Context, r *Route, flow *uplink.Flow, frame any) (s *Session, answer Answer, err error) {
	for range mostGreetings {
		var reply any
		if s, reply, err = r.ask(ctx, flow, frame); err == nil {
			if answer, ok := reply.(Answer); ok {
				return s, answer, nil
			}
			if redirect, ok := reply.(protocol.Redirect); ok {
				s.recycle()
				r.keeper, err = redirect.Node, fmt.Errorf("site %s has not settled on a node for the desktop", r.site)
				continue
			}
			s.Close()
		}
		r.Forget()
		err = protocol.Unexpected(reply, err)
		if _, refused := errors.AsType[protocol.Refusal](err); refused || r.named != "" || ctx.Err() != nil {
			break
		}
	}
	return nil, answer, err
}

func (r *Route) ask(ctx context.Context, flow *uplink.Flow, frame any) (*Session, any, error) {
	keeper, err := r.Keeper()
	if err != nil {
		return nil, nil, err
	}
	flow.Redirect(keeper)
	stream, err := r.streams.get(ctx, keeper)
	if err != nil {
		return nil, nil, err
	}
	s := newSession(ctx, r.streams, stream, flow)
	reply, err := s.ask(frame)
	if err != nil {
		s.Close()
	}
	return s, reply, err
}
