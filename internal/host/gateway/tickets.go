package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// A host takes no gateway's word for a token. The client signs tickets that name its gateway, which sends
// each along with its next few packets. This is the gateway's part, and grants.go has the host's.

const (
	// showTimes is how many packets carry a ticket. If all are lost, the host asks for it.
	showTimes = 4

	// renewAfter bounds the signatures that one client can have a host check.
	renewAfter = 100 * time.Millisecond
)

// identify returns the token that a Login shows or signs for, and the key if a client has handed that over.
func (g *Gateway) identify(l *clientChannel, shown []byte) (id pki.TokenID, key *pki.Key, err error) {
	if pki.IsTicket(shown) {
		t, err := g.openTicket(shown, l.desktop, g.self, l.ID)
		return t.ID, nil, err
	}
	if id, err = g.cfg.Identify(string(shown)); err == nil && pki.IsKey(string(shown)) {
		key, err = pki.ParseKey(string(shown))
	}
	return id, key, err
}

func (g *Gateway) openTicket(ticket []byte, desktop string, gateway cluster.Node, channel access.ID) (pki.Ticket, error) {
	t, err := pki.OpenTicket(ticket, desktop, gateway)
	if err == nil && t.Channel != uint64(channel) {
		err = errors.New("the ticket is another connection's")
	}
	if err != nil || !t.ID.IsOperator() {
		return t, err
	}
	switch c, listed := g.cfg.Roster().Credentials[t.ID.Credential()]; {
	case !listed:
		return t, ErrUndecided
	case c.Role != pki.Admin:
		return t, fmt.Errorf("connecting needs the role %s, and %s has the role %s", pki.Admin, c.Operator, c.Role)
	case !bytes.Equal(c.Key, t.Key[:]):
		return t, errors.New("the ticket is not signed with its credential's key")
	}
	return t, nil
}

// renew takes a channel's next ticket, which only the host needs to check. The lock is held.
func (l *clientChannel) renew(ticket []byte) {
	if pki.IsTicket(ticket) && time.Since(l.renewed) >= renewAfter {
		l.ticket, l.toShow, l.renewed = bytes.Clone(ticket), showTimes, time.Now()
	}
}

// ticketFor returns the ticket to send with a channel's next packet, if one is due.
func (g *Gateway) ticketFor(l *clientChannel, host cluster.Node) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.signer != nil {
		l.renew(l.signer.Next(time.Now()))
	}
	if l.shownTo != host {
		if l.shownTo, l.toShow = host, 0; pki.IsTicket(l.ticket) || g.cfg.Roster().TakesKeys { // or the host may be too old to read it
			l.toShow = showTimes
		}
	}
	if l.toShow == 0 {
		return nil
	}
	l.toShow--
	return l.ticket
}

// challenge answers a host that lacks a fresh ticket.
func (g *Gateway) challenge(m relay) {
	g.mu.Lock()
	l := g.channels[m.channel]
	known := l != nil && l.stage == open && l.desktop == m.desktop
	if known {
		if l.toShow = showTimes; l.signer != nil {
			l.signer.Challenged(m.body)
		}
	}
	g.mu.Unlock()
	if known {
		g.tell(l, access.Message{Verb: access.Challenge, Body: m.body})
	}
}
