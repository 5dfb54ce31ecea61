package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// A guest answers each connection to its socket with one byte of version, which carries
// the descriptors, and then a handover in JSON, and hangs up.
const (
	// A guest outlives upgrades, so a release must go on adopting those of the release before it.
	handoverVersion = 4

	// MaxSpec bounds the JSON that holds a guest.Config. It spends up to 6 bytes on one.
	MaxSpec = 8 * maxArgs
)

var errVersion = errors.New("install the release that ran before, and drain this node before trying again; or end the guest's process, which reboots its desktop")

// The descriptors of a handover, in order. There is a page map for each view.
const (
	processFile = iota // a pidfd, which can never come to mean another process, or whatever NewShell was given for one
	controlFile
	memoryFile
	portFile
	bellFile
	pagemapFiles
	maxFiles = pagemapFiles + 2
)

// A handover is all that a daemon needs to take charge of a guest, without the right to trace it.
type handover struct {
	Config guest.Config
	Views  []memory.View // none unless the kernel tracks writes

	files []*os.File
}

func (h *handover) send(conn *net.UnixConn) error {
	defer conn.Close()
	var fds []int
	for _, f := range h.files {
		fds = append(fds, int(f.Fd()))
	}
	if _, _, err := conn.WriteMsgUnix([]byte{handoverVersion}, unix.UnixRights(fds...), nil); err != nil {
		return err
	}
	return json.NewEncoder(conn).Encode(h)
}

// receiveHandover asks the guest at a socket for its handover. The caller owns its files.
func receiveHandover(ctx context.Context, path string) (*handover, error) {
	conn, err := socket.Dial(ctx, path)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	h := new(handover)
	if err := h.receive(conn); err != nil {
		h.closeFiles()
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return nil, err
	}
	return h, nil
}

func (h *handover) receive(conn *net.UnixConn) error {
	version, rights := make([]byte, 1), make([]byte, unix.CmsgSpace(4*maxFiles))
	_, size, flags, _, err := conn.ReadMsgUnix(version, rights)
	if err != nil {
		return err
	}
	messages, err := unix.ParseSocketControlMessage(rights[:size])
	if err != nil {
		return err
	}
	for _, message := range messages {
		fds, err := unix.ParseUnixRights(&message)
		if err != nil {
			return err
		}
		for _, fd := range fds {
			h.files = append(h.files, os.NewFile(uintptr(fd), "guest"))
		}
	}
	if flags&unix.MSG_CTRUNC != 0 {
		return errors.New("the guest's descriptors did not all arrive: too many open files?")
	}
	return h.decode(version[0], conn)
}

// decode reads what follows the descriptors.
func (h *handover) decode(version byte, r io.Reader) error {
	if version != handoverVersion {
		return fmt.Errorf("it speaks version %d, and this release %d: %w", version, handoverVersion, errVersion)
	}
	if err := json.NewDecoder(io.LimitReader(r, MaxSpec)).Decode(h); err != nil {
		return err
	}
	if want := pagemapFiles + len(h.Views); len(h.files) != want {
		return fmt.Errorf("the guest sent %d descriptors, not %d", len(h.files), want)
	}
	for i := range h.Views {
		h.Views[i].Pagemap = h.files[pagemapFiles+i]
	}
	return nil
}

func (h *handover) closeFiles() {
	for _, f := range h.files {
		f.Close()
	}
}

// Ended reports whether an error on the way to a process's socket means that the process is no more.
func Ended(err error) bool {
	return errors.Is(err, unix.ECONNREFUSED) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, os.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
