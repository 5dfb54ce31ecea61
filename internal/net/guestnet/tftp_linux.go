package guestnet

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const tftpPort = 69

// A tftpSocket follows a server that answers each request from a new port. To the guest, all comes from the port that it asked.
type tftpSocket struct {
	*net.UDPConn
	server netip.Addr
	port   atomic.Uint32 // that first answered the latest request, or zero

	// disconnect waits for the first request, since a holder that is handed the socket learns its server from the kernel.
	disconnect func() error
}

func followTFTP(socket net.Conn) net.Conn {
	udp, ok := socket.(*net.UDPConn)
	if !ok {
		return socket
	}
	to, _ := udp.RemoteAddr().(*net.UDPAddr)
	if to.AddrPort().Port() != tftpPort {
		return socket
	}
	s := &tftpSocket{UDPConn: udp, server: to.AddrPort().Addr().Unmap()}
	s.disconnect = sync.OnceValue(func() error {
		return s.call("connect", func(fd int) error {
			nobody := unix.RawSockaddr{Family: unix.AF_UNSPEC}
			if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nobody)), unsafe.Sizeof(nobody)); errno != 0 {
				return errno
			}
			return nil
		})
	})
	return s
}

func (s *tftpSocket) call(name string, f func(fd int) error) (failure error) {
	raw, err := s.SyscallConn()
	if err == nil {
		err = raw.Write(func(fd uintptr) bool {
			failure = f(int(fd))
			return !errors.Is(failure, unix.EAGAIN)
		})
	}
	return cmp.Or(err, os.NewSyscallError(name, failure))
}

func (s *tftpSocket) Write(p []byte) (int, error) {
	const readRequest, writeRequest = 1, 2
	if err := s.disconnect(); err != nil {
		return 0, err
	}
	to := &unix.SockaddrInet4{Addr: s.server.As4(), Port: int(cmp.Or(s.port.Load(), tftpPort))}
	if len(p) > 1 && p[0] == 0 && (p[1] == readRequest || p[1] == writeRequest) {
		to.Port = tftpPort
		s.port.Store(0)
	}
	return len(p), s.call("sendto", func(fd int) error { return unix.Sendto(fd, p, 0, to) })
}

func (s *tftpSocket) Read(p []byte) (int, error) {
	for {
		n, from, err := s.ReadFromUDPAddrPort(p)
		port := uint32(from.Port())
		if err != nil || from.Addr().Unmap() == s.server && (s.port.CompareAndSwap(0, port) || s.port.Load() == port) {
			return n, err
		}
	}
}
