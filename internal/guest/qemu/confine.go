package qemu

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/landlock-lsm/go-landlock/landlock"
	rights "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// confineVariable has a program and its arguments, a line each. This program then confines itself to its working folder, and becomes that one.
const confineVariable = "DRIFTDESK_CONFINE"

// confined returns a command that runs a program with no access to the node's keys or data, nor to any other process or socket.
func confined(program string, arguments ...string) *exec.Cmd {
	path, err := exec.LookPath(program)
	return &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{"confine", Command}, Err: err,
		Env: append(os.Environ(), confineVariable+"="+strings.Join(append([]string{path}, arguments...), "\n")),
	}
}

// confine returns only if it fails.
func confine(variable string) error {
	command := strings.Split(variable, "\n")
	program, err := filepath.EvalSymlinks(command[0])
	if err != nil {
		return err
	}
	if _, err := rights.LandlockGetABIVersion(); err != nil {
		return fmt.Errorf("a guest needs Landlock to confine it, so add landlock to the kernel's lsm= list: %w", err)
	}
	bin, sockets := filepath.Dir(program), []string{"."}
	if isScript(program) { // which may add a monitor. Its folder can be read, so that has nothing of the node's
		sockets = append(sockets, bin)
	}
	readable := []string{".", bin, "/proc", "/sys", "/etc/qemu"}
	for _, prefix := range []string{"/", "/usr", "/usr/local", filepath.Dir(bin)} {
		for _, dir := range []string{"bin", "lib", "lib64", "libexec", "share"} {
			readable = append(readable, filepath.Join(prefix, dir))
		}
	}
	runtime.LockOSThread()             // the signal at the supervisor's death is the thread's
	limits := landlock.V3              // a later one would need the right to ioctl for KVM
	limits.Scoped = landlock.V6.Scoped // or QEMU could stop its fence, or kill the daemon
	err = limits.BestEffort().Restrict(
		landlock.RODirs(reachable(readable, true)...),
		landlock.ROFiles(reachable([]string{"/etc/ld.so.cache", "/etc/localtime"}, false)...),
		landlock.RWFiles(reachable([]string{"/dev/null", "/dev/zero", "/dev/urandom", "/dev/kvm", tpmFile}, false)...),
		landlock.PathAccess(rights.AccessFSMakeSock, sockets...), // and no link, which would lead the supervisor elsewhere
	)
	if err == nil {
		keepSizes := filepath.Base(command[0]) == tpmProgram // which would give back the room that its file has, and die if it could not get that again
		err = cmp.Or(os.Unsetenv(confineVariable), unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), dropCapabilities(), filterCalls(keepSizes))
	}
	if err == nil {
		err = unix.Exec(command[0], command, os.Environ())
	}
	return fmt.Errorf("start %s: %w", command[0], err)
}

// reachable returns those of the paths that lead this user to a folder, or else to a file. The program could not use the others unconfined either.
func reachable(paths []string, folders bool) []string {
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.IsDir() != folders
	})
}

func isScript(program string) bool {
	file, err := os.Open(program)
	if err != nil {
		return false
	}
	defer file.Close()
	var start [2]byte
	_, err = file.ReadAt(start[:], 0)
	return err == nil && string(start[:]) == "#!"
}

// dropCapabilities is for a daemon that runs as root. Landlock has already ruled out that a program gains any.
func dropCapabilities() error {
	var none [2]unix.CapUserData
	return os.NewSyscallError("capset", unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
}
