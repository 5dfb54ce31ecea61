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

// review calls judge at each signal and each change of policy, with what picks the flows that are then forbidden. It returns when ctx ends.
func (s server) review(ctx context.Context, listed <-chan struct{}, judge func(forbidden func([]guestnet.Flow) []guestnet.Flow)) {
	for ctx.Err() == nil {
		now, replaced, err := s.current(ctx)
		if err != nil {
			return
		}
		judge(func(flows []guestnet.Flow) []guestnet.Flow {
			return slices.DeleteFunc(slices.Clone(flows), func(f guestnet.Flow) bool { return !now.forbids(ctx, f.To()) })
		})
		select {
		case <-listed:
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// reviewHolder cuts a holder's flows that an earlier daemon or policy allowed, and the present one does not.
func (s server) reviewHolder(ctx context.Context, h *holder, listed <-chan struct{}) {
	s.review(ctx, listed, func(forbidden func([]guestnet.Flow) []guestnet.Flow) {
		s.Exchange.mu.Lock()
		flows := h.flows
		s.Exchange.mu.Unlock()
		if flows = forbidden(flows); len(flows) > 0 {
			h.line.Send(guestnet.Frame{Kind: guestnet.Cut, Body: guestnet.EncodeFlows(flows...)})
		}
	})
}

// reviewGuest holds the flows that a guest has at other nodes to this site's policy, as well as to their own.
func (s server) reviewGuest(ctx context.Context, line *guestnet.Line, listed <-chan struct{}) {
	x := s.Exchange
	s.review(ctx, listed, func(forbidden func([]guestnet.Flow) []guestnet.Flow) {
		for _, t := range x.tiesWhere(func(t *tie) bool { return t.line == line && t.node != x.cfg.Self }) {
			x.mu.Lock()
			flows := t.flows
			x.mu.Unlock()
			flows = forbidden(flows)
			x.mu.Lock()
			t.forbidden = flows
			x.mu.Unlock()
			x.enforce(t)
		}
	})
}

// enforce has a holder cut the flows that this site forbids. One whose daemon answers pings but no cut, as in protocol version 6, loses all its flows.
func (x *Exchange) enforce(t *tie) {
	const mostUnheeded, inOneMessage = 4, 100
	x.mu.Lock()
	flows, deaf := t.forbidden, t.unheeded >= mostUnheeded
	x.mu.Unlock()
	if deaf && len(flows) > 0 {
		x.giveUp(t)
		return
	}
	for some := range slices.Chunk(flows, inOneMessage) {
		x.send(toHolder, t.frame(guestnet.Cut, guestnet.EncodeFlows(some...)))
	}
}

func (s server) forbids(ctx context.Context, to netip.AddrPort) bool {
	nodes, _ := s.Nodes(ctx) // without them, the policy still applies
	return permit(s.Allow, nodes, to) != nil
}
