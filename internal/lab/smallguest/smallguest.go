// Package smallguest gives tests a real Linux guest that is built in seconds: Debian's kernel, busybox, and a
// program that checks its own memory and disk. It needs a virtio disk, a serial port and 128 MiB.
package smallguest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/driftdesk/driftdesk/internal/lab/prebuilt"
)

// Build writes a raw disk image, whose /bin also has the given programs of this machine.
// It runs build.sh from the source tree, which says what must be installed.
func Build(ctx context.Context, image string, programs ...string) error {
	name := fmt.Sprintf("guest-%x", sha256.Sum256([]byte(strings.Join(programs, "\x00"))))
	return prebuilt.Write(image, name, func(image string) error { return run(ctx, "build.sh", image, programs...) })
}

// BuildUEFI is Build for a disk that boots only with UEFI, passes Secure Boot, and has the program vault.
func BuildUEFI(ctx context.Context, image string) error {
	return prebuilt.Write(image, "guest-uefi", func(image string) error { return run(ctx, "build-uefi.sh", image) })
}

func run(ctx context.Context, name, image string, programs ...string) error {
	source, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", "github.com/driftdesk/driftdesk/internal/lab/smallguest").Output()
	if err != nil {
		return fmt.Errorf("find the small guest's source: %w", err)
	}
	script := filepath.Join(strings.TrimSpace(string(source)), name)
	if output, err := exec.CommandContext(ctx, script, append([]string{image}, programs...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("build the small guest: %w: %s", err, output)
	}
	return nil
}
