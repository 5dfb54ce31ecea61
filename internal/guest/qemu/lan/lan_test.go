package lan

import (
	"bytes"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

var guestMAC = net.HardwareAddr{2, 0, 0, 0, 0, 1}

// newLAN has no daemon, so nothing that it is given can leave it.
func newLAN(t testing.TB) *LAN {
	l, err := New(Config{State: new(State), MAC: guestMAC, Hostname: "anns", Search: []string{"corp.test", "test"}, Daemon: filepath.Join(t.TempDir(), "none"), Wake: func() {}})
	require.NoError(t, err)
	return l
}

// heard returns the payload of the next frame for the guest, or nil.
func (l *LAN) heard() []byte {
	l.Step()
	frame := make([]byte, 2048)
	if n, _, err := unix.Recvfrom(int(l.Card.Theirs.Fd()), frame, unix.MSG_DONTWAIT); err == nil {
		return frame[header.EthernetMinimumSize:n]
	}
	return nil
}

func (l *LAN) say(ip []byte) { l.switchFrame(bytes.Clone(l.wrap(header.IPv4ProtocolNumber, ip))) }

func datagram(from, to netip.Addr, port uint16, payload []byte) []byte {
	udp := header.UDP(append(make([]byte, header.UDPMinimumSize), payload...))
	udp.Encode(&header.UDPFields{SrcPort: 68, DstPort: port, Length: uint16(len(udp))})
	return packet(header.UDPProtocolNumber, guestnet.Address(from), guestnet.Address(to), udp)
}

type fakeConn struct {
	input, output []byte
	room          int
	ended, closed bool
	state         [8]byte
}

func (c *fakeConn) Input() []byte  { return c.input }
func (c *fakeConn) Consume(n int)  { c.input = c.input[n:] }
func (c *fakeConn) Ended() bool    { return c.ended }
func (c *fakeConn) Room() int      { return c.room }
func (c *fakeConn) Write(p []byte) { c.output, c.room = append(c.output, p...), c.room-len(p) }
func (c *fakeConn) Close()         { c.closed = true }
func (c *fakeConn) State() []byte  { return c.state[:] }

func (l *LAN) connect() (*fakeConn, netip.Addr) {
	c := &fakeConn{room: guestnet.ChunkHead + net.IPv4len}
	l.Serve(c)
	address, _ := netip.AddrFromSlice(c.output[min(guestnet.ChunkHead, len(c.output)):])
	c.output = nil
	return c, address
}

func TestPacketsReachAClientWholeAndInOrderOrNotAtAll(t *testing.T) {
	l := newLAN(t)
	rapid.Check(t, func(t *rapid.T) {
		l.cfg.State = new(State)
		c, address := l.connect()
		var want []byte
		for range rapid.IntRange(1, 20).Draw(t, "rounds") {
			size := rapid.IntRange(0, guestnet.MTU-28).Draw(t, "size")
			for i := range rapid.IntRange(0, 250).Draw(t, "packets") {
				p := datagram(guestnet.Guest, address, 9, bytes.Repeat([]byte{byte(i)}, size))
				if l.say(p); len(want)-len(c.output)+guestnet.ChunkHead+len(p) <= queueSize {
					want = guestnet.AppendChunk(want, p)
				}
			}
			c.room = rapid.IntRange(0, queueSize).Draw(t, "room")
			l.Serve(c)
			l.cfg.State = new(*l.cfg.State) // as a move does
		}
		c.room = queueSize
		l.Serve(c)
		require.True(t, bytes.Equal(want, c.output))
	})
}

func TestEachClientHasAnAddressOfItsOwn(t *testing.T) {
	l := newLAN(t)
	stays, taken := l.connect()
	for range 2 * hosts {
		c, address := l.connect()
		require.True(t, guestnet.Subnet.Contains(address))
		require.NotContains(t, []netip.Addr{taken, guestnet.Guest, guestnet.Router}, address)
		c.input = guestnet.AppendChunk(nil, datagram(taken, guestnet.Guest, 9, nil))
		l.Serve(c)
		require.True(t, c.closed, "it spoke as another")
		require.Nil(t, l.heard())
	}
	own := datagram(taken, guestnet.Guest, 9, nil)
	stays.input = guestnet.AppendChunk(nil, own)
	l.Serve(stays)
	require.Equal(t, own, l.heard())

	for range maxClients - 1 {
		l.connect()
	}
	extra, _ := l.connect()
	require.True(t, extra.closed)
	stays.ended = true
	l.Serve(stays)
	extra, _ = l.connect()
	require.False(t, extra.closed)
}

func TestALeaseThatCameWithTheImageIsRefused(t *testing.T) {
	l := newLAN(t)
	for wanted, answer := range map[string]dhcpv4.MessageType{"192.168.1.7": dhcpv4.MessageTypeNak, "10.0.2.15": dhcpv4.MessageTypeAck} {
		request, err := dhcpv4.New(dhcpv4.WithHwAddr(guestMAC), dhcpv4.WithMessageType(dhcpv4.MessageTypeRequest), dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(net.ParseIP(wanted))))
		require.NoError(t, err)
		l.say(datagram(netip.IPv4Unspecified(), guestnet.Addr(header.IPv4Broadcast), dhcpv4.ServerPort, request.ToBytes()))
		reply, err := dhcpv4.FromBytes(header.UDP(header.IPv4(l.heard()).Payload()).Payload())
		require.NoError(t, err)
		require.Equal(t, answer, reply.MessageType())
		if answer == dhcpv4.MessageTypeAck {
			require.Equal(t, "corp.test", reply.DomainName())
			require.Equal(t, []string{"corp.test", "test"}, reply.DomainSearch().Labels)
		}
	}
}

func TestADatagramThatCannotLeaveIsAnsweredAtOnce(t *testing.T) {
	l := newLAN(t)
	l.say(datagram(guestnet.Guest, guestnet.NameServer, 53, []byte("question")))
	var answer header.IPv4
	require.Eventually(t, func() bool { answer = l.heard(); return answer != nil }, time.Minute, time.Millisecond)
	require.Equal(t, header.ICMPv4DstUnreachable, header.ICMPv4(answer.Payload()).Type())
}

func FuzzNoFrameOfTheGuestsEndsItsSupervisor(f *testing.F) {
	l := newLAN(f)
	_, address := l.connect()
	discover, err := dhcpv4.NewDiscovery(guestMAC)
	require.NoError(f, err)
	syn := tcpPacket(guestnet.Address(guestnet.Guest), guestnet.Address(guestnet.Guest), header.TCPFields{SrcPort: 9, DstPort: 9, Flags: header.TCPFlagSyn}, nil)
	for _, ip := range [][]byte{syn, datagram(guestnet.Guest, address, 9, nil), datagram(guestnet.Guest, guestnet.Router, dhcpv4.ServerPort, discover.ToBytes())} {
		f.Add(bytes.Clone(l.wrap(header.IPv4ProtocolNumber, ip)))
	}
	f.Add(bytes.Clone(l.wrap(header.ARPProtocolNumber, append([]byte("\x00\x01\x08\x00\x06\x04\x00\x01"), bytes.Repeat([]byte{10, 0, 2, 2}, 5)...))))
	f.Fuzz(func(t *testing.T, frame []byte) {
		l.switchFrame(frame)
		for payload := l.heard(); payload != nil; payload = l.heard() {
			require.True(t, header.ARP(payload).IsValid() || header.IPv4(payload).IsValid(len(payload)))
		}
	})
}

func TestAConnectionThatFindsTheQueueFullIsHeardOnceThereIsRoom(t *testing.T) {
	overflowQueue(t, func(l *LAN) *LAN { return l })
}

func TestAConnectionThatFindsTheQueueFullIsHeardAfterAMove(t *testing.T) {
	overflowQueue(t, func(l *LAN) *LAN {
		l.Drain()
		next := newLAN(t)
		*next.cfg.State = *l.cfg.State
		next.Arrive()
		return next
	})
}

func overflowQueue(t *testing.T, meanwhile func(*LAN) *LAN) {
	l := newLAN(t)
	c, address := l.connect()
	segment := func(port uint16, data []byte) []byte {
		return tcpPacket(guestnet.Address(guestnet.Guest), guestnet.Address(address), header.TCPFields{SrcPort: port, DstPort: 9, Flags: header.TCPFlagAck}, data)
	}
	for _, size := range []int{1400, 0} { // a download
		for range queueSize / (40 + size) {
			l.say(segment(80, make([]byte, size)))
		}
	}
	message := segment(22, []byte("a message"))
	l.say(message)
	l.say(segment(22, nil))
	l = meanwhile(l)
	for range 2 {
		c.room = queueSize
		l.Serve(c)
	}
	require.Equal(t, 1, bytes.Count(c.output, guestnet.AppendChunk(nil, message)))
}

func TestWhatQEMUHasNotReadOfAClientGoesWithIt(t *testing.T) {
	l := newLAN(t)
	revoked, hers := l.connect()
	stays, his := l.connect()
	command := func(from netip.Addr) []byte {
		return tcpPacket(guestnet.Address(from), guestnet.Address(guestnet.Guest), header.TCPFields{Flags: header.TCPFlagAck}, []byte("command"))
	}
	revoked.input, stays.input = guestnet.AppendChunk(nil, command(hers)), guestnet.AppendChunk(nil, command(his))
	l.Serve(revoked)
	l.Serve(stays)
	revoked.ended = true
	l.Serve(revoked)
	require.Equal(t, command(his), l.heard())
	require.Empty(t, header.TCP(header.IPv4(l.heard()).Payload()).Payload(), "a probe, which leads to a reset")
}

func TestTheGuestIsToldOfEveryUploadOfAClientThatGoes(t *testing.T) {
	const uploads = maxFlows + 100
	for _, moves := range []bool{false, true} {
		l := newLAN(t)
		c, address := l.connect()
		guest, client := guestnet.Address(guestnet.Guest), guestnet.Address(address)
		for port := range uint16(uploads) {
			l.say(tcpPacket(guest, client, header.TCPFields{SrcPort: 22, DstPort: port, Flags: header.TCPFlagSyn | header.TCPFlagAck}, nil))
		}
		if moves {
			l.Settle()
			state := *l.cfg.State
			l = newLAN(t)
			*l.cfg.State = state
			l.Arrive()
		}
		for port := range uint16(uploads) {
			c.input = guestnet.AppendChunk(nil, tcpPacket(client, guest, header.TCPFields{SrcPort: port, DstPort: 22, Flags: header.TCPFlagAck}, []byte("part")))
			l.Serve(c)
			for l.heard() != nil {
				continue
			}
		}
		c.ended = true
		l.Serve(c)
		require.Len(t, l.outward.left, uploads)
	}
}

func TestTheGuestIsToldOfAClientThatGoesWithoutAWord(t *testing.T) {
	l := newLAN(t)
	c, address := l.connect()
	guest, client := guestnet.Address(guestnet.Guest), guestnet.Address(address)
	const waiting, ended = 1000, 1001
	for _, port := range []uint16{waiting, ended} {
		l.say(tcpPacket(guest, client, header.TCPFields{SrcPort: 22, DstPort: port, SeqNum: 10, AckNum: 50, Flags: header.TCPFlagSyn | header.TCPFlagAck}, nil))
	}
	c.input = guestnet.AppendChunk(nil, tcpPacket(client, guest, header.TCPFields{SrcPort: ended, DstPort: 22, Flags: header.TCPFlagFin}, nil))
	l.Serve(c)
	require.NotNil(t, l.heard())

	l.Settle()
	next := newLAN(t)
	*next.cfg.State = *l.cfg.State
	next.Arrive()
	require.Nil(t, next.heard(), "a move does nothing to a client's connections")

	c.ended = true
	next.Serve(c)
	probe := header.TCP(header.IPv4(next.heard()).Payload())
	require.EqualValues(t, []uint32{waiting, 49, 11}, []uint32{uint32(probe.SourcePort()), probe.SequenceNumber(), probe.AckNumber()})
	require.Nil(t, next.heard())
	next.say(tcpPacket(guest, client, header.TCPFields{SrcPort: 22, DstPort: waiting, SeqNum: 11, AckNum: 50, Flags: header.TCPFlagAck}, nil))
	var answer header.IPv4
	require.Eventually(t, func() bool { answer = next.heard(); return answer != nil }, time.Minute, time.Millisecond)
	require.Equal(t, header.TCPFlagRst, header.TCP(answer.Payload()).Flags())
}
