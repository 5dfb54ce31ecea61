package outbound

import (
	"net"

	"golang.org/x/sys/unix"
)

// A freshStream holds back what a guest sends until its node is known, by another clock than its own, to have held its lease since.
// A node that was suspended with its clock stopped would otherwise send for a guest that now runs elsewhere.
type freshStream struct {
	*net.UnixConn
	confirm   func() error
	confirmed int // bytes that were waiting when that was last called
}

func (s *freshStream) Read(p []byte) (int, error) {
	n, err := s.UnixConn.Read(p)
	if s.confirmed -= n; s.confirmed < 0 {
		s.confirmed = s.waiting()
		if err := s.confirm(); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (s *freshStream) waiting() (count int) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { count, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // nothing waits on a broken socket
	}
	return count
}
