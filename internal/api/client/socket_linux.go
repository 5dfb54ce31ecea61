package client

import (
	"net"

	"golang.org/x/sys/unix"
)

// preferBBR keeps an upload fast on a link that loses packets.
func preferBBR(raw net.Conn) {
	if tcp, ok := raw.(*net.TCPConn); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
		}
	}
}

// upload returns how much the node's machine has taken, and whether more waits for the link. Taking counts only then, since the kernel does it for a paused node too.
func (c watched) upload() (taken uint64, queued bool) {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { // Read meets any error
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					taken, queued = info.Bytes_acked, info.Notsent_bytes > 0
				}
			})
		}
	}
	return taken, queued
}
