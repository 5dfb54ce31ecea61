package session

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A connection that gets through about two narrow buffers within hasty has a wide one from then on, if one is free.
const hasty = 250 * time.Millisecond

// A Conn is the desktop's end of one connection. Its methods may be called only during its turn.
type Conn struct {
	state  *connState
	server *Server
	index  int
	peer   *peer // nil while it is free
	queued bool  // in peer.ready

	room     int  // what is left of this turn's
	consumed bool // in this turn
	slow     bool // see TakeSlowly

	since   clock.Time
	granted uint32 // since then
}

// Service returns the number that Handler.Accept gave.
func (c *Conn) Service() uint8 { return c.state.service }

// Input returns the bytes that have arrived and have not been consumed.
func (c *Conn) Input() []byte { return c.buffer()[c.state.head:c.state.tail:c.state.tail] }

// Consume drops the first n bytes of Input.
func (c *Conn) Consume(n int) {
	s, left := c.state, c.Input()[n:]
	s.head, s.owed, c.consumed = s.head+uint32(n), s.owed+uint32(n), c.consumed || n > 0
	if len(left) == 0 {
		s.head, s.tail = 0, 0
	}
}

// TakeSlowly keeps the connection after its client has closed it, until its input has been consumed.
// It is for a service that takes input at a pace of its own, and is polled with Conns. Each turn should call it.
func (c *Conn) TakeSlowly() { c.slow = true }

// Ended reports whether Input will never grow.
func (c *Conn) Ended() bool { return c.state.ended }

// Unfinished reports whether a console's client had more to send when it sent the end of Input.
func (c *Conn) Unfinished() bool { return c.state.more && !c.state.ended }

// Room returns how many bytes may be written now.
func (c *Conn) Room() int { return c.room }

// Backlog returns how many bytes of the session are waiting for the path.
func (c *Conn) Backlog() int { return c.peer.stream.Unsent() }

// Acknowledged reports whether the client has all that earlier turns wrote, or has gone.
func (c *Conn) Acknowledged() bool { return c.state.left || c.peer.stream.Unacked() == 0 }

// Write sends a copy of p, which must be no longer than Room.
func (c *Conn) Write(p []byte) {
	if len(p) > c.room {
		panic("session: a service wrote more than its connection had room for")
	}
	c.server.output, c.room = append(c.server.output, p...), c.room-len(p)
}

// Close ends the connection after what has been written.
func (c *Conn) Close() { c.state.closed = true }

// Overrun is Close for a service that has lost output which was due, or has given up on input. The client gets ErrBehind in place of the end of the data.
func (c *Conn) Overrun() {
	c.state.closed, c.state.ending = true, uint8(slices.Index(endings, ErrBehind))
}

// State returns the bytes that the service may keep with the connection.
func (c *Conn) State() []byte { return c.state.own[:] }

// RoundTrip returns the smoothed round trip to the client, or zero if the path is new.
func (c *Conn) RoundTrip() time.Duration { return c.peer.stream.RoundTrip() }

// Silence returns for how long the desktop has run since it last heard from the client.
// While it is called in every turn the client is asked to answer, so a live one is silent for at most probeEvery and a round trip.
func (c *Conn) Silence() time.Duration {
	c.peer.watched = true
	return c.peer.silent
}

// place returns where the buffer for its input lies.
func (c *Conn) place() (offset, size int) {
	plan := &c.server.cfg.Plan
	if wide := int(c.state.wide); wide != 0 {
		return plan.wideAt(wide - 1), plan.ring
	}
	return plan.narrowAt(c.index), narrowSize
}

func (c *Conn) buffer() []byte {
	offset, size := c.place()
	return c.server.cfg.Memory[offset:][:size]
}

func (c *Conn) join(p *peer) {
	c.peer, p.conns[c.state.id], c.since = p, c, c.server.now
	c.server.open++
	c.server.claim(c.place())
	c.enqueue()
}

func (c *Conn) enqueue() {
	if !c.queued {
		c.queued, c.peer.ready = true, append(c.peer.ready, c)
	}
}

func (c *Conn) dequeue() {
	if c.queued {
		c.queued, c.peer.ready = false, slices.DeleteFunc(c.peer.ready, func(other *Conn) bool { return other == c })
	}
}

func (c *Conn) free() {
	c.dequeue()
	if wide := c.state.wide; wide != 0 {
		c.server.table.wide[wide-1] = false
	}
	delete(c.peer.conns, c.state.id)
	c.server.open--
	*c.state, *c = connState{}, Conn{state: c.state, server: c.server, index: c.index}
}

// take acts on one of the client's frames, and reports whether it was in order.
func (c *Conn) take(f frame) bool {
	s, buffer := c.state, c.buffer()
	switch {
	case s.left:
		return true
	case f.kind == dataFrame && !s.ended && len(c.Input())+int(s.owed)+len(f.data) <= len(buffer):
		if len(c.Input()) == 0 { // a place that it has for another reason would put this input before earlier input
			c.dequeue()
		}
		// Input moves to the front whenever that costs less than what was consumed, and so stays on a few pages.
		if s.head >= s.tail-s.head || int(s.tail)+len(f.data) > len(buffer) {
			s.head, s.tail = 0, uint32(copy(buffer, c.Input()))
		}
		s.tail, s.more = s.tail+uint32(copy(buffer[s.tail:], f.data)), f.number != 0
	case f.kind == creditFrame && uint64(s.credit)+f.number <= maxCredit:
		s.credit += uint32(f.number)
	case f.kind == finFrame:
		s.ended = true
	case f.kind == closeFrame:
		for len(c.Input()) > 0 && c.queued && c.peer.ready[0] != c && c.peer.mayServe() { // or its input would overtake theirs
			c.peer.serveNext()
		}
		c.abandon()
		return true
	default:
		return false
	}
	c.enqueue()
	return true
}

// abandon frees a connection whose client has gone, once its service has consumed all that it will.
func (c *Conn) abandon() {
	c.state.ended = true
	for c.consumed = true; c.consumed && !c.state.closed; {
		c.room, c.consumed, c.server.output = turn, false, c.server.output[:0]
		c.server.cfg.Handler.Serve(c)
	}
	c.state.left = true
	c.linger()
}

// linger frees a connection that its client has left, unless its service is still taking the input.
func (c *Conn) linger() {
	if !c.slow || c.state.closed || len(c.Input()) == 0 {
		c.free()
	}
}

// begin starts a turn. It has room only if the stream is open to it.
func (c *Conn) begin(open bool) {
	c.room, c.consumed, c.server.output = 0, false, c.server.output[:0]
	if c.state.left { // and what it writes is dropped
		c.room = turn
	} else if open {
		c.room = min(int(c.state.credit), turn)
	}
}

// end sends what a turn wrote. Any progress earns another.
func (c *Conn) end() {
	if c.state.left {
		c.linger()
		return
	}
	output := c.server.output
	writeData(c.peer.stream, c.state.id, output)
	if c.state.credit -= uint32(len(output)); c.consumed || len(output) > 0 || c.state.closed {
		c.enqueue()
	}
}

// serve gives the connection a turn, for which the stream has room.
func (c *Conn) serve() {
	s, out := c.state, c.peer.stream
	if c.grant(); !s.closed {
		c.begin(true)
		c.server.cfg.Handler.Serve(c)
		c.end()
	}
	if s.closed {
		frame{kind: closeFrame, conn: s.id, number: uint64(s.ending)}.write(out)
		c.free()
	}
}

// grant gives the client credit for what has been consumed, if that is enough to be worth a frame.
func (c *Conn) grant() {
	s := c.state
	if s.left || int(s.owed) < narrowSize-MinBuffer || s.wide != 0 && int(s.owed) < len(c.buffer())/8 {
		return
	}
	if now := c.server.now; now.Sub(c.since) > hasty {
		c.since, c.granted = now, 0
	}
	if c.granted += s.owed; s.wide == 0 && c.granted >= narrowSize+MinBuffer {
		c.widen()
	}
	frame{kind: creditFrame, conn: s.id, number: uint64(s.owed)}.write(c.peer.stream)
	s.owed = 0
}

func (c *Conn) widen() {
	s, taken, input := c.state, c.server.table.wide[:c.server.cfg.Plan.wide], c.Input()
	if i := slices.Index(taken, false); i >= 0 {
		taken[i], s.wide = true, uint8(i+1)
		c.server.claim(c.place())
		s.head, s.tail = 0, uint32(copy(c.buffer(), input))
		s.owed += uint32(len(c.buffer()) - narrowSize)
	}
}
