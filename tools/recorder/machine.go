package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

const overlayFile = "overlay.qcow2"

// A machine is a running QEMU guest, under software emulation and with no network.
type machine struct {
	ram []byte // shared with the guest
	*monitor
	*office.Desktop
}

// withMachine boots a guest whose overlay and console log are in dir, calls use, and kills the guest.
func withMachine(ctx context.Context, dir string, use func(*machine) error) error {
	if err := office.CreateOverlay(ctx, filepath.Join(dir, overlayFile), trace.BaseFile, "raw"); err != nil {
		return err
	}
	ramFile, ram, err := sharedMemory()
	if err != nil {
		return fmt.Errorf("create the guest's memory: %w", err)
	}
	defer ramFile.Close()
	defer unix.Munmap(ram) //nolint:errcheck // fails only for a range that is not mapped

	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create the monitor's socket: %w", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "monitor"), os.NewFile(uintptr(pair[1]), "monitor")
	defer ours.Close()
	defer theirs.Close()

	ctx, kill := context.WithCancel(ctx)
	defer kill()
	qemu := office.Command(ctx, "qemu-system-x86_64", qemuArguments()...)
	qemu.Dir, qemu.Stdout, qemu.ExtraFiles = dir, nil, []*os.File{ramFile, theirs}
	input, err := qemu.StdinPipe()
	if err != nil {
		return err
	}
	output, err := qemu.StdoutPipe()
	if err != nil {
		return err
	}
	if err := qemu.Start(); err != nil {
		return err
	}
	defer func() {
		kill()
		_ = qemu.Wait()
	}()
	theirs.Close() // so that the monitor sees QEMU end
	return use(&machine{ram: ram, monitor: newMonitor(ours), Desktop: office.NewDesktop(input, output, kill, slog.Default())})
}

// qemuArguments expects the memory as descriptor 3 and the monitor as descriptor 4.
// The guest's second serial port, where desktop.sh listens, is standard input and output.
func qemuArguments() []string {
	return []string{
		"-accel", "tcg,thread=multi", "-cpu", "Nehalem", "-smp", fmt.Sprint(office.CPUs), "-nodefaults", "-nic", "none", "-display", "none",
		"-m", fmt.Sprintf("%dB", office.MemoryBytes), "-machine", "pc,memory-backend=ram",
		"-object", fmt.Sprintf("memory-backend-file,id=ram,size=%d,share=on,mem-path=/proc/self/fd/3", office.MemoryBytes),
		"-drive", "if=virtio,file=" + overlayFile,
		"-serial", "file:console.log",
		"-chardev", "stdio,id=desktop,signal=off", "-serial", "chardev:desktop",
		"-chardev", "socket,id=monitor,fd=4", "-mon", "chardev=monitor,mode=control",
	}
}

func sharedMemory() (*os.File, []byte, error) {
	fd, err := unix.MemfdCreate("ram", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "ram")
	var ram []byte
	if err = file.Truncate(office.MemoryBytes); err == nil {
		ram, err = unix.Mmap(fd, 0, office.MemoryBytes, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, ram, nil
}
