// Package kv is a stand-in desktop's key-value store, which speaks the Redis protocol.
// Its keys are in the desktop's memory: they survive a move, and not a reboot.
package kv

import (
	"bytes"
	"errors"
	"iter"

	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

const (
	// maxRequest leaves room in a connection's buffer for the framing of a reply with the longest value.
	maxRequest = 16000
	_          = uint(service.MinBuffer - maxRequest - len("$16000\r\n\r\n"))

	// shortReply bounds the reply of any command that writes. Any other may be run again if its reply does not fit.
	shortReply = 128

	memoryShare = 16 // a sixteenth
	mostMemory  = 16 << 20
)

// App is the service "kv".
type App struct{}

// Name implements service.App.
func (App) Name() string { return "kv" }

// Size implements service.App.
func (App) Size(desktopMemory int64) (memory, disk int) {
	return int(min(desktopMemory/memoryShare, mostMemory)), 0
}

// Boot implements service.App.
func (App) Boot(m service.Machine) { tableIn(m.Memory()).seed() }

// Tick implements service.App.
func (App) Tick(service.Machine, iter.Seq[service.Conn]) {}

// Serve answers the requests that have arrived whole, for as long as there is room for their replies.
func (App) Serve(m service.Machine, c service.Conn) {
	t := tableIn(m.Memory())
	for c.Room() >= shortReply {
		switch err := serveOne(t, c); {
		case err == nil:
			continue
		case errors.Is(err, errNoRoom), errors.Is(err, errIncomplete) && !c.Ended():
			return
		case !errors.Is(err, errIncomplete) && !errors.Is(err, errQuit):
			c.Write(failure("ERR Protocol error: %v", err))
		}
		c.Close()
		return
	}
}

var (
	errNoRoom = errors.New("no room for the reply")
	errQuit   = errors.New("the client has quit")
)

func serveOne(t table, c service.Conn) error {
	if e := excessOf(c); e.words.get() > 0 || e.bytes.get() > 0 {
		return e.discard(c)
	}
	input := c.Input()
	input = input[:min(len(input), maxRequest)]
	words, rest, err := parse(input)
	if errors.Is(err, errIncomplete) && len(input) == maxRequest {
		return refuse(c, input)
	}
	if err != nil {
		return err
	}
	var name string
	if len(words) > 0 {
		// Any web page can make a browser post lines of its choosing to a local port, but only after these.
		if name = lower(words[0]); name == "post" || name == "host:" {
			return errors.New("this is not an HTTP server")
		}
		answer := refuseTransaction(c, name)
		if answer == nil {
			answer = execute(t, words)
		}
		if len(answer) > c.Room() {
			return errNoRoom
		}
		c.Write(answer)
	}
	c.Consume(len(input) - len(rest))
	if name == "quit" {
		return errQuit
	}
	return nil
}

// An excess is what remains of a request that was refused for its size. It begins a connection's state.
type excess struct {
	words field // that have not begun
	bytes field // of the current word
}

func excessOf(c service.Conn) excess { return excess{c.State(), c.State()[linkSize:]} }

// refuse answers a request that is too large, and keeps the connection if it can tell where that ends.
func refuse(c service.Conn, input []byte) error {
	if !bytes.HasPrefix(input, []byte("*")) {
		return errors.New("too big inline request")
	}
	count, rest, err := parseCount(input)
	if err != nil {
		return err
	}
	c.Write(failure("ERR request is larger than the limit of %d bytes", maxRequest))
	c.Consume(len(input) - len(rest))
	excessOf(c).words.set(count)
	return nil
}

func (e excess) discard(c service.Conn) error {
	input := c.Input()
	if n := min(e.bytes.get(), len(input)); n > 0 {
		c.Consume(n)
		e.bytes.add(-n)
		return nil
	}
	length, rest, err := parseLength(input)
	if err != nil {
		return err
	}
	c.Consume(len(input) - len(rest))
	e.words.add(-1)
	e.bytes.set(length + len(crlf))
	return nil
}
