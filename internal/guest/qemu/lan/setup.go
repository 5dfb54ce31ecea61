package lan

import (
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// answerARP claims every address of the subnet but the guest's. It returns nil if there is no answer.
func answerARP(request header.ARP) []byte {
	if !request.IsValid() || request.Op() != header.ARPRequest {
		return nil
	}
	wanted := netip.AddrFrom4([4]byte(request.ProtocolAddressTarget()))
	if !guestnet.Subnet.Contains(wanted) || wanted == guestnet.Guest {
		return nil
	}
	return arp(header.ARPReply, request.ProtocolAddressTarget(), request.HardwareAddressSender(), request.ProtocolAddressSender())
}

// arp returns a message of the router's.
func arp(op header.ARPOp, from, toMAC, to []byte) header.ARP {
	message := header.ARP(make([]byte, header.ARPSize))
	message.SetIPv4OverEthernet()
	message.SetOp(op)
	copy(message.HardwareAddressSender(), routerMAC)
	copy(message.ProtocolAddressSender(), from)
	copy(message.HardwareAddressTarget(), toMAC)
	copy(message.ProtocolAddressTarget(), to)
	return message
}

// dhcpRequest returns the payload of a packet that is for a DHCP server.
func dhcpRequest(ip header.IPv4) (_ []byte, ok bool) {
	udp := header.UDP(ip.Payload())
	if ip.TransportProtocol() != header.UDPProtocolNumber || ip.FragmentOffset() != 0 || len(udp) < header.UDPMinimumSize {
		return nil, false
	}
	return udp.Payload(), udp.DestinationPort() == dhcpv4.ServerPort
}

// answerDHCP gives the guest its one address, for ever. It returns an IP packet, or nil if there is no answer.
func answerDHCP(payload []byte, hostname string, search []string) []byte {
	request, err := dhcpv4.FromBytes(payload)
	if err != nil || request.OpCode != dhcpv4.OpcodeBootRequest {
		return nil
	}
	guest, router := net.IP(guestnet.Guest.AsSlice()), net.IP(guestnet.Router.AsSlice())
	kind := dhcpv4.MessageTypeAck
	switch wanted := request.RequestedIPAddress(); {
	case request.MessageType() == dhcpv4.MessageTypeDiscover:
		kind = dhcpv4.MessageTypeOffer
	case request.MessageType() != dhcpv4.MessageTypeRequest:
		return nil
	case wanted != nil && !wanted.Equal(guest): // from a lease that came with the image
		kind = dhcpv4.MessageTypeNak
	}
	options := []dhcpv4.Modifier{dhcpv4.WithMessageType(kind), dhcpv4.WithOption(dhcpv4.OptServerIdentifier(router))}
	if kind != dhcpv4.MessageTypeNak {
		options = append(options,
			dhcpv4.WithYourIP(guest), dhcpv4.WithNetmask(net.CIDRMask(guestnet.Subnet.Bits(), 32)), dhcpv4.WithRouter(router),
			dhcpv4.WithDNS(guestnet.NameServer.AsSlice()), dhcpv4.WithOption(dhcpv4.OptHostName(hostname)),
			dhcpv4.WithOption(dhcpv4.OptIPAddressLeaseTime(math.MaxUint32*time.Second)))
		if len(search) > 0 { // Windows reads only the first option
			options = append(options, dhcpv4.WithOption(dhcpv4.OptDomainName(search[0])), dhcpv4.WithDomainSearchList(search...))
		}
	}
	reply, err := dhcpv4.NewReplyFromRequest(request, options...)
	if err != nil {
		return nil
	}
	udp := header.UDP(append(make([]byte, header.UDPMinimumSize), reply.ToBytes()...))
	udp.Encode(&header.UDPFields{SrcPort: dhcpv4.ServerPort, DstPort: dhcpv4.ClientPort, Length: uint16(len(udp))}) // a checksum is optional
	return packet(header.UDPProtocolNumber, guestnet.Address(guestnet.Router), header.IPv4Broadcast, udp)
}

// packet puts an IPv4 header before a payload.
func packet(protocol tcpip.TransportProtocolNumber, from, to tcpip.Address, payload []byte) []byte {
	ip := header.IPv4(append(make([]byte, header.IPv4MinimumSize), payload...))
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), TTL: 64, Protocol: uint8(protocol), SrcAddr: from, DstAddr: to})
	ip.SetChecksum(^ip.CalculateChecksum())
	return ip
}
