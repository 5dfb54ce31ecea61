package qemu

import (
	"encoding/binary"
	"errors"
	"iter"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// scrollback is how much of the output so far a new connection is sent.
	scrollback = 64 << 10

	pipeSize = 64 << 10

	// maxTyped is how much input may wait in the pipe. The rest waits in its connection, where the end of a token can drop it.
	maxTyped = 512

	// pasteSilentFor is how long a client may be silent in the middle of a paste, while another is heard and has input.
	pasteSilentFor = 20 * time.Second
)

// A transcript is the part of the console that moves with the guest.
type transcript struct {
	said    uint64 // bytes of output, ever
	waiting uint64 // bytes of untaken
	_       [page.Size - 16]byte

	output  [mib]byte      // a ring
	untaken [pipeSize]byte // input that QEMU had not read when it stopped
}

// A console joins users' connections to the guest's serial port. The guest never waits for them.
type console struct {
	*transcript
	stdin, stdout *os.File // QEMU's ends of two pipes
	typed, echoed int      // the other ends
	unread        int      // a copy of QEMU's end of the first

	line                 session.Line // so that one paste is not mixed with the next
	wanted, wantedBefore bool         // by a client that is heard, in this round and in the last

	given, taken uint64 // bytes of input that went into the pipe, and that had left it at the last check
	unheeded     int    // checks since the guest took any of what waits
}

func newConsole(t *transcript) (*console, error) {
	var in, out [2]int
	const flags = unix.O_CLOEXEC | unix.O_NONBLOCK
	if err := errors.Join(unix.Pipe2(in[:], flags), unix.Pipe2(out[:], flags)); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	_, err := unix.FcntlInt(uintptr(in[1]), unix.F_SETPIPE_SZ, pipeSize)
	return &console{
		transcript: t, typed: in[1], echoed: out[0], unread: in[0],
		stdin: os.NewFile(uintptr(in[0]), "console"), stdout: os.NewFile(uintptr(out[1]), "console"),
	}, os.NewSyscallError("fcntl", err)
}

// moved returns how many bytes a call on one of the pipes has moved. Both ends of each stay open, so it fails only if it would have to wait.
func moved(n int, _ error) int { return max(n, 0) }

// from returns the ring from a position in the output to its own end.
func (t *transcript) from(position uint64) []byte { return t.output[position%uint64(len(t.output)):] }

// listen takes all that the guest has said, and begins a round in which every connection is served.
func (c *console) listen() {
	c.line.Round()
	c.wanted, c.wantedBefore = false, c.wanted
	for {
		n := moved(unix.Read(c.echoed, c.from(c.said)))
		if n == 0 {
			return
		}
		c.said += uint64(n)
	}
}

// takeBack empties the pipe, so that each byte of input is either in the serial port's state or in the transcript.
func (c *console) takeBack() { c.waiting = uint64(moved(unix.Read(c.unread, c.untaken[:]))) }

// putBack undoes takeBack, here or in the guest's next process.
func (c *console) putBack() {
	moved(unix.Write(c.typed, c.untaken[:min(c.waiting, pipeSize)]))
	c.waiting = 0
}

// backlog returns how many bytes of input QEMU has yet to read.
func (c *console) backlog() int { return moved(unix.IoctlGetInt(c.unread, unix.TIOCINQ)) }

// check returns for how many calls in a row the guest has left its input untouched, as when it is asleep.
func (c *console) check() int {
	taken := c.given - uint64(c.backlog())
	if c.unheeded++; taken == c.given || taken != c.taken {
		c.unheeded = 0
	}
	c.taken = taken
	return c.unheeded
}

// takeInput keeps a connection's ticket in the second word of its state.
func (c *console) takeInput(conn *session.Conn) {
	state, input := conn.State()[8:], conn.Input()
	ticket := binary.LittleEndian.Uint64(state)
	switch {
	case len(input) > 0 && c.line.Admits(&ticket):
		n := moved(unix.Write(c.typed, input[:min(len(input), max(maxTyped-c.backlog(), 0))]))
		conn.Consume(n)
		c.given += uint64(n)
	case len(input) > 0:
		c.wanted = c.wanted || conn.Silence() < pasteSilentFor/2
	case conn.Unfinished() && conn.Silence() > pasteSilentFor && c.wantedBefore:
		conn.Overrun()
		return
	}
	if len(conn.Input()) > 0 || conn.Unfinished() {
		c.line.Hold(ticket)
	} else {
		ticket = 0
	}
	if ticket != binary.LittleEndian.Uint64(state) { // or an idle connection would dirty its page
		binary.LittleEndian.PutUint64(state, ticket)
	}
}

// delivered reports whether every connection's client has all the output. It is called between rounds.
func (c *console) delivered(conns iter.Seq[*session.Conn]) bool {
	for conn := range conns {
		if binary.LittleEndian.Uint64(conn.State()) != c.said+1 || !conn.Acknowledged() {
			return false
		}
	}
	return true
}

// serve keeps one more than its position in the output as the first word of a connection's state.
func (c *console) serve(conn *session.Conn) {
	c.takeInput(conn)
	state := binary.LittleEndian.Uint64(conn.State())
	position := state - 1
	if state == 0 {
		position = c.said - min(c.said, scrollback)
	}
	if c.said-position > uint64(len(c.output)) { // what it has yet to be sent is gone
		conn.Overrun()
		return
	}
	for position < c.said && conn.Room() > 0 {
		output := c.from(position)
		output = output[:min(len(output), int(c.said-position), conn.Room())]
		conn.Write(output)
		position += uint64(len(output))
	}
	if state != position+1 {
		binary.LittleEndian.PutUint64(conn.State(), position+1)
	}
}
