package hangup

import (
	"errors"
	"net"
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
