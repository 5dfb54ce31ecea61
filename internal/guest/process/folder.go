// Package process is what the guest drivers share: a process of this program that outlives its daemon, and a daemon's hold on it.
//
// Such a process is in a session of its own, and shares no pipe with its daemon. It owns its memory, a control page
// and a port, and hands them to any daemon that connects to its socket. From then on it obeys the control page.
package process

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// Each guest has a folder, named by its ID, with these files.
const (
	SocketName = "socket"
	LogName    = "log" // its standard error, which is empty unless it has failed
	pidName    = "pid"
)

const (
	maxArgs = 16 << 10

	// adoptTimeout bounds the wait for a guest that is alive but stopped.
	adoptTimeout = 5 * time.Second
)

// folders removes those of guests that have ended, as all of a node's may in one instant.
var folders = vfs.Bounded(vfs.OS)

// Check is the part of guest.Driver's that holds for every kind.
func Check(c guest.Config, tracker string) error {
	if !slices.Contains([]string{"", TrackAuto, TrackKernel, TrackCompare}, tracker) {
		return fmt.Errorf("tracker %q is none of %q, %q and %q", tracker, TrackAuto, TrackKernel, TrackCompare)
	}
	if tracker == TrackKernel {
		if err := memory.CanTrack(); err != nil {
			return fmt.Errorf("tracker is %q, and the kernel cannot track writes: %w", TrackKernel, err)
		}
	}
	if len(c.Args) > maxArgs {
		return fmt.Errorf("the guest's settings take %d bytes, and may take %d", len(c.Args), maxArgs)
	}
	return page.CheckMemorySize(c.MemoryBytes)
}

// Create makes a guest's folder under root, and calls start with it. After an error the folder is gone.
func Create(root, id string, start func(dir string) (Guest, error)) (Guest, error) {
	if id != filepath.Base(id) || !filepath.IsLocal(id) {
		return nil, fmt.Errorf("guest ID %q is not a file name", id)
	}
	dir := filepath.Join(root, id)
	if err := os.MkdirAll(root, 0o700); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	g, err := start(dir)
	if err == nil {
		return g, nil
	}
	if said := lastWords(dir); said != nil {
		err = said
	}
	return nil, errors.Join(err, os.RemoveAll(dir))
}

// Capacity returns how much of desktops' memory fits in some RAM. The comparing tracker keeps a second copy of each.
func Capacity(ram int64, tracker string) int64 {
	if tracker == TrackCompare || memory.CanTrack() != nil {
		return ram / 2
	}
	return ram
}

// WarnOfFallback logs a new guest whose writes the kernel cannot track, unless that was asked for.
func WarnOfFallback(g guest.Guest, tracker string, log *slog.Logger) {
	if _, comparing := g.Tracker().(*memory.ComparingTracker); comparing && tracker != TrackCompare {
		log.Warn(`the kernel cannot track the desktop's writes, so it takes twice the RAM and may not move; tracker = "kernel" shows why`, "desktop", g.Config().Desktop)
	}
}

// Start spawns a guest and attaches it. It kills one that has not answered within the limit.
func Start(ctx context.Context, dir, command string, spec any, limit time.Duration, log *slog.Logger) (Guest, error) {
	child, err := Spawn(dir, command, spec)
	if err != nil {
		return nil, err
	}
	wait, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	g, err := Attach(wait, dir, log)
	if err != nil {
		if wait.Err() != nil && ctx.Err() == nil {
			err = fmt.Errorf("the guest's process did not answer within %v of its start", limit)
		}
		_ = child.Kill()
		_, _ = child.Wait()
	}
	_ = child.Release() // g reaps it
	return g, err
}

// Spawn starts this program with command as its one argument, after which it must call Inherit.
// Its socket is listening already, so that its daemon has nothing to poll for.
func Spawn(dir, command string, spec any) (*os.Process, error) {
	text, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	listener, err := socket.Listen(filepath.Join(dir, SocketName))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	listening, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer listening.Close()
	folder, log, err := openFolder(dir)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	defer folder.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", // this very program, even after an upgrade has replaced its file
		Args: []string{os.Args[0], command},
		// A guest needs threads for its lease, its disk and its users, however many cores there are.
		Env:         append(os.Environ(), specVariable(command)+"="+string(text), "GOMAXPROCS=4", "TMPDIR="+dir),
		Stderr:      log,
		ExtraFiles:  []*os.File{listening, folder},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err = cmd.Start(); err == nil {
		pace.Disinherit(cmd.Process)
		notePID(dir, cmd.Process.Pid)
	}
	return cmd.Process, err
}

// Adopt attaches the guests under root, and removes the files of those that have ended. It passes over hidden folders.
// Those that are alive and do not answer are its error, as guest.Stragglers.
// One of another release is an error, so that an upgrade stops at its first node and can be undone.
func Adopt(ctx context.Context, root string, log *slog.Logger, dress func(Guest) guest.Guest) ([]guest.Guest, error) {
	entries, err := os.ReadDir(root)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return strings.HasPrefix(e.Name(), ".") })
	guests := make([]guest.Guest, len(entries))
	late := make(guest.Stragglers, len(entries))
	var group errgroup.Group
	for i, entry := range entries {
		group.Go(func() error {
			attempt, cancel := context.WithTimeout(ctx, adoptTimeout)
			defer cancel()
			dir := filepath.Join(root, entry.Name())
			switch g, err := Attach(attempt, dir, log); {
			case err == nil:
				guests[i] = dress(g)
			case Ended(err):
				return folders.RemoveAll(dir)
			case errors.Is(err, errVersion):
				return fmt.Errorf("guest %s: %w", entry.Name(), err)
			default:
				log.Warn("cannot adopt a guest yet", "guest", entry.Name(), "error", err)
				late[i] = straggler(dir, log, dress)
			}
			return nil
		})
	}
	err = errors.Join(group.Wait(), ctx.Err())
	guests = slices.DeleteFunc(guests, func(g guest.Guest) bool { return g == nil })
	if err != nil {
		for _, g := range guests {
			err = errors.Join(err, g.Close())
		}
		return nil, err
	}
	if late = slices.DeleteFunc(late, func(s guest.Straggler) bool { return s.Await == nil }); len(late) > 0 {
		return guests, late
	}
	return guests, nil
}

// lastWords returns the start of what the guest in dir wrote to its standard error, or nil.
func lastWords(dir string) error {
	said, _ := os.ReadFile(filepath.Join(dir, LogName)) // without a log, it said nothing
	if said = bytes.TrimSpace(said[:min(len(said), 4096)]); len(said) == 0 {
		return nil
	}
	return errors.New(string(said))
}
