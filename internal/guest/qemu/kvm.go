package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest"
)

const (
	// tryKVMWithin is forty times what emulation needs, and less than a move's sender waits for an answer.
	tryKVMWithin = 5 * time.Second

	// retryKVMAfter keeps a crowded moment, or a fault that has been mended, from costing a node KVM until its daemon restarts.
	retryKVMAfter = time.Minute
)

// vendorProgram is a boot sector's code. It prints the processor's vendor, and ends QEMU with vendorPrinted.
var vendorProgram = []byte{
	0x66, 0x31, 0xc0, 0x0f, 0xa2, // xor eax, eax; cpuid
	0x66, 0x51, 0x66, 0x52, 0x66, 0x53, // push ecx; push edx; push ebx
	0x89, 0xe6, 0xb9, 12, 0, 0xba, 0xe9, 0, // mov si, sp; mov cx, 12; mov dx, 0xe9
	0xf3, 0x36, 0x6e, // rep outsb from the stack
	0xb0, vendorPrinted >> 1, 0xe6, 0xf4, // out 0xf4, which ends QEMU with twice the byte and one
	0xfa, 0xf4, // cli; hlt
}

const vendorPrinted = 43

// TryKVM boots a tiny guest under KVM, with the most that any desktop asks of it: x86-64-v3, and SMM for Secure Boot.
// A machine may have /dev/kvm and yet run nothing with it, above all if it is a virtual one itself.
func TryKVM(ctx context.Context, program string) (guest.Accelerator, error) {
	ctx, cancel := context.WithTimeout(ctx, tryKVMWithin)
	defer cancel()
	return bootUnderKVM(ctx, program)
}

func bootUnderKVM(ctx context.Context, program string) (guest.Accelerator, error) {
	disk, err := bootSector(vendorProgram)
	if err != nil {
		return "", fmt.Errorf("KVM could not be tried: %w", err)
	}
	defer disk.Close()
	runtime.LockOSThread() // QEMU dies with it
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, program,
		"-nodefaults", "-no-user-config", "-display", "none", "-no-reboot", "-m", "32M",
		"-accel", "kvm", "-cpu", processors[V3], "-machine", "pc-q35-7.2,smm=on,sata=off",
		"-blockdev", "driver=file,node-name=disk,read-only=on,filename=/proc/self/fd/3", "-device", "virtio-blk-pci,drive=disk,cyls=1,heads=1,secs=1",
		"-debugcon", "stdio", "-device", "isa-debug-exit,iobase=0xf4")
	cmd.ExtraFiles, cmd.WaitDelay, cmd.SysProcAttr = []*os.File{disk}, endTimeout/2, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	vendor, err := cmd.Output()
	switch exit, ended := errors.AsType[*exec.ExitError](err); {
	case ended && exit.ExitCode() == vendorPrinted && len(vendor) == 12:
		return guest.KVM(string(vendor)), nil
	case ctx.Err() != nil:
		return "", errors.New("a trial guest hangs under KVM")
	case ended:
		return "", kvmComplaint(exit)
	case err == nil:
		return "", errors.New("a trial guest crashes under KVM")
	}
	return "", fmt.Errorf("KVM could not be tried: %w", err)
}

func bootSector(code []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("boot sector", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	disk, sector := os.NewFile(uintptr(fd), "boot sector"), []byte{510: 0x55, 0xaa}
	copy(sector, code)
	if _, err := disk.Write(sector); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

var lackingFeature = regexp.MustCompile(`support requested feature: \S*?E[A-D]X\.(\S+) \[bit`)

// kvmComplaint puts what QEMU said on one line.
func kvmComplaint(exit *exec.ExitError) error {
	var lacking []string
	for _, m := range lackingFeature.FindAllSubmatch(exit.Stderr, -1) {
		lacking = append(lacking, string(m[1]))
	}
	if lacking != nil {
		return fmt.Errorf("KVM here lacks these parts of %s: %s", V3, strings.Join(lacking, " "))
	}
	said, _, _ := bytes.Cut(exit.Stderr, []byte("\n"))
	return fmt.Errorf("QEMU ends under KVM with %w: %.200s", exit, said)
}

// A kvmCheck remembers whether KVM works. Only the first verdict is waited for.
type kvmCheck struct {
	try func() (guest.Accelerator, error)
	log *slog.Logger

	first    sync.Once
	renewing sync.Mutex
	latest   atomic.Pointer[kvmVerdict]
}

type kvmVerdict struct {
	kvm guest.Accelerator
	err error
	at  time.Time
}

func (k *kvmCheck) verdict() (guest.Accelerator, error) {
	k.first.Do(k.renew)
	v := k.latest.Load()
	if v.err != nil && time.Since(v.at) >= retryKVMAfter && k.renewing.TryLock() {
		go func() { // which tryKVMWithin bounds
			defer k.renewing.Unlock()
			k.renew()
		}()
	}
	return v.kvm, v.err
}

func (k *kvmCheck) renew() {
	kvm, err := k.try()
	if before := k.latest.Swap(&kvmVerdict{kvm, err, time.Now()}); err == nil {
		k.log.Info("KVM works", "accelerator", kvm)
	} else if before == nil {
		k.log.Warn("KVM does not work", "error", err)
	}
}
