// Package cork makes the records of a long TLS write share system calls. Package tls makes
// one call, and wakes the peer once, for each 16 KiB, which costs more than encrypting them.
package cork

import (
	"bufio"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/idle"
)

const (
	// fullRecord is the most plaintext in a record. A write any longer is probably followed by another.
	fullRecord = 16 << 10

	// mostHeld is small enough for the peer to decrypt one part while the next is being encrypted.
	mostHeld = 128 << 10

	// longestHold ends the wait when a write happens to end with a full record.
	longestHold = time.Millisecond
)

var buffers idle.Pool[bufio.Writer]

// A Conn is what Wrap returns.
type Conn struct {
	net.Conn

	mu    sync.Mutex    // guards the rest
	held  *bufio.Writer // nil while nothing is held; it stays for good after an error, which it repeats
	timer *time.Timer   // runs while something is held
}

// Wrap returns a connection to put beneath TLS. It holds full records until a shorter one follows, as
// one does when TLS closes. So a failure may be reported by a later Write than the one that it hit.
func Wrap(c net.Conn) *Conn { return &Conn{Conn: c} }

// Unwrap returns the connection beneath any cork, for reading.
func Unwrap(c net.Conn) net.Conn {
	if corked, ok := c.(*Conn); ok {
		return corked.Conn
	}
	return c
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		if len(p) <= fullRecord {
			return c.Conn.Write(p)
		}
		if c.held, c.timer = buffers.Get(), time.AfterFunc(longestHold, c.expire); c.held == nil {
			c.held = bufio.NewWriterSize(nil, mostHeld)
		}
		c.held.Reset(c.Conn)
	}
	n, err := c.held.Write(p)
	if err == nil && len(p) <= fullRecord {
		err = c.release()
	}
	return n, err
}

// Flush sends what is held now.
func (c *Conn) Flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return nil
	}
	return c.release()
}

func (c *Conn) expire() {
	if c.Flush() != nil {
		c.Close() // there may be no later Write to tell
	}
}

func (c *Conn) release() error {
	c.timer.Stop()
	if err := c.held.Flush(); err != nil {
		return err
	}
	c.held.Reset(nil)
	buffers.Put(c.held)
	c.held = nil
	return nil
}

// A Listener wraps each connection that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(c), nil
}
