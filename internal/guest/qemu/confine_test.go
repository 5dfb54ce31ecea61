//go:build external

package qemu

import (
	"os"
	"path/filepath"
	"testing"

	landlock "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"github.com/stretchr/testify/require"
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
