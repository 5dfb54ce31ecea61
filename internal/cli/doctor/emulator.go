package doctor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// emulator starts a virtual machine as the daemon would, which never runs. A node with no QEMU at all can still run stand-ins.
func emulator(ctx context.Context, node config.Node) []Finding {
	const check = "qemu"
	dir, err := os.MkdirTemp("", "driftdesk-doctor")
	if err != nil {
		return []Finding{{check, Warn, err.Error(), "give TMPDIR a folder that can be written"}}
	}
	defer os.RemoveAll(dir)
	start := func(tracker string, c guest.Config) error {
		return qemu.NewDriver(qemu.Options{
			Dir: dir, DiskSocket: filepath.Join(dir, "none"), Program: node.QEMU, Accelerator: guest.Emulation.Name(), Tracker: tracker, Log: slog.New(slog.DiscardHandler),
		}).Check(c)
	}
	smallest := guest.Config{MemoryBytes: qemu.MinMemory}
	withUEFI := func() error {
		return start(node.Tracker, guest.Config{MemoryBytes: 1 << 30, Args: qemu.Settings{CPUs: 1, Board: qemu.Board{Firmware: qemu.UEFI}}.Args()})
	}
	if err = start(process.TrackKernel, smallest); err != nil && start(node.Tracker, smallest) == nil {
		why := strings.TrimPrefix(err.Error(), guest.ErrNoEmulator.Error()+": ")
		slow := Finding{check, Warn, "virtual machines will take twice the RAM, since " + why, "allow userfaultfd, ptrace and pidfd_getfd, which containers may forbid"}
		return []Finding{slow, kvm(ctx, node), uefi(withUEFI)}
	}
	switch _, missing := errors.AsType[*exec.Error](err); {
	case errors.Is(err, guest.ErrNoEmulator) && !missing:
		return []Finding{{check, Fail, err.Error(), "install QEMU 7.2 or later, and check qemu in the node's settings"}}
	case err != nil:
		return []Finding{{check, Warn, "there is no " + node.QEMU + ", so this node runs no virtual machines", "apt-get install qemu-system-x86"}}
	}
	return []Finding{fine(check, "%s starts a virtual machine", node.QEMU), kvm(ctx, node), uefi(withUEFI)}
}

func kvm(ctx context.Context, node config.Node) Finding {
	const check = "kvm"
	accelerator, err := qemu.TryKVM(ctx, node.QEMU)
	switch emulates := node.QEMUAccel == guest.Emulation.Name(); {
	case err == nil && emulates:
		return Finding{check, Warn, "guests are emulated, which is slow, and this node could use " + string(accelerator), `if 'driftdesk lab try-kvm DISK' passes here, set qemu_accel = "kvm"`}
	case err == nil:
		return fine(check, "a trial guest runs with %s", accelerator)
	case emulates:
		return fine(check, "guests are emulated, as qemu_accel says, and %v", err)
	}
	const remedy = "turn on VT-x or AMD-V in the machine's firmware, or nested virtualization in its hypervisor, and put the daemon's user in the group kvm"
	if node.QEMUAccel == qemu.OnlyKVM {
		return Finding{check, Fail, "no virtual machine boots here, since " + err.Error(), remedy}
	}
	return Finding{check, Warn, "guests are emulated, which is slow, since " + err.Error(), remedy}
}

func uefi(start func() error) Finding {
	const check = "uefi"
	if err := qemu.UEFIInstalled(); err != nil {
		return Finding{check, Warn, err.Error(), "apt-get install ovmf swtpm"}
	}
	if err := start(); err != nil {
		return Finding{check, Fail, "no UEFI guest starts: " + err.Error(), "install Debian's ovmf and swtpm"}
	}
	return fine(check, "a guest with UEFI and a TPM starts")
}
