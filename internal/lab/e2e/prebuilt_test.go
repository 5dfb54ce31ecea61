//go:build external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

// serverPrograms are those of a small guest that has services of its own.
var serverPrograms = []string{"/usr/bin/redis-server", "/usr/sbin/dropbear"}

// CI runs this first, and the other tests then copy what it has built: see package prebuilt.
func TestAllThatOtherTestsRunBuilds(t *testing.T) {
	archives, err := filepath.Glob(filepath.Join(filepath.Dir(lastRelease), "*.tar.gz"))
	require.NoError(t, err)
	require.Contains(t, archives, lastRelease)
	for _, archive := range append(archives, repository) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			build := releaseBinary
			if archive == repository {
				build = buildDriftdesk
			}
			runIn(t, ".", build(t, archive), "--help")
		})
	}
	t.Run("page", func(t *testing.T) {
		t.Parallel()
		require.FileExists(t, filepath.Join(pageFiles(t), "client.wasm.gz"))
	})
	t.Run("guests", func(t *testing.T) {
		t.Parallel()
		walled, _ := firewall(t)
		for _, programs := range [][]string{nil, serverPrograms, walled} {
			require.NoError(t, smallguest.Build(t.Context(), filepath.Join(t.TempDir(), "small.raw"), programs...))
		}
		require.NoError(t, smallguest.BuildUEFI(t.Context(), filepath.Join(t.TempDir(), "uefi.raw")))
	})
}
