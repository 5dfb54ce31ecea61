package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func straggler(dir string, log *slog.Logger, dress func(Guest) guest.Guest) guest.Straggler {
	return guest.Straggler{Desktop: desktopOf(dir), Await: func(ctx context.Context, giveUp <-chan struct{}) guest.Guest {
		var watching sync.WaitGroup
		defer watching.Wait()
		waiting, cancel := context.WithCancel(ctx)
		defer cancel()
		watching.Go(func() {
			select {
			case <-giveUp:
				cancel()
			case <-waiting.Done():
			}
		})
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
	}}
}

func killOnceItAnswers(ctx context.Context, dir string, log *slog.Logger) {
	if g, err := Attach(ctx, dir, log); err == nil {
		g.Kill()
		g.Close()
	}
}

func killOwner(dir string) error { return withOwner(dir, (*os.Process).Kill) }

// desktopOf reads a guest's desktop from the spec that Spawn gave its process, which need not run for that. A tenant has no such spec.
func desktopOf(dir string) string {
	found := make(chan string, 1)
	go func() { // the read waits for a process that is stuck in the kernel with its memory locked
		var spec struct{ Config guest.Config }
		_ = withOwner(dir, func(p *os.Process) error {
			environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", p.Pid))
			arguments, missing := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.Pid))
			_, command, _ := strings.Cut(strings.TrimSuffix(string(arguments), "\x00"), "\x00")
			_, text, _ := strings.Cut("\x00"+string(environment), "\x00"+specVariable(command)+"=")
			return errors.Join(err, missing, json.NewDecoder(strings.NewReader(text)).Decode(&spec))
		})
		found <- spec.Config.Desktop
	}()
	select {
	case desktop := <-found:
		return desktop
	case <-time.After(adoptTimeout):
		return ""
	}
}

// withOwner uses the process that Spawn started in a folder, and no other that has come to have its ID.
func withOwner(dir string, use func(*os.Process) error) error {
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
	return use(p)
}

// KillAll ends every guest under root, whether or not it answers, and removes its files. It is for a node that will have no next daemon.
func KillAll(root string) error {
	entries, err := os.ReadDir(root)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		dir := filepath.Join(root, entry.Name())
		_ = killOwner(dir) // it may have ended, or be a tenant, which ends with the process of a hidden folder
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}
