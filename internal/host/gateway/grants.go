package gateway

import (
	"bytes"
	"maps"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// A way is a channel by which a token reaches a desktop.
type way struct {
	pass
	gateway cluster.Node
	channel access.ID
}

// A grant is the latest ticket of a way, which has been checked.
type grant struct {
	pki.Ticket
	shown []byte
	used  time.Time
}

// grants spare a host a ticket in each packet. Forgetting one costs a round trip.
type grants struct {
	freshness pki.Freshness

	mu  sync.Mutex // guards all
	all map[way]*grant
}

// needsTicket is false for an admin's bearer token, whose very ID is secret, and for a user's while some gateway may be too old to show it.
func (g *Gateway) needsTicket(id pki.TokenID) bool {
	if id.IsOperator() {
		return g.cfg.Roster().Credentials[id.Credential()].Signs
	}
	return id.IsKey() || g.cfg.Roster().TakesKeys
}

// vouch reports whether a packet may come in, and by which ticket.
// A copy comes from another node than its gateway, so it must bring the ticket itself.
func (g *Gateway) vouch(m relay, now time.Time) (ticket []byte, ok bool) {
	if !g.needsTicket(m.token) {
		return nil, true
	}
	gs, w := &g.grants, way{pass{m.desktop, m.token}, m.gateway, m.channel}
	gs.mu.Lock()
	defer gs.mu.Unlock()
	known := gs.all[w]
	if known == nil || (m.ticket != nil || m.kind == copied) && !bytes.Equal(known.shown, m.ticket) {
		t, err := g.openTicket(m.ticket, m.desktop, m.gateway, m.channel)
		if !pki.IsTicket(m.ticket) {
			t.ID, err = pki.IdentifyUserToken(string(m.ticket))
		}
		if err != nil || t.ID != m.token {
			return nil, false
		}
		known = &grant{Ticket: t, shown: bytes.Clone(m.ticket)}
		gs.all[w] = known
	}
	known.used = now
	return known.shown, !pki.IsTicket(known.shown) || gs.freshness.Fresh(now, time.Unix(known.At, 0), known.Nonce)
}

func (gs *grants) sweep(now time.Time) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	maps.DeleteFunc(gs.all, func(_ way, g *grant) bool { return now.Sub(g.used) > channelTimeout })
}
