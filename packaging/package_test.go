//go:build external

package packaging

import (
	"debug/elf"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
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

	followLinks(t, os.DirFS(filepath.Join(dir, "root/usr/share/doc/driftdesk")))

	unit, err := os.ReadFile(filepath.Join(dir, "root/usr/lib/systemd/system/driftdesk.service"))
	require.NoError(t, err)
	require.Regexp(t, `(?ms)^KillMode=process$.*^RuntimeDirectoryPreserve=yes$`, string(unit), "or a restart would reboot every desktop")
	require.Regexp(t, `(?m)^AmbientCapabilities=CAP_NET_BIND_SERVICE$`, string(unit), "the manual advises port 443")

	keys := filepath.Join(dir, "etc/identity/node.key")
	before, err := vfs.Identify(vfs.OS, keys)
	require.NoError(t, err)
	_, prepare, _ := strings.Cut(regexp.MustCompile(`(?m)^ExecStartPre=.*`).FindString(string(unit)), "+")
	here := strings.NewReplacer("/etc/driftdesk", "etc", "driftdesk:", fmt.Sprint(os.Getuid()), "driftdesk", fmt.Sprint(os.Getuid()))
	run(t, dir, append([]string{"env", "PATH=/usr/bin:/bin"}, strings.Fields(here.Replace(prepare))...)...)
	after, err := vfs.Identify(vfs.OS, keys)
	require.NoError(t, err)
	require.Equal(t, before, after, "or after a power cut the keys would pass for restored ones")
}

// followLinks reads every page that the packaged README leads to, and fails at a link to a file that was left out.
func followLinks(t *testing.T, manual fs.FS) {
	links := regexp.MustCompile(`\]\(([^):#]+)[#)]`)
	pages := []string{"README.md"}
	for i := 0; i < len(pages); i++ {
		text, err := fs.ReadFile(manual, pages[i])
		require.NoError(t, err)
		for _, link := range links.FindAllSubmatch(text, -1) {
			target := path.Join(path.Dir(pages[i]), string(link[1]))
			if _, err := os.Stat(filepath.Join("..", target)); err != nil {
				continue // dead in the source too, which TestTheManualHasNoDeadLink judges
			}
			_, err := fs.Stat(manual, target)
			require.NoError(t, err, "%s links to it", pages[i])
			if path.Ext(target) == ".md" && !slices.Contains(pages, target) {
				pages = append(pages, target)
			}
		}
	}
	require.Contains(t, pages, "docs/lost-site.md")
}
