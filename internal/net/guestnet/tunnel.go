package guestnet

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const (
	// TunnelMTU is the length of the longest packet that a Tunnel does not split. A move would lose one that it had split.
	TunnelMTU = stream.MaxRecord

	// The last of a lane's room is for packets this short, so that a download crowds out no reset.
	keptRoom, shortPacket = 32 << 10, 128
)

// UDP has a lane of its own, so that a call does not wait for the repair of a download.
const (
	tcpLane = iota
	udpLane
	lanes
)

var laneSizes = [lanes]int{stream.MaxWindow, 256 << 10}

// A Position is how far one end of a Tunnel has read.
type Position [lanes]uint64

// A Tunnel is one end of the way between a guest and a holder. It repairs loss itself, so that their TCP sees none and never backs off.
// Beside IP packets it carries notes, each of which is a Flow. It has no clock or socket, and is for one goroutine at a time.
type Tunnel struct {
	lanes [lanes]lane
	body  []byte
}

type lane struct {
	*stream.Stream
	state stream.State
	ring  []byte
	part  []byte // of a packet that was split
}

// NewTunnel returns an end that has sent nothing.
func NewTunnel(now clock.Time, at Position) *Tunnel {
	t := new(Tunnel)
	for i := range t.lanes {
		l := &t.lanes[i]
		l.state.Taken, l.ring = at[i], make([]byte, laneSizes[i])
		l.Stream = stream.New(now, &l.state, l.ring)
	}
	return t
}

// Position returns where a successor of this end goes on.
func (t *Tunnel) Position() Position {
	return Position{t.lanes[tcpLane].state.Taken, t.lanes[udpLane].state.Taken}
}

// Meet turns to a successor of the other end, which is sent all that is unacknowledged.
func (t *Tunnel) Meet(now clock.Time) {
	for i := range t.lanes {
		l := &t.lanes[i]
		l.state.Taken, l.part, l.Stream = 0, nil, stream.New(now, &l.state, l.ring)
	}
	t.Restart(now)
}

// Restart sends again what is unacknowledged.
func (t *Tunnel) Restart(now clock.Time) {
	for i := range t.lanes {
		t.lanes[i].Restart(now)
	}
}

// Put queues an IP packet, unless there is no room.
func (t *Tunnel) Put(ip header.IPv4) { t.write(ip.TransportProtocol() != header.TCPProtocolNumber, ip) }

// Note queues a note behind its flow's packets, and reports whether there was room.
func (t *Tunnel) Note(f Flow) bool { return t.write(f.UDP(), EncodeFlows(f)) }

func (t *Tunnel) write(udp bool, content []byte) bool {
	l := &t.lanes[tcpLane]
	if udp {
		l = &t.lanes[udpLane]
	}
	if l.Room() < stream.Size(shortPacket) || len(content) > shortPacket && l.Room() < keptRoom {
		return false
	}
	for record := range slices.Chunk(content, stream.MaxRecord) {
		l.Write(nil, record)
	}
	return true
}

// Receive acts on a Carry, an Again or an Advice. Each packet is valid, and good only during the call.
func (t *Tunnel) Receive(at clock.Time, f Frame, packet func(header.IPv4), note func(Flow)) {
	switch {
	case f.Kind == Again:
		t.Restart(at)
	case f.Kind == Advice:
		for i := range t.lanes {
			t.lanes[i].Limit(at, float64(f.Number))
		}
	case f.Kind == Carry && len(f.Body) > 0 && f.Body[0] < lanes:
		if p, err := stream.Decode(f.Body[1:]); err == nil {
			l := &t.lanes[f.Body[0]]
			l.Receive(at, p, func(record []byte) bool { l.take(record, packet, note); return true })
		}
	}
}

func (l *lane) take(record []byte, packet func(header.IPv4), note func(Flow)) {
	ip := header.IPv4(append(l.part, record...))
	switch l.part = ip[:0]; {
	case len(ip) == FlowSize:
		note(DecodeFlows(ip)[0])
	case ip.IsValid(len(ip)):
		packet(ip)
	case len(ip) == stream.MaxRecord: // MTU is less than two of these
		l.part = ip
	}
}

// Flush sends what is due, in copies of a frame, and returns when more may be.
func (t *Tunnel) Flush(now clock.Time, f Frame, send func(Frame)) (next clock.Time) {
	next = stream.Never
	for i := range t.lanes {
		l := &t.lanes[i]
		for p, ok := l.Send(now); ok; p, ok = l.Send(now) {
			t.body = p.Append(append(t.body[:0], byte(i)))
			f.Kind, f.Body = Carry, t.body
			send(f)
		}
		next = min(next, l.Deadline())
	}
	return next
}

// Idle reports whether the other end has taken all that was queued.
func (t *Tunnel) Idle() bool { return t.lanes[tcpLane].Unacked()+t.lanes[udpLane].Unacked() == 0 }
