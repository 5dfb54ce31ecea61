package vfs

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A hangingFS has every sync of a folder wait, and the listing of any but "well".
type hangingFS struct {
	FS
	mended chan struct{}
	hung   atomic.Int64
}

func (fs *hangingFS) SyncDir(string) error {
	fs.hung.Add(1)
	<-fs.mended
	return nil
}

func (fs *hangingFS) List(dir string) ([]string, error) {
	if dir == "well" {
		return nil, nil
	}
	return nil, fs.SyncDir(dir)
}

// hang makes many calls that hang, and returns how many have reached the disk. All must end once it is mended.
func hang(t *testing.T, call func(fs FS, i int) error) (bounded FS, reached int) {
	const calls = 1000
	disk := &hangingFS{FS: OS, mended: make(chan struct{})}
	bounded = Bounded(disk)
	var crowd sync.WaitGroup
	for i := range calls {
		crowd.Go(func() { _ = call(bounded, i) })
	}
	t.Cleanup(func() {
		close(disk.mended)
		crowd.Wait()
		require.EqualValues(t, calls, disk.hung.Load())
	})
	synctest.Wait()
	return bounded, int(disk.hung.Load())
}

func TestSyncsThatHangTakeFewThreadsAndHoldUpNoReadOrWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, reached := hang(t, func(fs FS, i int) error { return fs.SyncDir(fmt.Sprint(i)) })
		require.Equal(t, maxSyncs, reached)

		path := filepath.Join(t.TempDir(), "file")
		f, err := fs.Create(path)
		require.NoError(t, err)
		_, err = f.WriteAt([]byte("content"), 0)
		require.NoError(t, err)
		require.NoError(t, f.Close())
		content, err := ReadFile(fs, path)
		require.NoError(t, err)
		require.Equal(t, "content", string(content))

		require.NoError(t, WriteFile(Bounded(Unsynced), path, nil), "another has its own bounds")
	})
}

func TestAFolderThatHangsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, reached := hang(t, func(fs FS, _ int) error { _, err := fs.List("hung"); return err })
		require.Equal(t, maxReads/folderPart, reached)
		_, err := fs.List("well")
		require.NoError(t, err)
	})
}

func TestABoundForgetsKeysThatHaveNoCalls(t *testing.T) {
	b := NewBound(2, 1)
	b.Enter("a")()
	leave := b.Enter("a")
	b.Enter("b")()
	leave()
	require.Empty(t, b.shares)
}

func TestAFolderThatIsAwaitedWaitsBehindNoOthersSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, _ := hang(t, func(fs FS, i int) error { return fs.SyncDir(fmt.Sprint(i)) })
		dir := t.TempDir()
		f, err := fs.Create(filepath.Join(dir, "log"))
		require.NoError(t, err)
		defer f.Close()
		defer Await(fs, dir)()
		require.NoError(t, f.Sync())
	})
}

// A slowFS takes as long for each sync as the promises allow.
type slowFS struct{ FS }

const slowSync = 50 * time.Millisecond

func (slowFS) SyncDir(string) error {
	time.Sleep(slowSync)
	return nil
}

func TestRebootsGetTheirSyncsThoughRunningDesktopsKeepEveryPlaceBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reboots = 32
		fs, began := Bounded(slowFS{OS}), time.Now()
		var running, rebooting sync.WaitGroup
		defer running.Wait()
		for i := range 2 * maxSyncs {
			running.Go(func() {
				dir := fmt.Sprint("running", i)
				defer Await(fs, dir)()
				for time.Since(began) < 20*slowSync {
					assert.NoError(t, fs.SyncDir(dir))
				}
			})
		}
		synctest.Wait()
		for i := range reboots {
			rebooting.Go(func() { assert.NoError(t, fs.SyncDir(fmt.Sprint(i))) })
		}
		rebooting.Wait()
		require.Equal(t, 2*slowSync, time.Since(began))
	})
}
