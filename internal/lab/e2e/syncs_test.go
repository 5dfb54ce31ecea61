package e2e

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const (
	// moodFile, under a daemon's run_dir, holds how long each of its syncs takes. If it holds anything else, they fail.
	moodFile = "syncs"

	// usualSync keeps open the window between a write and its sync, which a tmpfs would close.
	usualSync = time.Millisecond
)

// keepInMemory puts the world's folder on a tmpfs. One disk beneath hundreds of nodes is slow for all
// of them at once, which the limit of 500 ms does not allow for. Tests choose their nodes' sync times instead.
func (w *world) keepInMemory() {
	require.NoError(w.t, unix.Mount("e2e", w.dir, "tmpfs", 0, "mode=0700"))
	w.t.Cleanup(func() { assert.NoError(w.t, unix.Unmount(w.dir, unix.MNT_DETACH)) })
}

// syncs returns a fault that makes each of a node's syncs take a time, such as "50ms", or fail.
func (w *world) syncs(mood string) nodeFault {
	return func(node cluster.Node) (testbed.Undo, error) {
		path := filepath.Join(w.nodes[node].RunDir, moodFile)
		return func() error { return os.RemoveAll(path) }, vfs.WriteFile(vfs.OS, path, []byte(mood))
	}
}

// A moodyFS is the file system of a daemon under test.
type moodyFS struct {
	vfs.FS
	mood string // the path of its moodFile
}

type moodyFile struct {
	vfs.File
	fs moodyFS
}

func (fs moodyFS) Create(path string) (vfs.File, error) { return fs.wrap(fs.FS.Create(path)) }
func (fs moodyFS) Open(path string) (vfs.File, error)   { return fs.wrap(fs.FS.Open(path)) }

func (fs moodyFS) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return moodyFile{f, fs}, nil
}

func (f moodyFile) Sync() error {
	takes := usualSync
	if mood, err := os.ReadFile(f.fs.mood); err == nil {
		if takes, err = time.ParseDuration(string(mood)); err != nil {
			return os.NewSyscallError("fdatasync", unix.EIO)
		}
	}
	defer time.Sleep(takes)
	return f.File.Sync()
}
