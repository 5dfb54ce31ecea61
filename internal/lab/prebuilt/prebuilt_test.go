package prebuilt

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachNameIsBuiltOnceAndEachCallerGetsItsOwnCopy(t *testing.T) {
	for folder, want := range map[string]int32{t.TempDir(): 2, "": 6} {
		t.Setenv(FolderVariable, folder)
		var builds atomic.Int32
		var callers sync.WaitGroup
		for _, name := range []string{"a", "b", "a", "b", "a", "b"} {
			path := filepath.Join(t.TempDir(), "file")
			callers.Go(func() {
				assert.NoError(t, Write(path, name, func(path string) error {
					builds.Add(1)
					return os.WriteFile(path, []byte(name), 0o600)
				}))
				content, _ := os.ReadFile(path)
				assert.Equal(t, name, string(content))
				assert.NoError(t, os.WriteFile(path, []byte("changed"), 0o600))
			})
		}
		callers.Wait()
		require.Equal(t, want, builds.Load())
	}
}

func TestHalfOfABuildIsNotKept(t *testing.T) {
	t.Setenv(FolderVariable, t.TempDir())
	path, broken := filepath.Join(t.TempDir(), "file"), errors.New("broken")
	for range 2 {
		require.ErrorIs(t, Write(path, "a", func(path string) error { return errors.Join(os.WriteFile(path, nil, 0o600), broken) }), broken)
	}
	require.NoFileExists(t, path)
}
