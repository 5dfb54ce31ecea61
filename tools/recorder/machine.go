package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

// A machine is a running QEMU guest, under software emulation.
type machine struct {
	ram  []byte // shared with the guest
	disk *disk
	*monitor
	*office.Desktop
}

// withMachine boots a guest whose image and console log are in dir, calls use, and kills the guest.
func withMachine(ctx context.Context, o options, dir string, use func(*machine) error) error {
	disk, err := openDisk(filepath.Join(dir, trace.BaseFile))
	if err != nil {
		return err
	}
	defer disk.image.Close()
	ramFile, ram, err := sharedMemory(int64(o.memory))
	if err != nil {
		return fmt.Errorf("create the guest's memory: %w", err)
	}
	defer ramFile.Close()
	defer unix.Munmap(ram) //nolint:errcheck // fails only for a range that is not mapped

	ours, theirs, err := socketPair()
	if err != nil {
		return err
	}
	defer ours.Close()
	defer theirs.Close()
	served, theirDisk, err := socketPair()
	if err != nil {
		return err
	}
	defer theirDisk.Close()
	var server sync.WaitGroup
	defer server.Wait()

	ctx, kill := context.WithCancel(ctx)
	defer kill()
	server.Go(func() {
		if err := nbd.Serve(ctx, served, func(string) (nbd.Device, error) { return disk, nil }); ctx.Err() == nil {
			slog.Error("the guest has lost its disk", "error", err)
		}
	})
	qemu := office.Command(ctx, "qemu-system-x86_64", qemuArguments(o)...)
	qemu.Dir, qemu.Stdout, qemu.ExtraFiles = dir, nil, []*os.File{ramFile, theirs, theirDisk}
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
	return use(&machine{ram: ram, disk: disk, monitor: newMonitor(ours), Desktop: office.NewDesktop(input, output, kill, slog.Default())})
}

func socketPair() (ours net.Conn, theirs *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create a socket for QEMU: %w", err)
	}
	file, theirs := os.NewFile(uintptr(pair[0]), "ours"), os.NewFile(uintptr(pair[1]), "theirs")
	defer file.Close()
	if ours, err = net.FileConn(file); err != nil {
		theirs.Close()
	}
	return ours, theirs, err
}

// qemuArguments expects the memory as descriptor 3, the monitor as 4 and the disk as 5.
// The guest's second serial port, where desktop.sh listens, is standard input and output.
func qemuArguments(o options) []string {
	network := "none"
	if o.worksADay() {
		network = "user,model=virtio-net-pci,ipv6=off"
	}
	return []string{
		"-accel", "tcg,thread=multi", "-cpu", "Nehalem", "-smp", fmt.Sprint(office.CPUs), "-nodefaults", "-nic", network, "-display", "none",
		"-m", fmt.Sprintf("%dB", int64(o.memory)), "-machine", "pc,memory-backend=ram",
		"-object", fmt.Sprintf("memory-backend-file,id=ram,size=%d,share=on,mem-path=/proc/self/fd/3", int64(o.memory)),
		"-blockdev", "driver=nbd,node-name=disk,server.type=fd,server.str=5,discard=unmap", "-device", "virtio-blk-pci,drive=disk",
		"-serial", "file:console.log",
		"-chardev", "stdio,id=desktop,signal=off", "-serial", "chardev:desktop",
		"-chardev", "socket,id=monitor,fd=4", "-mon", "chardev=monitor,mode=control",
	}
}

func sharedMemory(size int64) (*os.File, []byte, error) {
	fd, err := unix.MemfdCreate("ram", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "ram")
	var ram []byte
	if err = file.Truncate(size); err == nil {
		ram, err = unix.Mmap(fd, 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, ram, nil
}
