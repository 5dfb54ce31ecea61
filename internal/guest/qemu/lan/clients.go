package lan

import (
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	maxClients = 8
	queueSize  = 256 << 10
	maxSpares  = 1024 // for each client

	// Clients take the last numbers of the subnet in turn, so that a new one seldom meets the connections of one that has gone.
	firstHost, hosts = 100, 155

	clientSize = unsafe.Sizeof(client{})
)

// A client is free while it is all zeros.
type client struct {
	host       uint32 // the last number of its address
	head, size uint32 // of the chunks that wait in its queue, which is a ring
}

func (c *client) address() netip.Addr {
	a := guestnet.Subnet.Addr().As4()
	a[3] = byte(c.host)
	return netip.AddrFrom4(a)
}

// A Conn is the desktop's end of a connection to guestnet.Service, in one of its turns. It is a session.Conn.
type Conn interface {
	Input() []byte
	Consume(n int)
	Ended() bool
	Room() int
	Write(p []byte)
	Close()
	State() []byte
}

// Serve passes a client's packets to the guest and from it. It keeps one more than the client's index as the connection's state.
func (l *LAN) Serve(conn Conn) {
	s, state := l.cfg.State, conn.State()
	if state[0] == 0 {
		if state[0] = byte(s.join() + 1); state[0] == 0 {
			conn.Close()
			return
		}
	}
	i := int(state[0] - 1)
	if ok := l.takeInput(conn, s.clients[i].address()); !ok || conn.Ended() {
		l.strand(s.clients[i].address())
		s.clients[i], l.spares[i] = client{}, nil
		conn.Close()
		return
	}
	for c := &s.clients[i]; c.size > 0 && conn.Room() > 0; {
		n := min(c.size, queueSize-c.head, uint32(conn.Room()))
		conn.Write(s.queues[i][c.head:][:n])
		if c.head, c.size = (c.head+n)%queueSize, c.size-n; c.size == 0 {
			c.head = 0 // which keeps a queue that is seldom long on a few pages
		}
	}
	for f, packet := range l.spares[i] {
		if !s.push(i, packet) {
			break
		}
		delete(l.spares[i], f)
	}
}

// takeInput gives the card as many whole packets as it has room for, and reports whether the client keeps to the protocol.
func (l *LAN) takeInput(conn Conn, from netip.Addr) (ok bool) {
	for input := conn.Input(); len(input) >= guestnet.ChunkHead; input = conn.Input() {
		end := guestnet.ChunkHead + guestnet.ChunkSize(input)
		if end > guestnet.ChunkHead+guestnet.MTU {
			return false
		}
		if end > len(input) {
			break
		}
		ip := header.IPv4(input[guestnet.ChunkHead:end])
		if !ip.IsValid(len(ip)) || guestnet.Addr(ip.SourceAddress()) != from {
			return false
		}
		if l.knocks.note(ip, time.Now()); !l.Card.write(l.wrap(header.IPv4ProtocolNumber, ip)) {
			break
		}
		l.trackClient(ip)
		conn.Consume(end)
	}
	return true
}

// join gives a new client an address, which is the first chunk in its queue. It returns its index, or -1 if there is no room.
func (s *State) join() int {
	i := slices.Index(s.clients[:], client{})
	for i >= 0 && s.clients[i].host == 0 {
		host := uint32(firstHost + s.joined%hosts)
		if s.joined++; !slices.ContainsFunc(s.clients[:], func(c client) bool { return c.host == host }) {
			s.clients[i].host = host
			s.push(i, s.clients[i].address().AsSlice())
		}
	}
	return i
}

// clientAt returns the index of the client that has an address, or -1.
func (s *State) clientAt(address netip.Addr) int {
	return slices.IndexFunc(s.clients[:], func(c client) bool { return c.host != 0 && c.address() == address })
}

// enqueue reports whether a packet is for a client. One for which there is no room is dropped, which tells the guest's TCP to slow down.
// Each connection's latest is kept as a spare, to follow once there is room. Otherwise one that had lost
// all its packets to others' in an outage would wait for a timer that had doubled all the while.
func (l *LAN) enqueue(ip header.IPv4) bool {
	s := l.cfg.State
	i := s.clientAt(guestnet.Addr(ip.DestinationAddress()))
	if i < 0 {
		return false
	}
	if l.trackInward(ip); !s.push(i, ip) {
		l.spare(i, ip)
	}
	return true
}

// push adds a chunk to a client's queue, and reports whether there was room.
func (s *State) push(i int, content []byte) bool {
	var buffer [guestnet.ChunkHead + guestnet.MTU]byte
	c, queue, chunk := &s.clients[i], s.queues[i][:], guestnet.AppendChunk(buffer[:0], content)
	if int(c.size)+len(chunk) > queueSize {
		return false
	}
	n := copy(queue[(c.head+c.size)%queueSize:], chunk)
	copy(queue, chunk[n:])
	c.size += uint32(len(chunk))
	return true
}
