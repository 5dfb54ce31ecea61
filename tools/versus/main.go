// Command versus moves the recorder's office desktop with Driftdesk and with QEMU's own migration, in turn, and compares them.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

const qemuProgram = "qemu-system-x86_64"

func main() {
	o, err := parseOptions(os.Args[1:])
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = run(ctx, o, os.Stdout)
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "versus:", err)
		os.Exit(1)
	}
}

// A kit is what all the contenders of a run share.
type kit struct {
	options
	dir   string // for this run's logs and pictures
	disk  string // the desktop's image
	qemu  string
	build func() (build, error)
}

// run plays a match on each link, side by side. It reports what was measured even if one breaks off.
func run(ctx context.Context, o options, out io.Writer) (err error) {
	if os.Geteuid() != 0 {
		return errors.New("building the image and shaping links need root")
	}
	k := kit{options: o, disk: filepath.Join(o.work, trace.BaseFile)}
	if k.qemu, err = findQEMU(ctx); err != nil {
		return err
	}
	if err := os.MkdirAll(o.work, 0o700); err != nil {
		return err
	}
	if err := office.BuildImage(ctx, o.work, o.mirror); err != nil {
		return err
	}
	if k.dir, err = os.MkdirTemp(o.work, "versus-"); err != nil {
		return err
	}
	defer slog.Info("the logs and pictures are kept", "in", k.dir)
	scratch := filepath.Join(k.dir, "scratch")
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	k.build = sync.OnceValues(func() (build, error) { return buildDriftdesk(ctx, k.disk, scratch) })

	results, failures := make([][]trip, len(o.paths)), make([]error, len(o.paths))
	var wg sync.WaitGroup
	for i, p := range o.paths {
		wg.Go(func() {
			if results[i], failures[i] = play(ctx, k, p); failures[i] != nil {
				failures[i] = fmt.Errorf("at %v: %w", p, failures[i])
			}
		})
	}
	wg.Wait()
	for i, p := range o.paths {
		report(out, p, results[i])
	}
	return errors.Join(failures...)
}

// findQEMU refuses versions whose own migration corrupts an emulated guest, as 7.2's does.
func findQEMU(ctx context.Context) (string, error) {
	const oldest = 10
	path, err := exec.LookPath(qemuProgram)
	if err != nil {
		return "", err
	}
	text, err := exec.CommandContext(ctx, path, "--version").Output()
	if err != nil {
		return "", fmt.Errorf("%s --version: %w", path, err)
	}
	var major int
	if _, err := fmt.Sscanf(string(text), "QEMU emulator version %d", &major); err != nil || major < oldest {
		return "", fmt.Errorf("%s is not QEMU %d or later, which Debian 12 has in bookworm-backports", path, oldest)
	}
	return path, nil
}
