// Package port carries users' packets between a guest and whichever daemon has charge of it.
//
// Each goes with a route, which tells the daemon how to reach the client. The guest keeps it and hands it back.
//
//	route's length:1  route  packet
package port

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/nonblock"
)

const (
	// BufferSize holds any route and packet.
	BufferSize = 2048

	// queueBytes holds a whole window of packets, where net.core.wmem_max allows it.
	queueBytes = 2 << 20
)

// A Port is one end of a pair of datagram sockets. It is safe for concurrent use.
type Port struct {
	file *os.File
	raw  syscall.RawConn
}

// Pair returns a guest's port, and the file of the other end, which it keeps to hand to daemons.
func Pair() (*Port, *os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	far := os.NewFile(uintptr(fds[1]), "port") // while it blocks, so that this process does not poll it
	for _, fd := range fds {
		err = errors.Join(err, unix.SetNonblock(fd, true), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, queueBytes))
	}
	near := os.NewFile(uintptr(fds[0]), "port")
	p, opening := Open(near)
	if err = errors.Join(err, opening); err != nil {
		return nil, nil, errors.Join(err, near.Close(), far.Close())
	}
	return p, far, nil
}

// Open takes over the file of one end.
func Open(file *os.File) (*Port, error) {
	raw, err := file.SyscallConn()
	return &Port{file, raw}, err
}

// Send never waits. It drops the packet if the other end is behind, or either is closed.
func (p *Port) Send(route, packet []byte) {
	message := append(append(append(make([]byte, 0, BufferSize), byte(len(route))), route...), packet...)
	_ = p.raw.Control(func(fd uintptr) { _, _ = nonblock.WriteNow(fd, message) })
}

// Receive waits for a packet, and returns it in parts of the buffer.
func (p *Port) Receive(buffer *[BufferSize]byte) (route, packet []byte, err error) {
	for {
		n, err := nonblock.Read(p.raw, buffer[:])
		if err != nil {
			return nil, nil, err
		}
		if end := 1 + int(buffer[0]); end <= n {
			return buffer[1:end], buffer[end:n], nil
		}
	}
}

// Close ends any Receive.
func (p *Port) Close() error { return p.file.Close() }
