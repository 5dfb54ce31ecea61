package guestnet

import (
	"bytes"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

// endsWithin is ample for the stack to act on a connection's last segment.
const endsWithin = time.Second

// hold keeps back a packet that opens a connection between the same ports as one that the stack still has, and reports whether it has.
// The old one's last segment may be waiting in its queue, and gVisor answers whatever waits behind that with a reset.
//
// A SYN that came late would open a connection that the guest no longer wants. So a later segment replaces one that is held,
// unless it is a reset, which is how the guest answers the old connection.
func (s *Stack) hold(ip header.IPv4) bool {
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.TCPProtocolNumber || ip.FragmentOffset() != 0 {
		return false
	}
	segment := header.TCP(ip.Payload())
	if len(segment) < header.TCPMinimumSize || segment.Flags().Contains(header.TCPFlagRst) {
		return false
	}
	id := stack.TransportEndpointID{LocalAddress: ip.DestinationAddress(), LocalPort: segment.DestinationPort(), RemoteAddress: ip.SourceAddress(), RemotePort: segment.SourcePort()}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, waiting := s.held[id]
	if segment.Flags()&(header.TCPFlagSyn|header.TCPFlagAck) != header.TCPFlagSyn {
		if waiting {
			s.held[id] = nil
		}
		return false
	}
	if !waiting {
		if len(s.held) >= MaxFlows || !s.inUse(id) {
			return false
		}
		go s.release(id)
	}
	s.held[id] = bytes.Clone(ip)
	return true
}

// release gives the stack the SYN that is held, once its ports are free.
func (s *Stack) release(id stack.TransportEndpointID) {
	for waited := time.Duration(0); waited < endsWithin && s.inUse(id); waited += endsWithin / 200 {
		time.Sleep(endsWithin / 200)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if syn := s.held[id]; syn != nil {
		s.inject(syn)
	}
	delete(s.held, id)
}

func (s *Stack) inUse(id stack.TransportEndpointID) bool {
	old, ok := s.FindTransportEndpoint(ipv4.ProtocolNumber, tcp.ProtocolNumber, id, NIC).(*tcp.Endpoint)
	return ok && old.EndpointState() != tcp.StateListen && old.EndpointState() != tcp.StateSynRecv
}
