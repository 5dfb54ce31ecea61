//go:build external

package e2e

import (
	"flag"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/prebuilt"
)

// lastRelease holds the source of the release from which an upgrade must work. See docs/dev/testing.md for how it is made.
const lastRelease = "testdata/release/9656ac03.tar.gz"

var upgradeFrom = flag.String("upgrade-from", "", "the `binary` of the last release, which is otherwise built from "+lastRelease)

// lastReleaseBinary returns the path of that release's binary.
func lastReleaseBinary(t *testing.T) string {
	if *upgradeFrom != "" {
		return *upgradeFrom
	}
	return releaseBinary(t, lastRelease)
}

// releaseBinary builds an archived release.
func releaseBinary(t *testing.T, archive string) string {
	return built(t, filepath.Base(archive), func() string {
		source := t.TempDir()
		runIn(t, ".", "tar", "-xzf", archive, "-C", source)
		return source
	})
}

const repository = "../../.."

// buildDriftdesk returns the path of a binary of the source in that folder.
func buildDriftdesk(t *testing.T, source string) string {
	return built(t, url.PathEscape(source), func() string { return source })
}

func built(t *testing.T, name string, source func() (folder string)) string {
	binary := filepath.Join(t.TempDir(), "driftdesk")
	require.NoError(t, prebuilt.Write(binary, "driftdesk-"+name, func(path string) error {
		runIn(t, source(), "go", "build", "-buildvcs=false", "-o", path, "./cmd/driftdesk")
		return nil
	}))
	return binary
}

func runIn(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOWORK=off")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
