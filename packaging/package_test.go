//go:build external

package packaging

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

func run(t *testing.T, dir string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%q: %s", command, output)
	return string(output)
}

func TestThePackageWorksOutsideTheCheckout(t *testing.T) {
	dir := t.TempDir()
	run(t, ".", "./build.sh", dir)
	debs, err := filepath.Glob(filepath.Join(dir, "driftdesk_*.deb"))
	require.NoError(t, err)
	require.Len(t, debs, 1)
	require.NotRegexp(t, `(?m)^.{5}w|^.{8}w`, run(t, dir, "dpkg-deb", "--contents", debs[0]), "only root may write to its files")
	run(t, dir, "dpkg-deb", "--extract", debs[0], "root")

	binary := filepath.Join(dir, "root/usr/bin/driftdesk")
	file, err := elf.Open(binary)
	require.NoError(t, err)
	defer file.Close()
	libraries, err := file.ImportedLibraries()
	require.NoError(t, err)
	require.Empty(t, libraries)

	run(t, dir, binary, "init", "north/1", "--address", "127.0.0.1", "--config", "etc/node.toml", "--data-dir", "data", "--run-dir", "run", "--client", "admin.toml")
	report, _ := exec.CommandContext(t.Context(), binary, "doctor", "--config", filepath.Join(dir, "etc/node.toml")).Output() // this machine may have its faults
	require.Regexp(t, `ok +layers`, string(report))

	for _, name := range []string{"index.html", "client.wasm.gz", "wasm_exec.js", "novnc/core/rfb.js", "novnc/LICENSE.txt"} {
		require.FileExists(t, filepath.Join(dir, "root", config.DefaultPageFiles, name))
	}

	unit, err := os.ReadFile(filepath.Join(dir, "root/usr/lib/systemd/system/driftdesk.service"))
	require.NoError(t, err)
	require.Regexp(t, `(?ms)^KillMode=process$.*^RuntimeDirectoryPreserve=yes$`, string(unit), "or a restart would reboot every desktop")
}
