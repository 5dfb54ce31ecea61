package hangup

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Seen reports whether a socket can carry nothing more in either direction. What has arrived may still be unread.
// It is false for a connection that is not a socket.
func Seen(conn net.Conn) bool { return poll(conn)&unix.POLLHUP != 0 }

// Ended reports whether the other end has ended its data, of which some may still be unread.
func Ended(conn net.Conn) bool { return poll(conn)&unix.POLLRDHUP != 0 }

// Queued reports whether a connection waits to be accepted.
func Queued(listener net.Listener) bool { return poll(listener)&unix.POLLIN != 0 }

// poll returns the events of a socket, and none for anything else.
func poll(of any) int16 {
	socket, ok := of.(syscall.Conn)
	if !ok {
		return 0
	}
	state := []unix.PollFd{{Events: unix.POLLIN | unix.POLLRDHUP}}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			state[0].Fd = int32(fd)
			for _, err := unix.Poll(state, 0); errors.Is(err, unix.EINTR); {
				_, err = unix.Poll(state, 0)
			}
		})
	}
	if err != nil { // this end has closed it
		return unix.POLLHUP
	}
	return state[0].Revents
}

// Unread returns how many bytes of input wait in a socket.
func Unread(conn net.Conn) int {
	return query(conn, func(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.SIOCINQ) })
}

// Undelivered returns how much a TCP socket has yet to have acknowledged, and zero once it has been reset.
func Undelivered(conn net.Conn) int {
	return query(conn, func(fd int) (int, error) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || info.State == unix.BPF_TCP_CLOSE {
			return 0, err
		}
		return unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	})
}

// Delivered reports whether a TCP socket that has ended its data has had all of that acknowledged, even if it has been reset since.
func Delivered(conn net.Conn) bool {
	const fin = 1
	return query(conn, func(fd int) (int, error) {
		left, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		if err != nil || left > fin {
			return 0, err
		}
		return 1, nil
	}) == 1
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
