package local

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// A socket that NAT has sent to a loopback still names the address that it asked for, and only a privileged process
// may list what NAT has done. So such callers are found by dialing them. NAT takes the SYN back to one that was
// redirected. For any other it matches no socket, and the kernel refuses it.

var errNotRedirected = errors.New("the socket is connecting to something else")

func (l *loopback) isCalledBy(c caller) bool {
	own := l.Addr().(*net.TCPAddr).AddrPort()
	return c.called == netip.AddrPortFrom(own.Addr().Unmap(), own.Port())
}

// senders returns who may have sent so many SYNs: the port's own callers, and if those are too few, then the machine's others.
func (l *loopback) senders(syns uint32) ([]caller, error) {
	all, err := allCallers()
	direct := slices.DeleteFunc(slices.Clone(all), func(c caller) bool { return !l.isCalledBy(c) })
	if err != nil || len(direct) >= int(syns) || len(direct) == len(all) {
		return direct, err
	}
	listeners, err := socketsIn(unix.BPF_TCP_LISTEN) // which would take a SYN for a client's
	return append(direct, slices.DeleteFunc(all, func(c caller) bool {
		return l.isCalledBy(c) || slices.ContainsFunc(listeners, func(s caller) bool { return s.address.Port() == c.address.Port() })
	})...), err
}

// reaches reports whether a connection's other end is that caller, and not another user's socket that has, or was given, the same source.
func reaches(conn net.Conn, c caller) bool {
	if called, err := calledBeforeNAT(conn.(*net.TCPConn), c.address.Addr().Is4()); err != nil || called != c.called {
		return false
	}
	unanswered, err := allCallers()
	return err == nil && !slices.Contains(unanswered, c)
}

func calledBeforeNAT(conn syscall.Conn, is4 bool) (netip.AddrPort, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return netip.AddrPort{}, err
	}
	var name [unix.SizeofSockaddrInet6]byte
	level, host := unix.SOL_IPV6, name[8:24]
	if is4 {
		level, host = unix.SOL_IP, name[4:8]
	}
	err = getOption(socket, level, unix.SO_ORIGINAL_DST, &name) // which has the same number at both levels
	ip, _ := netip.AddrFromSlice(host)
	return netip.AddrPortFrom(ip, uint16(name[2])<<8|uint16(name[3])), err
}
