package process

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

const (
	// lookEvery spaces a guest's looks at its socket. It is well within a lease.
	lookEvery = 500 * time.Millisecond

	// abandonedAfter is how many looks in a row must find neither a socket nor a lease, for the guest to end.
	abandonedAfter = 30
)

// stayFindable makes this process's folder again if it is removed, as when run_dir is emptied, and calls serve with each new listener.
// It does so only under a lease. Unless that is then renewed, the next daemon may have looked already, so the guest ends as one that none can find.
func (s *Shell) stayFindable(ctx context.Context, dir string, serve func(*net.UnixListener)) {
	var remadeUnder clock.Time
	for lost := 0; clock.Sleep(ctx, lookEvery) == nil; {
		_, err := os.Lstat(filepath.Join(dir, SocketName))
		missing, permit := errors.Is(err, os.ErrNotExist), s.Control.Permit()
		if permit.Until > remadeUnder {
			remadeUnder = 0
		}
		if missing && permit.Leased() {
			if listener, err := remake(dir); err == nil { // or else at the next look
				serve(listener)
				remadeUnder = permit.Until
			}
		}
		if lost++; permit.Leased() || !missing && remadeUnder == 0 {
			lost = 0
		} else if lost == abandonedAfter {
			os.Exit(1)
		}
	}
}

// StayFindable is for a process that has no lease, and has called Inherit. While it waits for a daemon, it makes its folder again if that is removed.
func StayFindable() net.Listener {
	return socket.KeepBy(inherited, filepath.Join(inheritedDir, SocketName), func() (*net.UnixListener, error) { return remake(inheritedDir) })
}

// remake puts back what Spawn made. It leaves run_dir itself to the daemon.
func remake(dir string) (*net.UnixListener, error) {
	for _, path := range []string{filepath.Dir(dir), dir} {
		if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
			return nil, err
		}
	}
	folder, log, err := openFolder(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	defer log.Close()
	if err := errors.Join(unix.Dup3(int(folder.Fd()), folderFD, unix.O_CLOEXEC), unix.Dup3(int(log.Fd()), unix.Stderr, 0)); err != nil {
		return nil, err
	}
	notePID(dir, os.Getpid())
	return socket.Listen(filepath.Join(dir, SocketName))
}

func openFolder(dir string) (folder, log *os.File, err error) {
	if folder, err = os.Open(dir); err != nil {
		return nil, nil, err
	}
	if log, err = os.OpenFile(filepath.Join(dir, LogName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		folder.Close()
	}
	return folder, log, err
}

func notePID(dir string, pid int) {
	_ = os.WriteFile(filepath.Join(dir, pidName), fmt.Append(nil, pid), 0o600) // without it, a straggler has no name, and is killed only once it answers
}
