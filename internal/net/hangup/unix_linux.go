package hangup

import (
	"encoding/binary"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// From linux/unix_diag.h.
const (
	showPeer, showMemory           = 0x04, 0x20
	attributePeer, attributeMemory = 2, 5

	diagRequestSize, diagAnswerSize = 24, 16
)

var (
	errNoDiag      = errors.New("the kernel does not describe the socket")
	errNoAttribute = errors.New("the socket's description is incomplete")
)

// PeerIsFull reports whether the other end of a unix socket has too much unread here to count as writable.
// It fails if that end is in another network namespace, or the kernel lacks unix_diag.
func PeerIsFull(fd int) (bool, error) {
	var own unix.Stat_t
	if err := unix.Fstat(fd, &own); err != nil {
		return false, err
	}
	diag, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return false, err
	}
	defer unix.Close(diag)
	peer, err := describe(diag, uint32(own.Ino), showPeer, attributePeer)
	if err != nil {
		return false, err
	}
	memory, err := describe(diag, peer[0], showMemory, attributeMemory)
	if err != nil || len(memory) <= unix.SK_MEMINFO_SNDBUF {
		return false, errors.Join(errNoAttribute, err)
	}
	return 4*(uint64(memory[unix.SK_MEMINFO_WMEM_ALLOC])+1) > uint64(memory[unix.SK_MEMINFO_SNDBUF]), nil
}

// describe returns the words of one of a socket's attributes, of which there is at least one.
func describe(diag int, inode, show uint32, attribute uint16) ([]uint32, error) {
	const anyState, noCookie = ^uint32(0), ^uint64(0)
	order := binary.NativeEndian
	request, err := binary.Append(nil, order, struct {
		Head                unix.NlMsghdr
		Family              [4]byte
		States, Inode, Show uint32
		Cookie              uint64
	}{
		unix.NlMsghdr{Len: unix.SizeofNlMsghdr + diagRequestSize, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST},
		[4]byte{unix.AF_UNIX}, anyState, inode, show, noCookie,
	})
	if err == nil {
		_, err = unix.Write(diag, request)
	}
	answer, n := make([]byte, 512), 0
	if err == nil {
		n, _, err = unix.Recvfrom(diag, answer, unix.MSG_DONTWAIT) // the kernel answers during the write
	}
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(answer[:n])
	if err != nil || len(messages) == 0 || messages[0].Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return nil, errors.Join(errNoDiag, err)
	}
	// The attributes have the form of a route's, and follow a head of the same length as an interface's.
	const _ = uint(unix.SizeofIfInfomsg-diagAnswerSize) + uint(diagAnswerSize-unix.SizeofIfInfomsg)
	messages[0].Header.Type = unix.RTM_NEWLINK
	attributes, err := syscall.ParseNetlinkRouteAttr(&messages[0])
	for _, a := range attributes {
		if words := make([]uint32, len(a.Value)/4); a.Attr.Type == attribute && len(words) > 0 {
			_, err = binary.Decode(a.Value, order, words)
			return words, err
		}
	}
	return nil, errors.Join(errNoAttribute, err)
}
