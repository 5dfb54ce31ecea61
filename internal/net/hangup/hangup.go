// Package hangup tells whether the other end of one of this machine's sockets has gone or is stuck, where a plain read would not.
package hangup

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Seen reports whether a socket can carry nothing more in either direction. What has arrived may still be unread.
// It is false for a connection that is not a socket.
func Seen(conn net.Conn) (gone bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			state := []unix.PollFd{{Fd: int32(fd)}}
			for _, err := unix.Poll(state, 0); errors.Is(err, unix.EINTR); {
				_, err = unix.Poll(state, 0)
			}
			gone = state[0].Revents&unix.POLLHUP != 0
		})
	}
	return gone || err != nil // this end has closed it
}

// Unread reports whether input waits in a socket.
func Unread(conn net.Conn) bool {
	return query(conn, func(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.SIOCINQ) }) > 0
}

// WasReset reports whether the other end has reset the connection before it ended its data. No later call or read is told so.
func WasReset(conn net.Conn) bool {
	return query(conn, func(fd int) (int, error) { return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR) }) == int(unix.ECONNRESET)
}

// query returns zero for a connection that is closed, or is no socket.
func query(conn net.Conn, ask func(fd int) (int, error)) (answer int) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { answer, _ = ask(int(fd)) })
		}
	}
	return answer
}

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
