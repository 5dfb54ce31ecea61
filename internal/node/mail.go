package node

import (
	"context"
	"encoding/binary"
	"log/slog"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/move/receive"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// The first byte of a message says which part of the node it is for.
const (
	forAgent = iota + 1 // then the sender's incarnation, in eight bytes
	forLink
	forReceiver
	forGateway
	forRoster
	forExchange
)

// mail carries messages between the parts of two nodes.
type mail struct {
	self      cluster.Member
	site      *site.Handle
	link      *uplink.Link
	receiver  *receive.Receiver
	gateway   *gateway.Gateway
	exchange  *outbound.Exchange
	members   *roster.Keeper
	transport *wan.Transport
	log       *slog.Logger
	hook      Hook
}

func (m *mail) send(to cluster.Node, msg any) {
	m.hook.message("send", msg)
	payload := binary.BigEndian.AppendUint64(append(make([]byte, 0, 256), forAgent), uint64(m.self.Incarnation))
	lane := site.Lane(msg)
	if lane == wan.Relayed && to.Site() == m.self.Node.Site() {
		lane = wan.Datagram
	}
	payload, cargo := site.Messages.Split(payload, msg)
	m.transport.Send(to, lane, payload, cargo...)
}

func (m *mail) schedule(to cluster.Node, payload []byte) {
	m.transport.Send(to, wan.Datagram, append([]byte{forLink}, payload...))
}

func (m *mail) relay(to cluster.Node, payload []byte) {
	m.transport.Send(to, wan.Datagram, append([]byte{forGateway}, payload...))
}

func (m *mail) tunnel(to cluster.Node, payload []byte) {
	m.transport.Send(to, wan.Datagram, []byte{forExchange}, payload)
}

func (m *mail) gossip(to cluster.Node, payload []byte) {
	m.transport.Send(to, wan.Datagram, append([]byte{forRoster}, payload...))
}

func (m *mail) farewell(to cluster.Node) []byte {
	return append([]byte{forRoster}, m.members.Farewell(to)...)
}

func (m *mail) express(ctx context.Context, to cluster.Node, payload []byte, pacing wan.Pacing) error {
	return m.transport.Burst(ctx, to, append([]byte{forReceiver}, payload...), pacing)
}

func (m *mail) receive(from cluster.Node, payload []byte) {
	switch {
	case len(payload) <= 8:
	case payload[0] == forAgent:
		m.deliver(from, payload[1:])
	case payload[0] == forLink:
		m.link.Receive(from, payload[1:])
	case payload[0] == forReceiver:
		m.receiver.Express(from, payload[1:])
	case payload[0] == forGateway:
		m.gateway.Receive(from, payload[1:])
	case payload[0] == forExchange:
		m.exchange.Receive(from, payload[1:])
	case payload[0] == forRoster:
		m.members.Receive(from, payload[1:])
	}
}

func (m *mail) deliver(from cluster.Node, payload []byte) {
	msg, err := site.Messages.Decode(payload[8:])
	if err != nil {
		m.log.Warn("dropped a message", "from", from, "error", err)
		return
	}
	m.hook.message("received", msg)
	sender := cluster.Member{Node: from, Incarnation: cluster.Incarnation(binary.BigEndian.Uint64(payload))}
	m.site.Deliver(sender, msg)
}
