package lan

import (
	"bytes"
	"net"
	"net/netip"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

func TestFramesFollowAGuestThatChangesItsMAC(t *testing.T) {
	const changed = tcpip.LinkAddress("\x02\x11\x22\x33\x44\x55")
	l := newLAN(t)
	says := func(protocol tcpip.NetworkProtocolNumber, payload []byte) {
		l.cfg.State = new(State)
		frame := header.Ethernet(bytes.Clone(l.wrap(protocol, payload)))
		frame.Encode(&header.EthernetFields{SrcAddr: changed, DstAddr: routerMAC, Type: protocol})
		l.switchFrame(frame)
	}
	afterAMove := func() tcpip.LinkAddress {
		next := LAN{cfg: Config{State: l.cfg.State, MAC: guestMAC}}
		return header.Ethernet(next.wrap(header.IPv4ProtocolNumber, nil)).DestinationAddress()
	}
	discover, err := dhcpv4.NewDiscovery(net.HardwareAddr(changed))
	require.NoError(t, err)
	says(header.IPv4ProtocolNumber, datagram(netip.IPv4Unspecified(), guestnet.Router, dhcpv4.ServerPort, discover.ToBytes()))
	require.Equal(t, changed, afterAMove())
	question := arp(header.ARPRequest, guestnet.Guest.AsSlice(), nil, guestnet.Router.AsSlice())
	copy(question.HardwareAddressSender(), changed)
	says(header.ARPProtocolNumber, question)
	require.Equal(t, changed, afterAMove())
	require.Len(t, l.waiting, 2)
	for _, answer := range l.waiting {
		require.Equal(t, changed, header.Ethernet(answer).DestinationAddress())
	}
	says(header.IPv4ProtocolNumber, datagram(guestnet.Guest, guestnet.Router, 9, nil))
	require.Equal(t, changed, afterAMove())

	says(header.IPv4ProtocolNumber, datagram(netip.MustParseAddr("192.0.2.1"), guestnet.Router, 9, nil))
	require.Equal(t, tcpip.LinkAddress(guestMAC), afterAMove(), "that was another machine on its bridge")
	require.Equal(t, header.EthernetBroadcastAddress, header.Ethernet(l.wrap(header.ARPProtocolNumber, question)).DestinationAddress())
}
