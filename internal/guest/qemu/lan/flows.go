package lan

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	// maxFlows also has room for connections that the router is closing.
	maxFlows = 2 * guestnet.MaxFlows

	flowTableSize = unsafe.Sizeof(flowTable{})

	// A guest is probed about each connection that it had at its last node until it answers, or for so many rounds.
	probeEvery = time.Second
	maxProbes  = 10
)

// A flow is one of the guest's TCP connections.
type flow struct {
	remote                [4]byte
	remotePort, guestPort uint16
}

// A position is the sequence numbers of the guest's latest segment on a flow.
type position struct{ sent, acked uint32 }

// segmentOf returns the TCP header of a packet from the guest, and its flow, if it has one.
func segmentOf(ip header.IPv4) (_ header.TCP, _ flow, ok bool) {
	segment := header.TCP(ip.Payload())
	if ip.TransportProtocol() != header.TCPProtocolNumber || ip.FragmentOffset() != 0 || len(segment) < header.TCPMinimumSize || int(segment.DataOffset()) > len(segment) {
		return nil, flow{}, false
	}
	return segment, flow{ip.DestinationAddress().As4(), segment.DestinationPort(), segment.SourcePort()}, true
}

// A flowTable holds those that the guest had when it last stopped.
type flowTable struct {
	count uint64
	flows [maxFlows]flow
}

// outward is what a LAN knows of the guest's outward connections beside its router's stack.
type outward struct {
	positions map[flow]position
	left      map[flow]position // at the guest's last node, or by a client or a holder that has gone, of which it has not spoken since
	probes    int
	probed    time.Time
}

// flows returns those in the table. A supervisor of the release before leaves wrong positions, which serve unless the guest has a firewall.
func (s *State) flows() map[flow]position {
	all := map[flow]position{}
	for i, f := range s.table.flows[:min(s.table.count, maxFlows)] {
		all[f] = s.positions[i]
	}
	return all
}

// note puts in the table the connections that the guest may believe to be open, and some more.
func (l *LAN) note(all map[flow]position) {
	maps.Copy(all, l.outward.left)
	maps.Copy(all, l.inward)
	maps.Copy(all, l.livePositions())
	s := l.cfg.State
	if maps.Equal(all, s.flows()) { // a write would have the pages sent again
		return
	}
	flows := slices.SortedFunc(maps.Keys(all), func(a, b flow) int { // the outward ones first, since they cannot be noted again
		return cmp.Or(s.clientAt(netip.AddrFrom4(a.remote))-s.clientAt(netip.AddrFrom4(b.remote)), cmp.Compare(a.guestPort, b.guestPort))
	})
	s.table.count = uint64(copy(s.table.flows[:], flows))
	for i, f := range s.table.flows[:s.table.count] {
		s.positions[i] = all[f]
	}
}

func (l *LAN) livePositions() map[flow]position {
	live := map[flow]position{}
	add := func(f guestnet.Flow) {
		if !f.UDP() {
			live[connectionOf(f)] = l.outward.positions[connectionOf(f)]
		}
	}
	for f := range l.router.Flows() {
		add(f)
	}
	for f := range l.held.flows {
		add(f)
	}
	return live
}

func connectionOf(f guestnet.Flow) flow { return flow{f.Remote, f.RemotePort, f.GuestPort} }

// reset has the guest told that a connection is no more.
func (o *outward) reset(f flow, at position) { o.left[f], o.probes, o.probed = at, 0, time.Time{} }

// track follows a packet that the guest sends outwards.
func (l *LAN) track(ip header.IPv4) {
	segment, f, ok := segmentOf(ip)
	if !ok {
		return
	}
	o := &l.outward
	if delete(o.left, f); len(o.positions) > 4*maxFlows {
		o.positions = l.livePositions()
	}
	if segment.Flags().Contains(header.TCPFlagAck) {
		o.positions[f] = position{segment.SequenceNumber(), segment.AckNumber()}
	}
}

// probe sends what is due.
func (l *LAN) probe(now time.Time) {
	o := &l.outward
	if len(o.left) == 0 || now.Sub(o.probed) < probeEvery {
		return
	}
	if o.probes++; o.probes > maxProbes {
		clear(o.left)
	}
	o.probed = now
	for f, at := range o.left {
		l.post(header.IPv4ProtocolNumber, f.probe(at))
	}
}

// probe returns a keep-alive, which a guest's firewall lets through as part of the connection. The guest acknowledges it,
// and a router that knows no such connection answers that in turn with a reset whose number is exactly right.
func (f flow) probe(at position) []byte {
	from, to := tcpip.AddrFrom4(f.remote), guestnet.Address(guestnet.Guest)
	return tcpPacket(from, to, header.TCPFields{SrcPort: f.remotePort, DstPort: f.guestPort, SeqNum: at.acked - 1, AckNum: at.sent, Flags: header.TCPFlagAck}, nil)
}

func tcpPacket(from, to tcpip.Address, fields header.TCPFields, data []byte) []byte {
	fields.DataOffset, fields.WindowSize = header.TCPMinimumSize, 1<<10
	segment := header.TCP(append(make([]byte, header.TCPMinimumSize), data...))
	segment.Encode(&fields)
	segment.SetChecksum(^checksum.Checksum(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, from, to, uint16(len(segment)))))
	return packet(header.TCPProtocolNumber, from, to, segment)
}
