package lan

import (
	"bytes"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// cardBuffer holds a burst of the guest's frames, where net.core.wmem_max allows it.
	cardBuffer = 1 << 20

	// gather is how long after a frame the next ones are left to collect, so that a download does not leave in half-empty packets.
	gather = 500 * time.Microsecond
)

// A Card is a pair of datagram sockets that carry Ethernet frames to QEMU and from it.
type Card struct {
	Theirs *os.File // QEMU's end
	ours   int
	spare  int // a copy of theirs
	buffer [2048]byte
}

// newCard calls arrived, for as long as the process lasts, whenever frames have come.
func newCard(arrived func()) (*Card, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	c := &Card{ours: fds[0], Theirs: os.NewFile(uintptr(fds[1]), "card")}
	if err := errors.Join(unix.SetNonblock(c.ours, true), unix.SetsockoptInt(fds[1], unix.SOL_SOCKET, unix.SO_SNDBUF, cardBuffer)); err != nil {
		return nil, err
	}
	if c.spare, err = unix.FcntlInt(uintptr(fds[1]), unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	raw, err := os.NewFile(uintptr(c.ours), "card").SyscallConn()
	if err != nil {
		return nil, err
	}
	go raw.Read(func(uintptr) (done bool) { //nolint:errcheck // it never returns, which also keeps the file open
		arrived()
		time.Sleep(gather)
		return false
	})
	return c, nil
}

// read returns the next frame if there is one. It is good until the next call.
func (c *Card) read() (frame []byte, ok bool) {
	n, err := unix.Read(c.ours, c.buffer[:])
	return c.buffer[:max(n, 0)], err == nil
}

// write reports whether there was room for the frame.
func (c *Card) write(frame []byte) bool {
	_, err := unix.Write(c.ours, frame)
	return !errors.Is(err, unix.EAGAIN)
}

// withdraw takes back the frames that QEMU has yet to read, and sends again those that are wanted.
func (c *Card) withdraw(unwanted func(frame []byte) bool) {
	var kept [][]byte
	for {
		n, _, err := unix.Recvfrom(c.spare, c.buffer[:], unix.MSG_DONTWAIT)
		if err != nil {
			break
		}
		if frame := c.buffer[:n]; !unwanted(frame) {
			kept = append(kept, bytes.Clone(frame))
		}
	}
	for _, frame := range kept {
		c.write(frame) // it had room before
	}
}

// unread reports whether QEMU has yet to take some frame.
func (c *Card) unread() bool {
	bytes, _ := unix.IoctlGetInt(c.ours, unix.SIOCOUTQ)
	return bytes > 0
}
