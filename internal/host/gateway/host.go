package gateway

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// ErrUnsure is the answer of a node that is out of touch with its site. It ends no connection.
var ErrUnsure = errors.New("the node cannot tell whether the token is live")

// A host is the part of a node that serves its own guests.
type host struct {
	mu sync.Mutex

	// guests holds each desktop's processes, in slices that are never changed. Beside the one that
	// runs there may be one that is held for a move, and one that has retired. Each knows which it is.
	guests map[string][]guest.Guest

	bearers map[string][]bearer // the latest of each desktop, likewise

	knocks   map[string]func() // of those that sleep
	heirs    map[string]cluster.Node
	troubles map[string]string
	sources  map[string]predecessor
	passed   map[pass]bool   // since the last sweep
	labelled map[bearer]bool // likewise
}

type pass struct {
	desktop string
	token   pki.TokenID
}

func newHost() host {
	return host{
		guests: map[string][]guest.Guest{}, bearers: map[string][]bearer{}, heirs: map[string]cluster.Node{}, knocks: map[string]func(){},
		troubles: map[string]string{}, sources: map[string]predecessor{}, passed: map[pass]bool{}, labelled: map[bearer]bool{},
	}
}

func (h *host) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.sources, func(_ string, p predecessor) bool {
		return !p.ended.IsZero() && time.Since(p.ended) > access.AwaitedFor
	})
	clear(h.passed)
	clear(h.labelled)
}

func (h *host) edit(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

// Carry passes packets to and from a guest, and returns once that has been closed.
func (g *Gateway) Carry(machine guest.Guest) {
	h, name := &g.host, machine.Config().Desktop
	h.edit(func() { h.guests[name] = append(slices.Clip(h.guests[name]), machine) })
	defer h.edit(func() {
		if h.guests[name] = slices.DeleteFunc(slices.Clone(h.guests[name]), func(m guest.Guest) bool { return m == machine }); len(h.guests[name]) == 0 {
			delete(h.guests, name)
			delete(h.bearers, name)
		}
	})
	var buffer [port.BufferSize]byte
	for {
		route, packet, err := machine.Port().Receive(&buffer)
		if err != nil {
			return
		}
		if b, ok := session.LabelOf(packet); ok {
			h.edit(func() { h.remember(name, b) })
		} else if channel, gateway, ok := decodeRoute(route); ok && clock.Now() < machine.LeaseEnd() { // it may have waited here while the node was paused
			if rate := g.send(gateway, relay{kind: output, channel: channel, desktop: name, epoch: machine.Epoch(), body: packet}); rate > 0 {
				machine.Port().Send(route, session.Advise(packet, rate))
			}
			g.nameHeir(gateway, channel, name)
		}
	}
}

// Leaving names the node to which this one is trying to hand a desktop, or with an empty name, says that there is none.
// While the desktop is paused, that node gets its input too, and so has it the moment that it may run.
func (g *Gateway) Leaving(desktop string, heir cluster.Node) {
	g.host.edit(func() {
		if heir == "" {
			delete(g.host.heirs, desktop)
		} else {
			g.host.heirs[desktop] = heir
		}
	})
}

// Sleeping has knock called for each packet whose token opens a desktop of this node's, even if that has no process. Nil ends that. Knock does not wait.
func (g *Gateway) Sleeping(desktop string, knock func()) {
	g.host.edit(func() {
		if knock == nil {
			delete(g.host.knocks, desktop)
		} else {
			g.host.knocks[desktop] = knock
		}
	})
}

// deliver passes a client's packet to its desktop's processes here.
func (g *Gateway) deliver(m relay) {
	h, key := &g.host, pass{m.desktop, m.token}
	h.mu.Lock()
	guests, heir, passed, knock := h.guests[m.desktop], h.heirs[m.desktop], h.passed[key], h.knocks[m.desktop]
	h.mu.Unlock()
	if len(guests) == 0 && knock == nil {
		return
	}
	// The gateway checks too, but only the host knows everything, and a partition may hide a revocation from either.
	farewell := session.IsFarewell(m.body) // which brings no input
	if !passed && !farewell {
		if err := g.cfg.Check(m.desktop, m.token, uint64(m.channel)); errors.Is(err, ErrUnsure) {
			return // the guest has no lease, and would act on the packet once it has, whatever has been revoked
		} else if err != nil {
			refusal := access.Refusal(err)
			g.send(m.gateway, relay{kind: refused, channel: m.channel, desktop: m.desktop, verb: refusal.Verb, body: refusal.Body})
			return
		}
		h.edit(func() { h.passed[key] = true })
	}
	var label []byte
	if !farewell {
		var vouched bool
		if m.ticket, vouched = g.vouch(m, time.Now()); !vouched {
			g.send(m.gateway, relay{kind: unvouched, channel: m.channel, desktop: m.desktop, body: access.Challenging(g.grants.freshness.Challenge(time.Now()))})
			return
		}
		if g.noteVisit(m); knock != nil {
			knock()
		}
		if b, due := h.note(m); due {
			label = b.Packet()
			g.announceWatchers(m, time.Now())
			g.announceTrouble(m)
		}
	}
	if farewell || label != nil {
		g.cfg.Heard(time.Now(), presence.Sign{Desktop: m.desktop, Session: session.IDOf(m.body), Channel: uint64(m.channel), Site: m.gateway.Site(), Operator: m.token.IsOperator(), Farewell: farewell})
	}
	route := encodeRoute(m.channel, m.gateway)
	for _, machine := range guests {
		if machine.Port().Send(route, m.body); label != nil {
			machine.Port().Send(nil, label)
		}
	}
	g.nameHeir(m.gateway, m.channel, m.desktop)
	if heir != "" && m.kind == input && !slices.ContainsFunc(guests, func(m guest.Guest) bool { return !m.Paused() }) {
		m.kind = copied
		g.send(heir, m)
	}
}
