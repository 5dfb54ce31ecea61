package outbound

import (
	"cmp"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Dialer opens a guest's sockets. The kernel refuses them every broadcast address, which would reach the node's own ports.
var Dialer = &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (failure error) {
	err := socket.Control(func(fd uintptr) { failure = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BROADCAST, 0) })
	return cmp.Or(err, failure)
}}
