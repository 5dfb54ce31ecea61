package qemu

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/landlock-lsm/go-landlock/landlock"
	rights "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// confineVariable has a program and its arguments, a line each. This program then confines itself to its working folder, and becomes that one.
const confineVariable = "DRIFTDESK_CONFINE"

// confined returns a command that runs a program with no access to the node's keys or data, nor to any other process.
func confined(program string, arguments ...string) *exec.Cmd {
	path, err := exec.LookPath(program)
	return &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{"confine", Command}, Err: err,
		Env: append(os.Environ(), confineVariable+"="+strings.Join(append([]string{path}, arguments...), "\n")),
	}
}

// confine returns only if it fails. On a kernel without Landlock it confines nothing.
func confine(variable string) error {
	command := strings.Split(variable, "\n")
	program, err := filepath.EvalSymlinks(command[0])
	if err != nil {
		return err
	}
	bin := filepath.Dir(program)
	readable := []string{bin, "/proc", "/sys", "/etc/qemu"}
	for _, prefix := range []string{"/", "/usr", "/usr/local", filepath.Dir(bin)} {
		for _, dir := range []string{"bin", "lib", "lib64", "libexec", "share"} {
			readable = append(readable, filepath.Join(prefix, dir))
		}
	}
	runtime.LockOSThread() // the signal at the supervisor's death is the thread's
	err = landlock.V3.BestEffort().RestrictPaths(
		landlock.RODirs(readable...).IgnoreIfMissing(),
		landlock.ROFiles("/etc/ld.so.cache", "/etc/localtime").IgnoreIfMissing(),
		landlock.RWFiles("/dev/null", "/dev/zero", "/dev/urandom", "/dev/kvm").IgnoreIfMissing(),
		landlock.RWDirs("."),
		landlock.PathAccess(rights.AccessFSMakeSock, "/"), // for a wrapper that adds a monitor; it opens nothing that exists
	)
	if err == nil {
		err = cmp.Or(os.Unsetenv(confineVariable), unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0))
	}
	if err == nil {
		err = unix.Exec(command[0], command, os.Environ())
	}
	return fmt.Errorf("start %s: %w", command[0], err)
}
