package outbound

import (
	"context"
	"net/netip"
	"slices"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A Policy says where guests may connect.
type Policy struct {
	Allow       []config.Target  // nil means the public Internet
	NameServers []netip.AddrPort // none means the system's
}

// current returns the server under the policy that is in force, and a channel that is closed once another is.
func (s server) current(ctx context.Context) (_ server, replaced <-chan struct{}, err error) {
	if s.InForce != nil {
		s.Policy, replaced, err = s.InForce(ctx)
	}
	if s.Allow == nil {
		s.Allow = []config.Target{{Public: true}}
	}
	return s, replaced, err
}

// cutIfForbidden calls cut once a later policy forbids a connection that this server has allowed. It returns when ctx ends.
func (s server) cutIfForbidden(ctx context.Context, to netip.AddrPort, cut func()) {
	for ctx.Err() == nil {
		now, replaced, err := s.current(ctx)
		if err != nil {
			return
		}
		if !slices.Equal(now.Allow, s.Allow) || !slices.Equal(now.NameServers, s.NameServers) {
			if to == nameServer || now.forbids(ctx, to) {
				cut()
			}
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// review cuts the flows in a holder's lists that an earlier daemon or policy allowed, and the present one does not. It returns when ctx ends.
func (s server) review(ctx context.Context, h *holder, lists <-chan []guestnet.Flow) {
	var flows []guestnet.Flow
	for ctx.Err() == nil {
		now, replaced, err := s.current(ctx)
		if err != nil {
			return
		}
		if flows := slices.DeleteFunc(slices.Clone(flows), func(f guestnet.Flow) bool { return !now.forbids(ctx, f.To()) }); len(flows) > 0 {
			h.line.Send(guestnet.Frame{Kind: guestnet.Cut, Body: guestnet.EncodeFlows(flows...)})
		}
		select {
		case flows = <-lists:
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

func (s server) forbids(ctx context.Context, to netip.AddrPort) bool {
	nodes, _ := s.Nodes(ctx) // without them, the policy still applies
	return permit(s.Allow, nodes, to) != nil
}
