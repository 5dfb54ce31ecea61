package gateway

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// A host takes no gateway's word for a token that is a key. The client signs tickets that name its gateway, which sends
// each along with its next few packets. A ticket lasts by the host's own clock, from when the host first saw it.

const (
	ticketLasts = 6 * access.TicketEvery

	// showTimes is how many packets carry a ticket. If all are lost, the host asks for it.
	showTimes = 4
)

var errNoTicket = errors.New("the gateway has shown no ticket that still lasts")

// An Operator is who has an admin's credential.
type Operator struct {
	Name string
	Key  pki.PublicKey // zero for a bearer token
}

// identify returns the token that a Login shows or signs for, and the key if a client has handed that over.
func (g *Gateway) identify(desktop string, shown []byte) (id pki.TokenID, key *pki.Key, err error) {
	if pki.IsTicket(shown) {
		t, err := g.openTicket(shown, desktop, g.self, time.Now())
		return t.ID, nil, err
	}
	if id, err = g.cfg.Identify(string(shown)); err == nil && pki.IsKey(string(shown)) {
		key, err = pki.ParseKey(string(shown))
	}
	return id, key, err
}

func (g *Gateway) openTicket(ticket []byte, desktop string, gateway cluster.Node, now time.Time) (pki.Ticket, error) {
	t, err := pki.OpenTicket(ticket, desktop, gateway, now)
	if err != nil || !t.ID.IsOperator() {
		return t, err
	}
	switch o := g.cfg.Operator(t.ID); {
	case o.Name == "":
		return t, ErrUndecided
	case o.Key == pki.PublicKey{} || o.Key != t.Key:
		return t, errors.New("the ticket is not signed with an admin's key")
	}
	return t, nil
}

// renew takes a channel's next ticket, which only the host needs to check. The lock is held.
func (l *clientChannel) renew(ticket []byte) {
	if pki.IsTicket(ticket) && !bytes.Equal(ticket, l.ticket) {
		l.ticket, l.shown = bytes.Clone(ticket), 0
	}
}

// ticketFor returns the ticket to send with a channel's next packet, if one is due.
func (g *Gateway) ticketFor(l *clientChannel, host cluster.Node) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.signer != nil && l.signer.Due() {
		l.renew(l.signer.Next())
	}
	if l.shownTo != host {
		l.shownTo, l.shown = host, 0
	}
	if l.shown >= showTimes {
		return nil
	}
	l.shown++
	return l.ticket
}

// showAgain answers a host that lacks a channel's ticket.
func (g *Gateway) showAgain(id access.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l := g.channels[id]; l != nil {
		l.shown = 0
	}
}

// A way is a gateway by which a token reaches a desktop.
type way struct {
	pass
	gateway cluster.Node
}

// A grant is the latest ticket of one client.
type grant struct {
	pki.Ticket
	signed []byte
	since  time.Time
}

func (g grant) lasts(now time.Time) bool { return now.Sub(g.since) < ticketLasts }

// grants are kept for as long as their dates would pass, so that showing an old ticket again gains nothing.
type grants struct {
	mu  sync.Mutex
	all map[way][]grant // oldest first
}

// vouch returns the ticket by which a packet may come in, which is none for a bearer token.
// A copy comes from another node than its gateway, so it must bring the ticket itself.
func (g *Gateway) vouch(m relay, now time.Time) ([]byte, error) {
	if !m.token.IsKey() && (!m.token.IsOperator() || g.cfg.Operator(m.token).Key == pki.PublicKey{}) {
		return nil, nil
	}
	g.grants.mu.Lock()
	defer g.grants.mu.Unlock()
	w := way{pass{m.desktop, m.token}, m.gateway}
	brought := func(known grant) bool { return bytes.Equal(known.signed, m.ticket) }
	if m.ticket != nil && !slices.ContainsFunc(g.grants.all[w], brought) {
		t, err := g.openTicket(m.ticket, m.desktop, m.gateway, now)
		if err != nil {
			return nil, err
		}
		if t.ID == m.token {
			g.grants.add(w, grant{t, bytes.Clone(m.ticket), now})
		}
	}
	for _, known := range slices.Backward(g.grants.all[w]) {
		if known.lasts(now) && (m.kind == input || brought(known)) {
			return known.signed, nil
		}
	}
	return nil, errNoTicket
}

// add must be called with the lock held.
func (gs *grants) add(w way, next grant) {
	known := gs.all[w]
	if i := slices.IndexFunc(known, func(g grant) bool { return g.Client == next.Client }); i >= 0 {
		if known[i].Serial >= next.Serial {
			return
		}
		known = slices.Delete(known, i, i+1)
	}
	gs.all[w] = append(known[max(len(known)-eachPass+1, 0):], next)
}

func (gs *grants) sweep(now time.Time) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	maps.DeleteFunc(gs.all, func(_ way, known []grant) bool { return now.Sub(known[len(known)-1].since) > 2*pki.ClockSlack })
}
