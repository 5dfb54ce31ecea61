package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Accept looks for callers after soonest, and then ever less often, up to latest.
	soonest, latest = 100 * time.Microsecond, 10 * time.Millisecond

	// answerWithin allows for a SYN that is sent again. On loopback a handshake otherwise ends during the call that begins it.
	answerWithin = 2 * time.Second

	highestTTL = 255
)

// A loopback is a TCP listener that takes connections only from this user, the one who ran it through sudo, and root. Accept is for one goroutine at a time.
//
// Linux forgets whose a TCP socket was once that is closed. So a check after a plain accept would have to drop the input
// of this user's script that writes and closes, or take that of anybody's. Instead the kernel is made to ignore every SYN,
// which leaves the client waiting. Accept asks whose it is, and completes the handshake by connecting to it: TCP's simultaneous open.
type loopback struct {
	net.Listener // which holds the port, and counts the SYNs
	raw          syscall.RawConn
	refused      func(error)

	ignored uint32 // SYNs, as of the last search for callers
	waiting []caller
}

func listenOnLoopback(ctx context.Context, address string, refused func(error)) (net.Listener, error) {
	deaf := net.ListenConfig{Control: func(network, _ string, socket syscall.RawConn) error {
		if network == "tcp6" {
			return setOption(socket, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, highestTTL)
		}
		return setOption(socket, unix.IPPROTO_IP, unix.IP_MINTTL, highestTTL)
	}}
	deaf.SetMultipathTCP(false)
	listener, err := deaf.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = sharePort("", "", raw) // only now, so that a second command finds the port in use
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &loopback{Listener: listener, raw: raw, refused: refused}, nil
}

// sharePort lets sockets of one user have the same address.
func sharePort(_, _ string, socket syscall.RawConn) error {
	return errors.Join(setOption(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), setOption(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
}

func setOption(socket syscall.RawConn, level, name, value int) error {
	var failure error
	err := socket.Control(func(fd uintptr) { failure = unix.SetsockoptInt(int(fd), level, name, value) })
	return cmp.Or(err, os.NewSyscallError("setsockopt", failure))
}

func (l *loopback) Accept() (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: l.Addr(), Control: sharePort, Timeout: answerWithin}
	for {
		if err := l.awaitCaller(); err != nil {
			return nil, err
		}
		next := l.waiting[0]
		l.waiting = l.waiting[1:]
		switch conn, err := dialer.Dial("tcp", next.address.String()); {
		case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, syscall.ECONNRESET): // it has given up
		case err != nil:
			l.waiting = nil // they call again, and by then their ports may be others'
			return nil, err
		case isTrusted(next.user):
			return conn, nil
		default:
			_ = conn.(*net.TCPConn).SetLinger(0) // or it has gone
			conn.Close()
			l.refused(fmt.Errorf("refused a connection from user %d of this machine, since %v is open only to you", next.user, l.Addr()))
		}
	}
}

func isTrusted(user uint32) bool {
	return user == 0 || int(user) == os.Geteuid() || fmt.Sprint(user) == os.Getenv("SUDO_UID")
}

// awaitCaller polls, since nothing wakes a process for a packet that was ignored.
func (l *loopback) awaitCaller() error {
	for pause := soonest; len(l.waiting) == 0; pause = min(2*pause, latest) {
		ignored, err := l.countIgnored()
		if err != nil {
			return err
		} else if ignored == l.ignored {
			time.Sleep(pause)
		} else if l.waiting, err = callersOf(l.Addr().(*net.TCPAddr).AddrPort()); err != nil {
			return fmt.Errorf("ask the kernel who is connecting: %w", err)
		}
		l.ignored = ignored
	}
	return nil
}

func (l *loopback) countIgnored() (uint32, error) {
	var counts [unix.SK_MEMINFO_VARS]uint32
	var errno syscall.Errno
	err := l.raw.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(counts))
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&counts)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		err = os.NewSyscallError("getsockopt", errno)
	}
	return counts[unix.SK_MEMINFO_DROPS], err
}
