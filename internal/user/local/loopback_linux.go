package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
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
	dialed  map[netip.AddrPort]*handshake // those whose outcome is yet to be taken
	results chan outcome
}

// A handshake has a dial's socket, once there is one.
type handshake struct {
	socket atomic.Pointer[syscall.RawConn]
}

func (h *handshake) control(network, address string, socket syscall.RawConn) error {
	h.socket.Store(&socket)
	return sharePort(network, address, socket)
}

// answered reports whether the caller may have been connected, and so may be the one that calls next.
func (h *handshake) answered() (answered bool) {
	if socket := h.socket.Load(); socket != nil {
		_ = (*socket).Control(func(fd uintptr) { // or the dial has failed
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			answered = err == nil && info.Segs_in > 0
		})
	}
	return answered
}

type outcome struct {
	caller
	conn net.Conn
	err  error
}

func listenOnLoopback(ctx context.Context, address string, refused func(error)) (net.Listener, error) {
	if _, err := allCallers(); err != nil {
		return nil, fmt.Errorf("this kernel does not say who connects, so load its module tcp_diag, or listen on a unix socket: %w", err)
	}
	deaf := net.ListenConfig{Control: setHighest(unix.IP_MINTTL, unix.IPV6_MINHOPCOUNT)}
	deaf.SetMultipathTCP(false)
	listener, err := deaf.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = errors.Join(plug(ctx, listener.Addr(), raw), sharePort("", "", raw)) // shared only now, so that a second command finds the port in use
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &loopback{Listener: listener, raw: raw, refused: refused, dialed: map[netip.AddrPort]*handshake{}, results: make(chan outcome)}, nil
}

func setHighest(option4, option6 int) func(string, string, syscall.RawConn) error {
	return func(network, _ string, socket syscall.RawConn) error {
		if network == "tcp6" {
			return setOption(socket, unix.IPPROTO_IPV6, option6, highestTTL)
		}
		return setOption(socket, unix.IPPROTO_IP, option4, highestTTL)
	}
}

// plug fills a listener's queue with a dead connection, so that even a SYN of the highest TTL is ignored.
func plug(ctx context.Context, address net.Addr, listener syscall.RawConn) error {
	dialer := net.Dialer{Control: setHighest(unix.IP_TTL, unix.IPV6_UNICAST_HOPS), Timeout: answerWithin}
	if conn, err := dialer.DialContext(ctx, "tcp", address.String()); err == nil { // or a firewall lets no such SYN through
		reset(conn)
	}
	var failure error
	err := listener.Control(func(fd uintptr) { failure = unix.Listen(int(fd), 0) })
	return cmp.Or(err, os.NewSyscallError("listen", failure))
}

func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // or it has gone
	conn.Close()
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
	for {
		next, err := l.awaitOutcome()
		if err != nil {
			return nil, err
		}
		switch delete(l.dialed, next.address); {
		case errors.Is(next.err, syscall.ECONNREFUSED), errors.Is(next.err, syscall.ECONNRESET), os.IsTimeout(next.err): // it has given up
		case errors.Is(next.err, errNotRedirected):
		case next.err != nil:
			l.waiting = nil // they call again, and by then their ports may be others'
			return nil, next.err
		case isTrusted(next.user):
			return next.conn, nil
		default:
			reset(next.conn)
			l.refused(fmt.Errorf("refused a connection from user %d of this machine, since %v is open only to you", next.user, l.Addr()))
		}
	}
}

func isTrusted(user uint32) bool {
	return user == 0 || int(user) == os.Geteuid() || fmt.Sprint(user) == os.Getenv("SUDO_UID")
}

// awaitOutcome polls, since nothing wakes a process for a packet that was ignored.
// No dial holds up the next for long: a firewall may drop the reset which tells that a caller has gone.
func (l *loopback) awaitOutcome() (outcome, error) {
	for pause := soonest; ; pause = min(2*pause, latest) {
		if err := l.findCallers(); errors.Is(err, net.ErrClosed) && len(l.dialed) > 0 { // whose client may have written already
			return <-l.results, nil
		} else if err != nil {
			return outcome{}, err
		}
		if len(l.waiting) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(l.dialed)), (*handshake).answered) {
			l.dial(l.waiting[0])
			l.waiting = l.waiting[1:]
		}
		select {
		case next := <-l.results:
			return next, nil
		case <-time.After(pause):
		}
	}
}

func (l *loopback) dial(c caller) {
	if l.dialed[c.address] != nil {
		return
	}
	h := new(handshake)
	l.dialed[c.address] = h
	go func() {
		dialer := net.Dialer{LocalAddr: l.Addr(), Control: h.control, Timeout: answerWithin}
		conn, err := dialer.Dial("tcp", c.address.String())
		if !l.isCalledBy(c) && (err != nil || !reaches(conn, c)) {
			if err == nil {
				reset(conn)
			}
			conn, err = nil, errNotRedirected
		}
		l.results <- outcome{c, conn, err}
	}()
}

func (l *loopback) findCallers() error {
	if len(l.waiting) > 0 {
		return nil
	}
	ignored, err := l.countIgnored()
	if err != nil || ignored == l.ignored {
		return err
	}
	if l.waiting, err = l.senders(ignored - l.ignored); err != nil {
		return fmt.Errorf("ask the kernel who is connecting: %w", err)
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(c caller) bool { return l.dialed[c.address] != nil })
	l.ignored = ignored
	return nil
}

func (l *loopback) countIgnored() (uint32, error) {
	var counts [unix.SK_MEMINFO_VARS]uint32
	err := getOption(l.raw, unix.SOL_SOCKET, unix.SO_MEMINFO, &counts)
	return counts[unix.SK_MEMINFO_DROPS], err
}

func getOption[T any](socket syscall.RawConn, level, name int, value *T) error {
	var errno syscall.Errno
	err := socket.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(*value))
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, uintptr(level), uintptr(name), uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		err = os.NewSyscallError("getsockopt", errno)
	}
	return err
}
