package lan

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

func TestAGuestIgnoresAClientOnlyUntilItSendsAnything(t *testing.T) {
	l := newLAN(t)
	c, address := l.connect()
	send := func(flags header.TCPFlags) {
		c.input = guestnet.AppendChunk(nil, tcpPacket(guestnet.Address(address), guestnet.Address(guestnet.Guest), header.TCPFields{Flags: flags}, nil))
		l.Serve(c)
		l.knocks.asked = time.Now().Add(time.Hour) // however slow this test is
		require.NotNil(t, l.heard())
	}
	require.Zero(t, l.Ignored())
	send(header.TCPFlagAck) // as a keep-alive is
	require.Positive(t, l.Ignored())
	l.knocks.asked = time.Time{}

	request := header.ARP(l.heard())
	require.Equal(t, header.ARPRequest, request.Op())
	require.Equal(t, guestnet.Guest, netip.AddrFrom4([4]byte(request.ProtocolAddressTarget())))
	require.False(t, l.HasSpoken())
	_, err := l.Card.Theirs.Write(l.wrap(header.ARPProtocolNumber, arp(header.ARPReply, nil, nil, nil))) // from behind its firewall
	require.NoError(t, err)
	l.Step()
	require.Zero(t, l.Ignored())
	require.True(t, l.HasSpoken())

	l.knocks.tried = map[attempt]time.Time{{}: time.Now().Add(-2 * eagerFor)}
	send(header.TCPFlagSyn)
	require.Zero(t, l.Ignored(), "a late repeat leaves a sleeping guest alone")

	clear(l.knocks.tried)
	send(header.TCPFlagSyn)
	require.Positive(t, l.Ignored())
	c.ended = true
	l.Serve(c)
	l.Step()
	require.Zero(t, l.Ignored(), "nobody is waiting")

	l.Knock()
	l.Step()
	require.Positive(t, l.Ignored(), "but for a user at its screen")
	_, err = l.Card.Theirs.Write(l.wrap(header.ARPProtocolNumber, arp(header.ARPReply, nil, nil, nil)))
	require.NoError(t, err)
	l.Step()
	require.Zero(t, l.Ignored())
}
