package session

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const (
	// pipeInput lets one connection fill the largest ring while its credit is on the way back.
	pipeInput  = 2 * stream.MaxWindow
	pipeOutput = 64 << 10

	// consoleInput takes memory only while it is unread.
	consoleInput = 128 << 20
)

// Console is the service that cannot wait for its reader. The desktop has little room for its output, so that waits at the client.
const Console = "console"

// A Pipe is the client's end of one connection. None of its methods waits.
type Pipe struct {
	client  *Client
	id      uint64
	service string
	changed func()
	queued  bool // in client.ready

	input, output bytes.Buffer
	window        int // for input
	credit        int // for output
	owed          int // input that has been read, for which the desktop has no credit yet

	sentTo   uint64 // the end of its latest data in the client's stream
	flushing bool   // in client.flushing

	short, toldMore bool // the last Write left some over, and the last data frame said that more waits

	asked, accepted bool
	ending, ended   bool  // CloseWrite has been called, and its frame written
	closing         bool  // Close has been called
	err             error // set when the Client forgets the pipe; io.EOF if the service closed it
}

// Accepted reports whether the desktop has accepted the connection, or else why it never will.
func (p *Pipe) Accepted() (bool, error) {
	if p.accepted {
		return true, nil
	}
	return false, p.err
}

// Read returns what has arrived, which may be nothing. After all of it comes the error that ended the connection.
func (p *Pipe) Read(b []byte) (int, error) {
	switch {
	case p.closing:
		return 0, net.ErrClosed
	case p.input.Len() == 0:
		return 0, p.err
	}
	n, _ := p.input.Read(b) // fails only when empty
	if p.owe(n); p.input.Len() == 0 && p.input.Cap() > 4*pipeInput {
		p.input = bytes.Buffer{}
	}
	return n, nil
}

// Write takes as much of b as there is room for, which may be nothing.
func (p *Pipe) Write(b []byte) (int, error) {
	switch {
	case p.closing:
		return 0, net.ErrClosed
	case p.ending || errors.Is(p.err, io.EOF):
		return 0, syscall.EPIPE
	case p.err != nil:
		return 0, p.err
	}
	if p.queued && p.output.Len() == 0 && p.asked { // a place that it has for another reason would put this output before earlier output
		p.queued, p.client.ready = false, slices.DeleteFunc(p.client.ready, func(other *Pipe) bool { return other == p })
	}
	p.enqueue()
	p.short = len(b) > pipeOutput-p.output.Len()
	return p.output.Write(b[:min(len(b), pipeOutput-p.output.Len())])
}

// InLine reports whether what another connection writes from now on cannot overtake this one's output, or nobody waits for that.
func (p *Pipe) InLine() bool { return p.closing || p.output.Len() <= min(p.credit, turn) }

// Flushed reports whether the desktop has all that was written, or has closed the connection and so wants no more, or else why it never will.
func (p *Pipe) Flushed() (bool, error) {
	switch {
	case errors.Is(p.err, io.EOF):
		return true, nil
	case p.closing:
		return false, net.ErrClosed
	case p.err != nil:
		return false, p.err
	case p.output.Len() == 0 && p.client.state.Acked >= p.sentTo:
		return true, nil
	case !p.flushing:
		p.flushing, p.client.flushing = true, append(p.client.flushing, p)
	}
	return false, nil
}

// CloseWrite ends the service's input, after what has been written.
func (p *Pipe) CloseWrite() {
	p.ending = true
	p.enqueue()
	p.changed()
}

// Close ends the connection, after what has been written. What the service sends is dropped.
func (p *Pipe) Close() {
	p.closing = true
	p.owe(p.input.Len())
	p.input = bytes.Buffer{}
	p.enqueue()
	p.changed()
}

func (p *Pipe) owe(n int) {
	if p.owed += n; p.owed >= pipeInput/8 {
		p.enqueue()
	}
}

func (p *Pipe) enqueue() {
	if !p.queued && p.err == nil {
		p.queued, p.client.ready = true, append(p.client.ready, p)
	}
}

func (p *Pipe) finish(err error) {
	delete(p.client.pipes, p.id)
	p.err, p.output = err, bytes.Buffer{}
	p.changed()
}

// take acts on one of the desktop's frames, and reports whether it was in order.
func (p *Pipe) take(f frame) bool {
	switch {
	case f.kind == dataFrame && p.closing:
		p.owe(len(f.data))
	case f.kind == dataFrame && p.input.Len()+p.owed+len(f.data) <= p.window:
		p.accepted = true // a service that writes by the clock may be ahead of the credit
		p.input.Write(f.data)
	case f.kind == creditFrame:
		p.accepted, p.credit = true, p.credit+int(f.number)
		p.enqueue()
	case f.kind == closeFrame && f.number < uint64(len(endings)):
		p.finish(endings[f.number])
	default:
		return false
	}
	p.changed()
	return true
}

// write takes a turn, for which the stream has room.
func (p *Pipe) write(s *stream.Stream) {
	switch {
	case p.err != nil:
		return
	case !p.asked:
		p.asked = true
		frame{kind: openFrame, conn: p.id, number: uint64(p.window), data: []byte(p.service)}.write(s)
	case p.owed >= pipeInput/8:
		frame{kind: creditFrame, conn: p.id, number: uint64(p.owed)}.write(s)
		p.owed = 0
	}
	p.writeOutput(s)
	switch {
	case p.output.Len() > 0 && p.credit > 0:
		p.enqueue()
	case p.output.Len() > 0:
	case p.closing:
		frame{kind: closeFrame, conn: p.id}.write(s)
		p.finish(net.ErrClosed)
	case p.ending && !p.ended:
		p.ended = true
		frame{kind: finFrame, conn: p.id}.write(s)
	}
}

// writeOutput sends what there is credit for. A console is told whenever more waits, so that it lets no other input into a paste.
func (p *Pipe) writeOutput(s *stream.Stream) {
	more := func() bool { return p.service == Console && p.accepted && (p.output.Len() > 0 || p.short) }
	before := p.credit
	for left := min(p.credit, turn, p.output.Len()); left > 0 || more() && !p.toldMore && !p.ended; {
		f := frame{kind: dataFrame, conn: p.id, data: p.output.Next(min(left, maxFrameData))}
		if p.toldMore = more(); p.toldMore {
			f.number = 1
		}
		f.write(s)
		left, p.credit = left-len(f.data), p.credit-len(f.data)
	}
	if p.credit != before {
		p.sentTo = p.client.state.Written
		p.changed()
	}
}
