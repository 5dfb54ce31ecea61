package qemu

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Landlock guards files' contents. This filter guards the rest of what a process can do to others of its user, on any kernel and with no privilege.

// forbidden are the system calls that reach a socket, a process or a file's attributes.
var forbidden = []uint32{
	unix.SYS_CONNECT, unix.SYS_IO_URING_SETUP,
	unix.SYS_PTRACE, unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_TKILL, unix.SYS_PIDFD_OPEN, unix.SYS_PIDFD_SEND_SIGNAL, unix.SYS_IOPRIO_SET,
	unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY,
	unix.SYS_TRUNCATE, unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT,
	unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT,
	unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR, unix.SYS_REMOVEXATTRAT,
}

var architectures = map[string]struct {
	id    uint32
	older []uint32 // forms of forbidden calls
}{
	"amd64": {unix.AUDIT_ARCH_X86_64, []uint32{90, 92, 94, 132, 235, 261}}, // chmod, chown, lchown, utime, utimes, futimesat
	"arm64": {id: unix.AUDIT_ARCH_AARCH64},
}

type filter = []unix.SockFilter

// Offsets in struct seccomp_data. An argument's is that of its low half.
const numberAt, architectureAt, firstArgument, secondArgument = 0, 4, 16, 24

var (
	allow  = filter{{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}}
	refuse = filter{{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}}
	ignore = filter{{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO}}
)

func loadWord(offset uint32) filter {
	return filter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}}
}

// when runs the steps if the word that was last loaded has the value, and unless does if it has another.
func when(value uint32, steps ...filter) filter {
	body := slices.Concat(steps...)
	return append(filter{{Code: unix.BPF_JMP | unix.BPF_JEQ, K: value, Jf: uint8(len(body))}}, body...)
}

func unless(value uint32, steps ...filter) filter {
	f := when(value, steps...)
	f[0].Jt, f[0].Jf = f[0].Jf, 0
	return f
}

// filterCalls binds this thread, and the program that it becomes. With keepSizes, ftruncate succeeds and does nothing.
func filterCalls(keepSizes bool) error {
	arch, known := architectures[runtime.GOARCH]
	if !known {
		return fmt.Errorf("there is no filter of system calls for %s", runtime.GOARCH)
	}
	const x32, typeMask, fioSetOwn = 0x40000000, 0xf, 0x8901
	onlySelf := slices.Concat(loadWord(firstArgument), when(uint32(os.Getpid()), allow), refuse)
	onlyUnixStreams := slices.Concat( // since a datagram needs no connection
		loadWord(firstArgument), unless(unix.AF_UNIX, refuse),
		loadWord(secondArgument), filter{{Code: unix.BPF_ALU | unix.BPF_AND, K: typeMask}}, when(unix.SOCK_STREAM, allow), refuse)
	f := slices.Concat(
		loadWord(architectureAt), unless(arch.id, refuse),
		loadWord(numberAt), filter{{Code: unix.BPF_JMP | unix.BPF_JGE, K: x32, Jf: 1}}, refuse,
		when(unix.SYS_SOCKET, onlyUnixStreams), when(unix.SYS_SOCKETPAIR, onlyUnixStreams),
		when(unix.SYS_KILL, onlySelf), when(unix.SYS_TGKILL, onlySelf), when(unix.SYS_RT_SIGQUEUEINFO, onlySelf), when(unix.SYS_RT_TGSIGQUEUEINFO, onlySelf),
		when(unix.SYS_PRLIMIT64, loadWord(firstArgument), when(0, allow), refuse),
		// A descriptor's owner is sent signals.
		when(unix.SYS_FCNTL, loadWord(secondArgument), when(unix.F_SETOWN, refuse), when(unix.F_SETOWN_EX, refuse), allow),
		when(unix.SYS_IOCTL, loadWord(secondArgument), when(fioSetOwn, refuse), when(unix.SIOCSPGRP, refuse), allow),
	)
	for _, call := range slices.Concat(forbidden, arch.older) {
		f = append(f, when(call, refuse)...)
	}
	if keepSizes {
		f = append(f, when(unix.SYS_FTRUNCATE, ignore)...)
	}
	f = append(f, allow...)
	program := unix.SockFprog{Len: uint16(len(f)), Filter: &f[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return nil
}
