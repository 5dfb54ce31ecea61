// Package nonblock reads, writes and waits without system calls that the Go runtime hears of.
//
// The runtime must assume that a call may block, so the first one after a sleep wakes its monitor thread, which
// then polls until the process is idle again. So does each of its timers. A process that wakes often
// to do little spends most of its time on that. The calls here never block, and wait in the runtime's poller.
//
// While the monitor sleeps, no goroutine is preempted. One that computes for long should call runtime.Gosched now and then.
package nonblock

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is os.File.Read for a descriptor that is in the runtime's poller.
func Read(raw syscall.RawConn, p []byte) (n int, err error) {
	if waiting := raw.Read(func(fd uintptr) bool {
		n, err = ReadNow(fd, p)
		return !errors.Is(err, unix.EAGAIN)
	}); waiting != nil {
		return 0, waiting
	}
	if n == 0 && len(p) > 0 && err == nil {
		return 0, io.EOF
	}
	return n, os.NewSyscallError("read", err)
}

// Write is os.File.Write for a descriptor that is in the runtime's poller. Concurrent writes do not mingle.
func Write(raw syscall.RawConn, p []byte) (n int, err error) {
	if waiting := raw.Write(func(fd uintptr) bool {
		for err = nil; n < len(p) && err == nil; {
			var more int
			more, err = WriteNow(fd, p[n:])
			n += more
		}
		return !errors.Is(err, unix.EAGAIN)
	}); waiting != nil {
		return n, waiting
	}
	return n, os.NewSyscallError("write", err)
}

// ReadNow is read(2) on a non-blocking descriptor.
func ReadNow(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_READ, fd, p) }

// WriteNow is write(2) on a non-blocking descriptor.
func WriteNow(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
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
