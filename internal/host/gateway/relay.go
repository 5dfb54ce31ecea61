package gateway

import (
	"encoding/binary"
	"math"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

type relayKind uint8

// The kinds, with the fields that each has between the common ones and its body. wan.Version covers them.
const (
	input   relayKind = iota + 1 // token; from a gateway to a host
	copied                       // token, gateway; from a host whose desktop is paused, to the node that may run it next
	output                       // epoch; from a host to a gateway
	refused                      // verb; from a host to a gateway, with the rest of an access.Refusal for its body

	// Protocol version 4 drops these.
	unvouched // from a host that lacks a fresh ticket for the channel, with the body of an access.Challenge
	ticketed  // no message, but the start of one that has a ticket
	leaving   // from a host to a gateway of its site, with the heir's name for its body
	watched   // from a host, with the body of an access.Watched
	troubled  // likewise, of an access.Troubled
)

// A relay is a message between two nodes:
//
//	[ticketed  ticket]  kind  channel  desktop  ...  body
type relay struct {
	kind    relayKind
	channel access.ID
	desktop string
	token   pki.TokenID
	ticket  []byte
	gateway cluster.Node
	epoch   cluster.Epoch
	verb    access.Verb
	body    []byte
}

func (m relay) encode() []byte {
	p := make([]byte, 0, 128+len(m.ticket)+len(m.body))
	if m.ticket != nil {
		p = field.AppendText(field.AppendNumbers(p, uint64(ticketed)), m.ticket)
	}
	p = field.AppendText(field.AppendNumbers(p, uint64(m.kind), uint64(m.channel)), m.desktop)
	switch m.kind {
	case input:
		p = field.AppendText(p, m.token[:])
	case copied:
		p = field.AppendText(field.AppendText(p, m.token[:]), m.gateway)
	case output:
		p = field.AppendNumbers(p, uint64(m.epoch))
	case refused:
		p = field.AppendNumbers(p, uint64(m.verb))
	}
	return append(p, m.body...)
}

func decodeRelay(p []byte) (relay, error) {
	r := field.Reader{Rest: p}
	var ticket []byte
	if len(p) > 0 && relayKind(p[0]) == ticketed {
		r.Rest = p[1:]
		ticket = r.Text(access.MaxToken)
	}
	m := relay{ticket: ticket, kind: relayKind(r.Number(uint64(troubled))), channel: access.ID(r.Number(math.MaxUint64)), desktop: string(r.Text(access.MaxName))}
	switch m.kind {
	case input:
		copy(m.token[:], r.Text(len(m.token)))
	case copied:
		copy(m.token[:], r.Text(len(m.token)))
		m.gateway = cluster.Node(r.Text(access.MaxName))
	case output:
		m.epoch = cluster.Epoch(r.Number(math.MaxUint64))
	case refused:
		m.verb = access.Verb(r.Number(uint64(access.Revoked)))
	}
	m.body = r.Rest
	return m, r.Err
}

// A route is how a guest names a client: a channel, in eight bytes, and then its gateway.
func encodeRoute(channel access.ID, gateway cluster.Node) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(gateway)), uint64(channel)), gateway...)
}

func decodeRoute(route []byte) (channel access.ID, gateway cluster.Node, ok bool) {
	if len(route) <= 8 {
		return 0, "", false
	}
	return access.ID(binary.BigEndian.Uint64(route)), cluster.Node(route[8:]), true
}
