package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASweepTakesOnlyWhatIsOldAndMatches(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", filepath.Join(t.TempDir(), "[a]"))
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	in := func(name string) string { return filepath.Join(cache, "driftdesk", name) }
	for _, dir := range []string{"plans-a", "plans-b", "plans-c"} {
		require.NoError(t, os.MkdirAll(in(dir), 0o700))
	}
	for _, file := range []string{"plans-a/old", "plans-b/new", "removed-a"} {
		require.NoError(t, os.WriteFile(in(file), nil, 0o600))
	}
	for _, old := range []string{"plans-a/old", "plans-b", "plans-c", "removed-a"} {
		require.NoError(t, os.Chtimes(in(old), time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	SweepCache(time.Hour, "plans-*/*", "plans-*")
	require.NoFileExists(t, in("plans-a/old"))
	require.NoDirExists(t, in("plans-c"))
	require.FileExists(t, in("plans-b/new"))
	require.FileExists(t, in("removed-a"))
}
