//go:build external

package qemu

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	landlock "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAConfinedProgramReadsOnlyItsOwnFolder(t *testing.T) {
	if _, err := landlock.LandlockGetABIVersion(); err != nil {
		t.Skip("the kernel has no Landlock: ", err)
	}
	own, keys := t.TempDir(), t.TempDir()
	read := func(dir string) (string, error) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "file"), []byte("content"), 0o600))
		cat := confined("cat", filepath.Join(dir, "file"))
		cat.Dir = own
		output, err := cat.CombinedOutput()
		return string(output), err
	}
	output, err := read(own)
	require.NoError(t, err, output)
	require.Equal(t, "content", output)
	output, err = read(keys)
	require.Error(t, err)
	require.NotContains(t, output, "content")
}

func TestAConfinedProgramMayBeALinkToAnotherPrefix(t *testing.T) {
	program, link := filepath.Join(t.TempDir(), "program"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\n"), 0o700))
	require.NoError(t, os.Symlink(program, link))
	cmd := confined(link)
	cmd.Dir = t.TempDir()
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAFolderThatAConfinedProgramCannotReachDoesNotStopIt(t *testing.T) {
	for name, spoil := range map[string]func(share string) error{
		"a file in its place": func(share string) error { return os.WriteFile(share, nil, 0o600) },
		"a link to itself":    func(share string) error { return os.Symlink(share, share) },
		"behind a closed one": func(share string) error {
			closed := filepath.Join(filepath.Dir(share), "closed")
			return errors.Join(os.Mkdir(closed, 0), os.Symlink(filepath.Join(closed, "share"), share))
		},
	} {
		t.Run(name, func(t *testing.T) {
			prefix := t.TempDir()
			program := filepath.Join(prefix, "bin", "program")
			require.NoError(t, os.Mkdir(filepath.Dir(program), 0o700))
			require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\n"), 0o700))
			require.NoError(t, spoil(filepath.Join(prefix, "share")))
			cmd := confined(program)
			cmd.Dir = t.TempDir()
			cmd.SysProcAttr = &unix.SysProcAttr{ // where it owns these files, and is not root
				Cloneflags:  unix.CLONE_NEWUSER,
				UidMappings: []syscall.SysProcIDMap{{ContainerID: 1, HostID: os.Getuid(), Size: 1}},
			}
			output, err := cmd.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

// neighbourVariable has the folder of a mock desktop, for the confined half of the test below.
const neighbourVariable = "DRIFTDESK_TEST_NEIGHBOUR"

func TestAConfinedProgramReachesNoOtherDesktop(t *testing.T) {
	if other := os.Getenv(neighbourVariable); other != "" {
		_, dialing := net.Dial("unix", filepath.Join(other, "s"))
		_, listening := net.Listen("unix", filepath.Join(other, "new"))
		_, network := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		_, datagrams := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
		for what, err := range map[string]error{
			"dial": dialing, "listen": listening, "network": network, "datagrams": datagrams,
			"signal": unix.Kill(os.Getppid(), 0), "chmod": os.Chmod(other, 0o700), "link": os.Symlink(filepath.Join(other, "s"), screenSocket),
		} {
			assert.ErrorIs(t, err, os.ErrPermission, what)
		}
		_, err := net.Listen("unix", incomingSocket)
		require.NoError(t, err)
		require.NoError(t, unix.Kill(os.Getpid(), 0))
		return
	}
	other, err := os.MkdirTemp("", "") //nolint:usetesting // a socket's path must be short
	require.NoError(t, err)
	defer os.RemoveAll(other)
	listener, err := net.Listen("unix", filepath.Join(other, "s"))
	require.NoError(t, err)
	defer listener.Close()
	self, err := os.Executable()
	require.NoError(t, err)
	cmd := confined(self, "-test.run=^"+t.Name()+"$")
	cmd.Dir, cmd.Env = t.TempDir(), append(cmd.Env, neighbourVariable+"="+other)
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAProgramThatAScriptWrapsMakesNoSocketOutsideItsFolder(t *testing.T) {
	if other := os.Getenv(neighbourVariable); other != "" {
		err := unix.Mknod(filepath.Join(other, "new"), unix.S_IFSOCK|0o600, 0)
		require.ErrorIs(t, err, os.ErrPermission)
		require.NoError(t, unix.Mknod(os.Args[0]+".monitor", unix.S_IFSOCK|0o600, 0), "beside the script")
		return
	}
	script := filepath.Join(t.TempDir(), "script")
	self, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(script+".real", self, 0o700))
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\nexec \"$0.real\" \"$@\"\n"), 0o700))
	cmd := confined(script, "-test.run=^"+t.Name()+"$")
	cmd.Dir, cmd.Env = t.TempDir(), append(cmd.Env, neighbourVariable+"="+t.TempDir())
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
