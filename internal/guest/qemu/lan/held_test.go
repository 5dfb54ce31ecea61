package lan

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// withHolders returns a LAN whose daemon hears nothing, and how its guest opens a flow at a node.
func withHolders(t *testing.T) (_ *LAN, open func(node int, port uint16) guestnet.Flow) {
	l := newLAN(t)
	l.held = held{daemon: new(switchboard), flows: map[guestnet.Flow]*holder{}}
	return l, func(node int, port uint16) guestnet.Flow {
		l.cfg.Node = cluster.Node(fmt.Sprint("a/", node))
		ip := datagram(guestnet.Guest, netip.MustParseAddr("192.0.2.1"), port, nil)
		l.say(ip)
		f, _ := guestnet.FlowOf(header.IPv4(ip))
		return f
	}
}

func TestAFlowAtASeventeenthNodeEndsThoseOfTheFirst(t *testing.T) {
	l, open := withHolders(t)
	first := open(1, 1)
	for node := 2; node <= 16; node++ {
		open(node, uint16(node))
	}
	require.Nil(t, l.heard())
	last := open(17, 17)
	require.Equal(t, unreachable(first), l.heard())
	require.Nil(t, l.heard())
	require.Len(t, l.held.flows, 16)
	require.Contains(t, l.held.flows, last)
}

func TestAGuestWithAllTheFlowsThatItMayHaveOpensNoMoreAndLosesNone(t *testing.T) {
	l, open := withHolders(t)
	for port := range uint16(2048) {
		open(int(port/512), 1000+port)
	}
	refused := open(5, 5000)
	require.Nil(t, l.held.flows[refused])
	l.noteHeld()
	require.EqualValues(t, 2048, l.cfg.State.held.flowCount, "a move takes them all")
}
