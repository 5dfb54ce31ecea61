// Package office builds a scripted Linux desktop's disk, and talks to the script once it has booted.
package office

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// The machine that the desktop is made for.
const (
	MemoryBytes = 2 << 30
	CPUs        = 3
)

//go:embed *.sh guest
var scripts embed.FS

// BuildImage makes base.raw in the work folder, unless it is there. An empty mirror means this machine's apt source.
func BuildImage(ctx context.Context, work, mirror string) error {
	return runScript(ctx, "build-image.sh", work, mirror)
}

// GatherFiles puts the files that Desktop.Fill fetches in the work folder, unless they are there.
func GatherFiles(ctx context.Context, work string) error {
	return runScript(ctx, "gather-files.sh", work)
}

func runScript(ctx context.Context, name string, args ...string) error {
	dir, err := os.MkdirTemp("", "office")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := os.CopyFS(dir, scripts); err != nil {
		return err
	}
	if err := Command(ctx, "bash", append([]string{filepath.Join(dir, name)}, args...)...).Run(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// CreateOverlay makes an empty qcow2 file on top of a disk of the given format.
func CreateOverlay(ctx context.Context, path, below, format string) error {
	create := Command(ctx, "qemu-img", "create", "-q", "-f", "qcow2", "-o", "cluster_size=4096", "-b", below, "-F", format, path)
	if err := create.Run(); err != nil {
		return fmt.Errorf("create the overlay %s: %w", path, err)
	}
	return nil
}

// Command prepares a program that shares our standard error, and that ends with all its children when ctx does.
// It has a session of its own, as Driftdesk's guests do, since the kernel shares processors out by session.
func Command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}
