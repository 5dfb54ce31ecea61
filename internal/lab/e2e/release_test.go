//go:build external

package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// lastRelease is the commit from which an upgrade must work.
const lastRelease = "5ede9da46014958b78bb1060e11be534de245d28"

var upgradeFrom = flag.String("upgrade-from", "", "the `binary` of the last release, which is otherwise built from the repository's history")

// lastReleaseBinary returns the path of that release's binary. It skips the test if there is no way to get one.
func lastReleaseBinary(t *testing.T) string {
	if *upgradeFrom != "" {
		return *upgradeFrom
	}
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", lastRelease+"^{commit}").Run() != nil {
		t.Skipf("this needs the last release, and the checkout lacks its commit %.7s: run `git fetch --unshallow`, or pass -upgrade-from BINARY", lastRelease)
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	runIn(t, repository, "git", "archive", "--output", archive, lastRelease)
	runIn(t, source, "tar", "-xf", archive)
	return buildDriftdesk(t, source)
}

const repository = "../../.."

// buildDriftdesk returns the path of a new binary.
func buildDriftdesk(t *testing.T, source string) string {
	binary := filepath.Join(t.TempDir(), "driftdesk")
	runIn(t, source, "go", "build", "-buildvcs=false", "-o", binary, "./cmd/driftdesk")
	return binary
}

func runIn(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOWORK=off")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
