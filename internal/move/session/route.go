package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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

// ErrOutOfReach means that the site's other nodes answer, and name a keeper that does not.
var ErrOutOfReach = errors.New("is out of reach")

// Greet sends a session's first frame to the keeper, following redirects, and returns the open session and its answer.
func Greet[Answer any](ctx context.Context, r *Route, flow *uplink.Flow, frame any) (open *Session, answer Answer, err error) {
	err = r.seek(ctx, func(node cluster.Node) (cluster.Node, error) {
		s, reply, err := r.ask(ctx, node, flow, frame)
		if err == nil {
			if a, ok := reply.(Answer); ok {
				open, answer = s, a
				return node, nil
			}
			if redirect, ok := reply.(protocol.Redirect); ok {
				s.recycle()
				return redirect.Node, errUnsettled
			}
			s.Close()
		}
		return "", protocol.Unexpected(reply, err)
	})
	return open, answer, err
}

var errUnsettled = errors.New("has not settled on a node for the desktop")

// seek greets nodes until one is the keeper. Any other names the keeper with errUnsettled, or fails.
func (r *Route) seek(ctx context.Context, greet func(cluster.Node) (keeper cluster.Node, err error)) (err error) {
	silent := map[cluster.Node]error{}
	for range mostGreetings {
		var node cluster.Node
		if node, err = r.Keeper(); err != nil {
			break
		}
		r.keeper, err = greet(node)
		switch _, refused := errors.AsType[protocol.Refusal](err); {
		case errors.Is(err, errUnsettled) && silent[r.keeper] != nil:
			return fmt.Errorf("the standby's keeper %s %w: %w", r.keeper, ErrOutOfReach, silent[r.keeper])
		case errors.Is(err, errUnsettled):
			err = fmt.Errorf("site %s %w", r.site, err)
		case err == nil, refused, r.named != "", ctx.Err() != nil:
			return err
		default:
			silent[node] = err
		}
	}
	return err
}

func (r *Route) ask(ctx context.Context, keeper cluster.Node, flow *uplink.Flow, frame any) (*Session, any, error) {
	flow.Redirect(keeper)
	stream, err := r.streams.get(ctx, keeper)
	if err != nil {
		return nil, nil, err
	}
	if h, _ := frame.(protocol.Hello); novelty(h, stream.Version()) != "" {
		stream.Close()
		return nil, nil, protocol.Refuse("%s %v %s", novelty(h, stream.Version()), ledger.ErrTooNew, r.site)
	}
	s := newSession(ctx, r.streams, stream, flow)
	reply, err := s.ask(frame)
	if err != nil {
		s.Close()
	}
	return s, reply, err
}

// novelty names what a greeting asks that a node of a protocol version would take on, and could not do.
// An off-site copy is worth keeping even where it cannot boot yet.
func novelty(h protocol.Hello, version int) string {
	switch {
	case h.DiskOnly && version < ledger.Version6:
		return "an off-site copy"
	case !h.DiskOnly && version < ledger.Version7 && h.Spec.Reseeded():
		return "a desktop whose SSH keys or user data have been replaced"
	}
	return ""
}
