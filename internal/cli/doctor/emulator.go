package doctor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// emulator starts a virtual machine as the daemon would, which never runs. A node with no QEMU at all can still run stand-ins.
func emulator(_ context.Context, node config.Node) []Finding {
	const check = "qemu"
	dir, err := os.MkdirTemp("", "driftdesk-doctor")
	if err != nil {
		return []Finding{{check, Warn, err.Error(), "give TMPDIR a folder that can be written"}}
	}
	defer os.RemoveAll(dir)
	driver := qemu.NewDriver(qemu.Options{
		Dir: dir, DiskSocket: filepath.Join(dir, "none"), Program: node.QEMU, Accelerator: node.QEMUAccel, Log: slog.New(slog.DiscardHandler),
	})
	err = driver.Check(guest.Config{MemoryBytes: qemu.MinMemory})
	switch _, missing := errors.AsType[*exec.Error](err); {
	case errors.Is(err, guest.ErrNoEmulator) && !missing:
		return []Finding{{check, Fail, err.Error(), "install QEMU 7.2 or later, and check qemu and qemu_accel in the node's settings"}}
	case err != nil:
		return []Finding{{check, Warn, "there is no " + node.QEMU + ", so this node runs no virtual machines", "apt-get install qemu-system-x86"}}
	}
	return []Finding{fine(check, "%s starts a virtual machine with %s", node.QEMU, node.QEMUAccel)}
}
