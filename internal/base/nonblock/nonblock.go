// Package nonblock reads, writes and waits without system calls that the Go runtime hears of.
//
// The runtime must assume that a call may block, so the first one after a sleep wakes its monitor thread, which
// then polls until the process is idle again. So does each of its timers. A process that wakes often
// to do little spends most of its time on that. The calls here never block, and wait in the runtime's poller.
//
// While the monitor sleeps, no goroutine is preempted. One that computes for long should call runtime.Gosched now and then.
package nonblock

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is os.File.Read for a descriptor that is in the runtime's poller.
func Read(raw syscall.RawConn, p []byte) (n int, err error) {
	var errno syscall.Errno
	err = raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, p)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write is os.File.Write for a descriptor that is in the runtime's poller. Concurrent writes do not mingle.
func Write(raw syscall.RawConn, p []byte) (n int, err error) {
	var errno syscall.Errno
	err = raw.Write(func(fd uintptr) bool {
		for errno = 0; n < len(p) && errno == 0; {
			var more int
			more, errno = transfer(unix.SYS_WRITE, fd, p[n:])
			n += more
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return n, err
}

// Offer writes a datagram if there is room for it, and otherwise drops it.
func Offer(raw syscall.RawConn, p []byte) {
	_ = raw.Control(func(fd uintptr) { _, _ = transfer(unix.SYS_WRITE, fd, p) })
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// A Socket is a connection that gives access to its descriptor, as those of package net do.
type Socket interface {
	net.Conn
	syscall.Conn
}

// Wrap returns a connection that uses Read and Write.
func Wrap(s Socket) net.Conn {
	raw, _ := s.SyscallConn() // fails only for a nil connection
	return conn{s, raw}
}

type conn struct {
	net.Conn
	raw syscall.RawConn
}

func (c conn) Read(p []byte) (int, error)  { return Read(c.raw, p) }
func (c conn) Write(p []byte) (int, error) { return Write(c.raw, p) }
