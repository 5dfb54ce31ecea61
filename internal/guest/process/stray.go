package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// abandonedAfter spaces a guest's looks at its lease and its socket. It ends at the second in a row that finds neither.
const abandonedAfter = 10 * time.Second

func straggler(dir string, log *slog.Logger, dress func(Guest) guest.Guest) guest.Straggler {
	return func(ctx context.Context, patience time.Duration) guest.Guest {
		waiting, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		g, err := Attach(waiting, dir, log)
		for err != nil && !Ended(err) && clock.Sleep(waiting, time.Second) == nil {
			g, err = Attach(waiting, dir, log)
		}
		if err == nil {
			return dress(g)
		}
		if ctx.Err() != nil { // it is left to the next daemon
			return nil
		}
		if Ended(err) || killOwner(dir) == nil {
			_ = os.RemoveAll(dir) // or else the next daemon does
		} else {
			go killOnceItAnswers(ctx, dir, log)
		}
		log.Warn("gave up a guest that did not answer", "guest", filepath.Base(dir), "error", err)
		return nil
	}
}

func killOnceItAnswers(ctx context.Context, dir string, log *slog.Logger) {
	if g, err := Attach(ctx, dir, log); err == nil {
		g.Kill()
		g.Close()
	}
}

// killOwner kills the process that Spawn started in a folder, and no other that has come to have its ID.
func killOwner(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, pidName))
	pid, malformed := strconv.Atoi(string(text))
	if err = errors.Join(err, malformed); err != nil {
		return err
	}
	p, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer p.Release() //nolint:errcheck // it cannot fail
	own, err := os.Stat(dir)
	held, missing := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", pid, folderFD))
	if errors.Join(err, missing) != nil || !os.SameFile(own, held) {
		return os.ErrProcessDone
	}
	return p.Kill()
}

// exitOnceAbandoned ends this process when no daemon leases it and none can find it again, as after run_dir has been emptied.
func (s *Shell) exitOnceAbandoned(ctx context.Context) {
	for was := false; clock.Sleep(ctx, abandonedAfter) == nil; {
		abandoned := !s.Control.Permit().Leased() && errors.Is(unix.Fstatat(folderFD, SocketName, new(unix.Stat_t), 0), unix.ENOENT)
		if abandoned && was {
			os.Exit(1)
		}
		was = abandoned
	}
}
