//go:build external

package e2e

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheManualsExamplesWithCurlWork(t *testing.T) {
	w, dir := onLoopback(t), t.TempDir()
	w.must("operator", "issue", "robot", "--role", "admin", "--out", filepath.Join(dir, "robot.toml"))
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(w.read("../../../docs/api.md"), -1) {
		script.Write(block[1])
	}
	examples := exec.CommandContext(w.soon(), "sh", "-ec", script.String())
	examples.Dir, examples.Env = dir, []string{"PATH=/usr/bin:/bin", "NODE=" + w.nodes["west/2"].APIListen}
	said, err := examples.CombinedOutput()
	require.NoError(t, err, "%s", said)
	require.Contains(t, string(said), `"alice"`)
	require.Regexp(t, `(?s)state +stopped.*site +south`, w.must("desktop", "show", "alice"))
}
