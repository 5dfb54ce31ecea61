//go:build external

package internal

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheUsersSideBuildsForLaptops(t *testing.T) {
	for system, processor := range map[string]string{"windows": "amd64", "darwin": "arm64"} {
		build := exec.CommandContext(t.Context(), "go", "build", "./user/...")
		build.Env = append(os.Environ(), "GOOS="+system, "GOARCH="+processor, "CGO_ENABLED=0")
		out, err := build.CombinedOutput()
		assert.NoError(t, err, "%s: %s", system, out)
	}
}
