package memory

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	syscallLength = 2 // of the instruction
	syscallStop   = unix.SIGTRAP | 0x80
)

// callIn has a child's main thread make a system call in place of its next one, which it then makes after all.
func callIn(pid int, call, argument uint64) (int, error) {
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(pid), 0, unix.PTRACE_O_TRACESYSGOOD, 0, 0); errno != 0 {
		return 0, fmt.Errorf("trace it: %w", errno)
	}
	defer unix.PtraceDetach(pid) //nolint:errcheck // fails only once the child has ended
	if err := unix.PtraceInterrupt(pid); err != nil {
		return 0, err
	}
	own, err := nextSyscallStop(pid)
	if err != nil {
		return 0, err
	}
	ours := own
	ours.Orig_rax, ours.Rdi = call, argument
	if err := errors.Join(unix.PtraceSetRegs(pid, &ours), unix.PtraceSyscall(pid, 0)); err != nil {
		return 0, err
	}
	if ours, err = nextSyscallStop(pid); err != nil {
		return 0, err
	}
	own.Rax, own.Rip = own.Orig_rax, own.Rip-syscallLength
	if err := unix.PtraceSetRegs(pid, &own); err != nil {
		return 0, err
	}
	if result := int(ours.Rax); result >= 0 {
		return result, nil
	}
	return 0, unix.Errno(-ours.Rax)
}

// nextSyscallStop returns the registers of a traced thread once it enters or leaves a system call.
func nextSyscallStop(pid int) (registers unix.PtraceRegs, err error) {
	for err == nil || errors.Is(err, unix.EINTR) {
		var status unix.WaitStatus
		switch _, err = unix.Wait4(pid, &status, unix.WALL, nil); {
		case err != nil:
		case !status.Stopped():
			err = ErrEnded
		case status.StopSignal() == syscallStop:
			err = unix.PtraceGetRegs(pid, &registers)
			return registers, err
		case status>>16 == unix.PTRACE_EVENT_STOP:
			err = unix.PtraceSyscall(pid, 0)
		default: // a signal, which it should still get
			err = unix.PtraceSyscall(pid, int(status.StopSignal()))
		}
	}
	return registers, err
}
