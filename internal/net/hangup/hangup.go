// Package hangup tells whether the other end of one of this machine's sockets has gone or is stuck, where a plain read would not.
package hangup

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// A TCP is a connection whose Read never takes a reset for the end of the data. Linux reports a reset only once, which may be to a Write.
type TCP struct {
	*net.TCPConn

	writing sync.Mutex // held during a Write; guards failure
	failure error
}

// Write is the connection's.
func (c *TCP) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	n, err := c.TCPConn.Write(p)
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EPIPE { // which follows the end of the data, or another error
		c.failure = &net.OpError{Op: "read", Net: "tcp", Err: errno}
	}
	return n, err
}

// Read returns io.EOF only if the other end has ended its data.
func (c *TCP) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if errors.Is(err, io.EOF) && Seen(c) { // so a Write that is under way is about to return
		c.writing.Lock()
		defer c.writing.Unlock()
		if c.failure != nil {
			err = c.failure
		}
	}
	return n, err
}

// Flush comes before a reset, which destroys what is Undelivered. It waits until nothing is, or the other end has taken none of it for the patience.
func Flush(ctx context.Context, conn net.Conn, patience time.Duration) {
	const pollEvery = 10 * time.Millisecond
	for left, taken := Undelivered(conn), time.Now(); left > 0 && time.Since(taken) < patience && ctx.Err() == nil; {
		time.Sleep(pollEvery)
		if now := Undelivered(conn); now != left {
			left, taken = now, time.Now()
		}
	}
}
