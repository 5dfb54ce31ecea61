package udp

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A sockaddr is the kernel's sockaddr_in or sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

// The offsets of their fields.
const portAt, ip4At, ip6At, scopeAt = 2, 4, 8, 24

// sockaddrOf leaves out any zone. An IPv6 socket takes an IPv4 address too.
func sockaddrOf(a netip.AddrPort) (s sockaddr) {
	family, ipAt := unix.AF_INET6, ip6At
	if a.Addr().Is4() {
		family, ipAt = unix.AF_INET, ip4At
	}
	binary.NativeEndian.PutUint16(s[:], uint16(family))
	binary.BigEndian.PutUint16(s[portAt:], a.Port())
	copy(s[ipAt:], a.Addr().AsSlice())
	return s
}

// addrPort gives a zone by its number.
func (s *sockaddr) addrPort() netip.AddrPort {
	ip := netip.AddrFrom16([16]byte(s[ip6At:]))
	if binary.NativeEndian.Uint16(s[:]) == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(s[ip4At:]))
	} else if scope := binary.NativeEndian.Uint32(s[scopeAt:]); scope != 0 {
		ip = ip.WithZone(strconv.Itoa(int(scope)))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(s[portAt:]))
}

// transfer is recvmsg(2) or sendmsg(2), and returns the lengths of the datagram and of the control messages.
// The Go runtime does not hear of it, for the reason that package nonblock gives.
func transfer(call, fd uintptr, peer *sockaddr, datagram, control []byte) (n, controlled int, _ unix.Errno) {
	part := unix.Iovec{Base: unsafe.SliceData(datagram)}
	part.SetLen(len(datagram))
	header := unix.Msghdr{Name: &peer[0], Namelen: uint32(len(peer)), Iov: &part, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	length, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	return int(length), int(header.Controllen), errno
}
