package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/port"
)

// Spawn gives a guest its listening socket and its folder on these descriptors, and its spec in JSON in the variable.
const listenerFD, folderFD = 3, 4

func specVariable(command string) string { return "DRIFTDESK_" + strings.ToUpper(command) }

// The ways of finding the pages that a guest writes.
const (
	TrackAuto    = "auto" // the kernel's if it has the features
	TrackKernel  = "kernel"
	TrackCompare = "compare"
)

// Inherit takes what Spawn gave this process. What it then writes to its standard error reaches the daemon's log when it ends.
func Inherit(command string, spec any) (*net.UnixListener, error) {
	if err := json.Unmarshal([]byte(os.Getenv(specVariable(command))), spec); err != nil {
		return nil, fmt.Errorf("%s is started by a node, not by hand", command)
	}
	// Started as /proc/self/exe, the process would show in ps and top as "exe".
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0)
	// The inherited descriptor is never closed, so a daemon that finds the socket dead can read why.
	unix.CloseOnExec(listenerFD)
	unix.CloseOnExec(folderFD)
	fd, err := unix.Dup(listenerFD)
	if err != nil {
		return nil, err
	}
	listening := os.NewFile(uintptr(fd), SocketName)
	defer listening.Close()
	listener, err := net.FileListener(listening)
	if err != nil {
		return nil, err
	}
	inherited = listener.(*net.UnixListener)
	inheritedDir, err = os.Readlink(fmt.Sprint("/proc/self/fd/", folderFD))
	return inherited, err
}

// The listener and the folder of the guest that this whole process is.
var (
	inherited    *net.UnixListener
	inheritedDir string
)

// Self returns a pidfd of this process.
func Self() (*os.File, error) {
	pidfd, err := unix.PidfdOpen(os.Getpid(), 0)
	if err == nil {
		err = unix.SetNonblock(pidfd, true) // so that the daemon waits on it without a thread
	}
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	return os.NewFile(uintptr(pidfd), "pidfd"), nil
}

// A Shell is a guest's own side of what it shares with its daemons.
type Shell struct {
	Control Control
	Region  *memory.Region
	Mapping *memory.Mapping // of Region
	Port    *port.Port

	handover handover
	closers  []io.Closer
}

// NewShell takes over self, which becomes readable when the guest has ended, and by which a daemon kills it.
func NewShell(c guest.Config, self *os.File) (*Shell, error) {
	s := &Shell{handover: handover{Config: c, files: []*os.File{self}}}
	if err := s.open(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Shell) open() error {
	_, controls, err := s.share(page.Size)
	if err != nil {
		return err
	}
	if s.Region, s.Mapping, err = s.share(s.handover.Config.MemoryBytes); err != nil {
		return err
	}
	if s.Port, err = s.connect(); err != nil {
		return err
	}
	rings, err := s.connect()
	s.Control = newControl(controls, bell{rings})
	s.Control.knows.Store(uint32(requests))
	return err
}

// connect makes a port, whose other end becomes the next of the handover's files.
func (s *Shell) connect() (*port.Port, error) {
	ours, daemons, err := port.Pair()
	if err == nil {
		s.handover.files, s.closers = append(s.handover.files, daemons), append(s.closers, ours)
	}
	return ours, err
}

// share makes and maps a region, whose file becomes the next of the handover's.
func (s *Shell) share(size int64) (*memory.Region, *memory.Mapping, error) {
	region, err := memory.Create(size)
	if err != nil {
		return nil, nil, err
	}
	s.handover.files = append(s.handover.files, region.File())
	mapping, err := region.Map()
	if err == nil {
		s.closers = append(s.closers, mapping)
	}
	return region, mapping, err
}

// Track has the kernel track writes, if the tracker asks for that. The views must cover every write to the memory.
func (s *Shell) Track(tracker string, protect func() ([]memory.View, error)) error {
	if tracker == TrackCompare {
		return nil
	}
	views, err := protect()
	switch {
	case err == nil:
		s.handover.Views = views
		for _, v := range views {
			s.handover.files = append(s.handover.files, v.Pagemap)
		}
	case tracker == TrackKernel:
		return fmt.Errorf("the kernel cannot track writes: %w", err)
	}
	return nil
}

// HandOver answers daemons until the listener is closed.
func (s *Shell) HandOver(listener *net.UnixListener) error {
	if listener == inherited { // and not a tenant's
		var watching sync.WaitGroup
		defer watching.Wait()
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		watching.Go(func() {
			s.stayFindable(ctx, inheritedDir, func(fresh *net.UnixListener) {
				context.AfterFunc(ctx, func() { fresh.Close() })
				watching.Go(func() { _ = s.answer(fresh) }) // it ends only as that is closed
			})
		})
	}
	return s.answer(listener)
}

func (s *Shell) answer(listener *net.UnixListener) error {
	for {
		conn, err := accept.Next(context.Background(), listener.AcceptUnix, nil)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		_ = s.handover.send(conn) // a daemon that has gone is no reason to stop
	}
}

// Close frees it all.
func (s *Shell) Close() {
	for _, c := range s.closers {
		c.Close()
	}
	s.handover.closeFiles()
}
