// Package udp lets a server answer each datagram from the address at which it was asked.
//
// A socket that listens on all of a machine's addresses otherwise answers from whichever the kernel's routes prefer.
// A client that asked at another, such as a floating or second address, drops that answer, as does any firewall or NAT on the way.
package udp

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// A Path is the two ends between which a datagram came.
type Path struct {
	Remote netip.AddrPort
	Local  netip.Addr
}

// ReportLocal has the kernel say at which address each of a socket's datagrams arrives. A Reader needs that.
func ReportLocal(socket *net.UDPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var failed error
	err = raw.Control(func(fd uintptr) {
		failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_RECVORIGDSTADDR, 1) // an IPv6 socket takes IPv4 too
		if failed == nil && socket.LocalAddr().(*net.UDPAddr).IP.To4() == nil {
			failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVORIGDSTADDR, 1)
		}
	})
	return errors.Join(err, failed)
}

// A Reader reads a socket's datagrams with their paths, for one goroutine at a time.
type Reader struct {
	Socket  *net.UDPConn
	control [128]byte
}

// Read is the socket's ReadFromUDPAddrPort.
func (r *Reader) Read(buffer []byte) (n int, path Path, err error) {
	raw, err := r.Socket.SyscallConn()
	if err != nil {
		return 0, path, err
	}
	var remote sockaddr
	var size int
	var errno unix.Errno
	if err := raw.Read(func(fd uintptr) bool {
		n, size, errno = transfer(unix.SYS_RECVMSG, fd, &remote, buffer, r.control[:])
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, path, err
	} else if errno != 0 {
		return 0, path, os.NewSyscallError("recvmsg", errno)
	}
	path.Remote = remote.addrPort()
	if size >= unix.CmsgLen(0) {
		header, data, _, _ := unix.ParseOneSocketControlMessage(r.control[:size]) // the kernel's are well formed
		switch local, _ := unix.ParseOrigDstAddr(&unix.SocketControlMessage{Header: header, Data: data}); local := local.(type) {
		case *unix.SockaddrInet4:
			path.Local = netip.AddrFrom4(local.Addr)
		case *unix.SockaddrInet6:
			path.Local = netip.AddrFrom16(local.Addr)
		}
	}
	return n, path, nil
}

// Answer sends a datagram back along a path.
func Answer(socket *net.UDPConn, datagram []byte, path Path) (err error) {
	if !SendNow(socket, datagram, path) {
		_, _, err = socket.WriteMsgUDPAddrPort(datagram, path.control(), path.Remote)
	}
	return err
}

// SendNow reports whether it could send a datagram without waiting. It sends none to an address with a zone. The path needs no local end.
func SendNow(socket *net.UDPConn, datagram []byte, path Path) (sent bool) {
	if raw, err := socket.SyscallConn(); err == nil && path.Remote.IsValid() && path.Remote.Addr().Zone() == "" {
		_ = raw.Control(func(fd uintptr) {
			_, _, errno := transfer(unix.SYS_SENDMSG, fd, new(sockaddrOf(path.Remote)), datagram, path.control())
			sent = errno == 0
		})
	}
	return sent
}

// control returns the message that has a datagram leave from the path's local end.
func (p Path) control() []byte {
	switch {
	case p.Local.Is4():
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: p.Local.As4()})
	case p.Local.Is6():
		return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: p.Local.As16()})
	}
	return nil
}
