package guestnet

import (
	"encoding/binary"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A Flow is one of a guest's outward TCP connections or UDP flows. It holds no pointer.
type Flow struct {
	Remote                [4]byte
	RemotePort, GuestPort uint16
	Protocol              uint8 // as in an IP header
}

// FlowSize is the length of an encoded Flow, which no IP packet has.
const FlowSize = 9

// FlowOf returns the flow of a valid packet from the guest, if that has a TCP or UDP header.
func FlowOf(ip header.IPv4) (_ Flow, ok bool) {
	ports, protocol := header.UDP(ip.Payload()), ip.TransportProtocol()
	if protocol != header.TCPProtocolNumber && protocol != header.UDPProtocolNumber || ip.FragmentOffset() != 0 || len(ports) < header.UDPMinimumSize {
		return Flow{}, false
	}
	return Flow{ip.DestinationAddress().As4(), ports.DestinationPort(), ports.SourcePort(), uint8(protocol)}, true
}

// FlowOfAnswer is FlowOf for a packet to the guest.
func FlowOfAnswer(ip header.IPv4) (_ Flow, ok bool) {
	f, ok := FlowOf(ip)
	return Flow{ip.SourceAddress().As4(), f.GuestPort, f.RemotePort, f.Protocol}, ok
}

// UDP reports whether the flow is not TCP.
func (f Flow) UDP() bool { return f.Protocol == uint8(header.UDPProtocolNumber) }

// To returns the far end.
func (f Flow) To() netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4(f.Remote), f.RemotePort) }

// EncodeFlows returns the flows' fields, big-endian.
func EncodeFlows(flows ...Flow) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, flows) // they have a fixed size
	return b
}

// DecodeFlows undoes EncodeFlows, and ignores what is left over.
func DecodeFlows(b []byte) []Flow {
	flows := make([]Flow, len(b)/FlowSize)
	_, _ = binary.Decode(b, binary.BigEndian, flows) // b is long enough
	return flows
}
