package lan

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

func TestAHeldSYNOpensOneConnectionHoweverOftenItIsRepeated(t *testing.T) {
	s, err := guestnet.NewStack(guestnet.Router, routerBuffer)
	require.NoError(t, err)
	var asked, opened atomic.Int32
	forwarder := tcp.NewForwarder(s.Stack, routerBuffer, guestnet.MaxFlows, func(syn *tcp.ForwarderRequest) {
		asked.Add(1)
		_, err := syn.CreateEndpoint(new(waiter.Queue))
		if syn.Complete(err != nil); err == nil {
			opened.Add(1)
		}
	})
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, forwarder.HandlePacket)
	send := func(flags header.TCPFlags, sent, acked uint32) {
		s.Put(tcpPacket(guestnet.Address(guestnet.Guest), guestnet.Address(guestnet.Router), header.TCPFields{SrcPort: 40000, DstPort: 80, SeqNum: sent, AckNum: acked, Flags: flags}, nil))
	}
	const first, second = 1 << 20, 2 << 20
	establish := func(start uint32) {
		var answer header.TCP
		await(t, "the SYN is answered", func() bool {
			p := s.Take()
			if p == nil {
				send(header.TCPFlagSyn, start, 0)
				return false
			}
			answer = header.IPv4(p).Payload()
			return answer.Flags() == header.TCPFlagSyn|header.TCPFlagAck && answer.AckNumber() == start+1
		})
		send(header.TCPFlagAck, start+1, answer.SequenceNumber()+1)
		await(t, "the handshake is over", func() bool { return opened.Load() == int32(start/first) })
	}
	establish(first)
	for range 20 {
		send(header.TCPFlagSyn, second, 0)
	}
	send(header.TCPFlagRst, first+1, 0)
	establish(second)
	send(header.TCPFlagRst, second+1, 0)
	require.Never(t, func() bool { return asked.Load() > 2 }, 100*time.Millisecond, time.Millisecond)
}
