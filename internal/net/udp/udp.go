// Package udp lets a server answer each datagram from the address at which it was asked.
//
// A socket that listens on all of a machine's addresses otherwise answers from whichever the kernel's routes prefer.
// A client that asked at another, such as a floating or second address, drops that answer, as does any firewall or NAT on the way.
package udp

import (
	"errors"
	"net"
	"net/netip"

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
	n, size, _, remote, err := r.Socket.ReadMsgUDPAddrPort(buffer, r.control[:])
	if err != nil {
		return 0, path, err
	}
	path.Remote = remote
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
func Answer(socket *net.UDPConn, datagram []byte, path Path) error {
	var control []byte
	switch {
	case path.Local.Is4():
		control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: path.Local.As4()})
	case path.Local.Is6():
		control = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: path.Local.As16()})
	}
	_, _, err := socket.WriteMsgUDPAddrPort(datagram, control, path.Remote)
	return err
}
