package session

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

// A Client is a user's end of a session. When the desktop turns out to have lost that session, the
// Client fails its connections and opens another. It is for one goroutine at a time, with its Pipes.
type Client struct {
	header header // its serial is zero until the desktop has answered
	state  stream.State
	ring   []byte
	stream *stream.Stream

	pipes  map[uint64]*Pipe
	dialed uint64
	ready  []*Pipe // with a frame to write

	flushing []*Pipe // that wait for an acknowledgement

	boot          cluster.Epoch // the latest that has been heard from
	reboots       int
	heard, pinged clock.Time
	answered      clock.Time
	outgoing      [MaxPacket]byte
}

// NewClient returns a client that starts opening a session. The ID must be random.
func NewClient(now clock.Time, id uint64) *Client {
	c := &Client{header: header{session: id}, ring: make([]byte, stream.MaxWindow), pipes: map[uint64]*Pipe{}, heard: now, answered: now}
	c.renew(now, nil)
	return c
}

// renew starts a new session. The connections that the last one had accepted fail with err, and the others are asked for again.
func (c *Client) renew(now clock.Time, err error) {
	c.header = header{session: c.header.session + 1, epoch: c.header.epoch}
	c.state = stream.State{}
	c.stream = stream.New(now, &c.state, c.ring)
	c.stream.Ping()
	for _, p := range c.each() {
		if p.accepted || p.closing {
			p.finish(err)
		} else {
			p.asked = false
			p.enqueue()
		}
	}
}

func (c *Client) each() []*Pipe {
	pipes := make([]*Pipe, 0, len(c.pipes))
	for _, id := range slices.Sorted(maps.Keys(c.pipes)) {
		pipes = append(pipes, c.pipes[id])
	}
	return pipes
}

// Fail ends every connection with err.
func (c *Client) Fail(err error) {
	for _, p := range c.each() {
		p.finish(err)
	}
}

// Dial asks for a connection to a service, whose name is at most MaxService long.
// changed is called, from inside the Client's methods, whenever the Pipe may answer differently.
func (c *Client) Dial(service string, changed func()) *Pipe {
	c.dialed++
	p := &Pipe{client: c, id: c.dialed, service: service, changed: changed, window: pipeInput}
	if service == Console {
		p.window = consoleInput
	}
	c.pipes[p.id] = p
	p.enqueue()
	return p
}

// Rewind tells the client that the desktop has lost what it did in the latest epoch that was heard. That counts as a reboot.
func (c *Client) Rewind(now clock.Time) {
	c.header.epoch, c.boot, c.reboots = 0, 0, c.reboots+1
	c.renew(now, ErrWentBack)
}

// Reroute tells the client that its packets now take another way.
func (c *Client) Reroute(now clock.Time) {
	c.stream.Restart(now)
	c.stream.Ping()
}

// Receive acts on a packet, unless it is from an epoch older than one that has been heard.
func (c *Client) Receive(now clock.Time, packet []byte) {
	h, body, err := decode(packet)
	if err != nil || h.session != c.header.session || h.epoch < c.header.epoch {
		return
	}
	if h.epoch > c.header.epoch {
		if h.purpose == carry && h.boot == c.header.boot && h.serial == c.header.serial && body.Acked < c.state.Acked { // no move forgets input
			c.Rewind(now)
			return
		}
		c.header.epoch = h.epoch
		c.stream.Restart(now)
	}
	if c.header.serial == 0 && h.purpose == carry {
		c.header.serial, c.header.boot = h.serial, h.boot
	}
	if h.boot > c.boot { // even if no session was open on the last
		if c.boot != 0 {
			c.reboots++
		}
		c.boot = h.boot
	}
	switch {
	case c.header.serial != 0 && h.boot != c.header.boot && h.purpose != advise: // which only echoes a header
		c.renew(now, ErrRebooted)
	case h.serial != c.header.serial:
	case h.purpose == unknown:
		c.renew(now, ErrForgotten)
	case h.purpose == advise:
		c.stream.Limit(now, advised(packet))
	case h.purpose == refuse:
		c.Fail(ErrFull)
	case h.purpose == carry:
		acked := c.state.Acked
		c.heard = now
		if c.stream.Receive(now, body, c.take); c.state.Acked > acked || c.stream.Unacked() == 0 {
			c.answered = now
		}
		for _, p := range c.flushing {
			p.flushing = false
			p.changed()
		}
		c.flushing = nil
	}
}

func (c *Client) take(record []byte) bool {
	f, err := decodeFrame(record)
	if p := c.pipes[f.conn]; p != nil && (err != nil || !p.take(f)) {
		p.finish(ErrProtocol)
	}
	return true
}

// Step lends send each packet that is due.
func (c *Client) Step(now clock.Time, send func(packet []byte)) {
	if c.header.serial != 0 && now.Sub(c.heard) >= Timeout {
		c.renew(now, ErrForgotten)
	}
	if now >= c.keepAliveAt() {
		if c.pinged = now; c.stream.Unacked() == 0 {
			c.stream.Ping()
		}
	}
	for again := true; again; again = c.mayWrite() {
		for c.mayWrite() {
			p := c.ready[0]
			c.ready, p.queued = c.ready[1:], false
			p.write(c.stream)
		}
		c.header.flush(now, c.stream, c.outgoing[:], send)
	}
}

func (c *Client) keepAliveAt() clock.Time { return c.pinged.Add(keepAlive) }

func (c *Client) mayWrite() bool {
	return len(c.ready) > 0 && c.header.serial != 0 && c.stream.Unsent() < lowWater && c.stream.Room() >= turnRoom
}

// Deadline returns when Step must next be called. So must it be after any other method, of the Client or a Pipe.
func (c *Client) Deadline() clock.Time { return min(c.stream.Deadline(), c.keepAliveAt()) }

// Flushed reports whether the desktop has everything that has been written.
func (c *Client) Flushed() bool {
	for _, p := range c.pipes {
		if p.output.Len() > 0 {
			return false
		}
	}
	return c.header.serial == 0 || c.stream.Unacked() == 0
}

// Farewell returns a packet that frees the session at the desktop at once.
func (c *Client) Farewell() []byte {
	h := c.header
	h.purpose = leave
	return h.append(nil)
}

// ID returns the name of the present session.
func (c *Client) ID() uint64 { return c.header.session }

// FarewellOf returns a packet that frees the session of another Client, which has ended.
func FarewellOf(id uint64) []byte { return header{purpose: leave, session: id}.append(nil) }

// DismissalOf is FarewellOf for a session whose token has ended. It also drops the input that the services have yet to take.
func DismissalOf(id uint64) []byte { return append(FarewellOf(id), dismissed) }

// Epoch returns the highest epoch that has been heard.
func (c *Client) Epoch() cluster.Epoch { return c.header.epoch }

// Answered returns when the desktop last showed that it hears the Client, which a running one does every second, or else when the Client was made.
// One that hears nothing may go on sending its screen for minutes.
func (c *Client) Answered() clock.Time { return c.answered }

// Heard returns when the desktop last sent anything, or else when the Client was made.
func (c *Client) Heard() clock.Time { return c.heard }

// Reboots returns how many times the desktop has been found to have rebooted. Each but a Rewind comes with a higher epoch.
func (c *Client) Reboots() int { return c.reboots }

// RoundTrip returns the smoothed round trip to the desktop, or zero if the path is new.
func (c *Client) RoundTrip() time.Duration { return c.stream.RoundTrip() }
