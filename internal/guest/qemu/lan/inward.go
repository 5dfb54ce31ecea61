package lan

import (
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A client that goes without a word leaves the guest's programs waiting for its data. So the LAN knows the connections on which
// a client has yet to end that, and has them reset in the same way as the outward ones whose holder has gone.

// maxInward is a connection from every port of every client. The table that moves holds fewer, and the rest are noted again when they send.
const maxInward = maxClients << 16

// trackInward follows a packet that the guest sends to a client.
func (l *LAN) trackInward(ip header.IPv4) {
	segment, f, ok := segmentOf(ip)
	if !ok {
		return
	}
	at := position{segment.SequenceNumber(), segment.AckNumber()}
	switch _, known := l.inward[f]; {
	case segment.Flags().Contains(header.TCPFlagRst):
		delete(l.inward, f)
	case segment.Flags().Contains(header.TCPFlagSyn|header.TCPFlagAck) && len(l.inward) < maxInward:
		l.inward[f] = position{at.sent + 1, at.acked}
	case known:
		l.inward[f] = at
	}
}

// trackClient follows a packet that a client sends to the guest.
func (l *LAN) trackClient(ip header.IPv4) {
	segment, _, ok := segmentOf(ip)
	if !ok {
		return
	}
	f := flow{ip.SourceAddress().As4(), segment.SourcePort(), segment.DestinationPort()}
	switch _, known := l.inward[f]; {
	case segment.Flags().Intersects(header.TCPFlagFin | header.TCPFlagRst):
		delete(l.inward, f)
	case !known && len(segment.Payload()) > 0 && len(l.inward) < maxInward:
		l.inward[f] = position{segment.AckNumber(), segment.SequenceNumber()}
	}
}

// strand resets the connections of a client that has gone. Its data that QEMU has not read is dropped, since its token may have ended.
func (l *LAN) strand(address netip.Addr) {
	var dropped []header.IPv4
	l.Card.withdraw(func(frame []byte) bool {
		ip := header.IPv4(frame[header.EthernetMinimumSize:])
		if header.Ethernet(frame).Type() != header.IPv4ProtocolNumber || ip.SourceAddress().As4() != address.As4() {
			return false
		}
		if segment, _, ok := segmentOf(ip); ok && len(segment.Payload()) == 0 {
			return false
		}
		dropped = append(dropped, slices.Clone(ip))
		return true
	})
	for _, ip := range dropped { // whose connections are open again, even if a FIN followed
		l.trackClient(ip)
	}
	for f, at := range l.inward {
		if f.remote == address.As4() {
			delete(l.inward, f)
			l.outward.reset(f, at)
		}
	}
}

// adoptInward takes the connections of clients that are still there out of those that the guest had at its last node.
func (l *LAN) adoptInward() {
	for f, at := range l.outward.left {
		if l.cfg.State.clientAt(netip.AddrFrom4(f.remote)) >= 0 {
			delete(l.outward.left, f)
			l.inward[f] = at
		}
	}
}
