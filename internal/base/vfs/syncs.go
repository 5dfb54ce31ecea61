package vfs

import (
	"os"
	"time"
)

// AroundSyncs returns fs with every sync, of a file or a folder, passed to around, which calls it or not.
func AroundSyncs(fs FS, around func(sync func() error) error) FS { return aroundFS{fs, around} }

// Unsynced is OS without any syncs, for files that need not outlive the machine.
var Unsynced FS = unsyncedFS{AroundSyncs(OS, func(func() error) error { return nil })}

// ForCache returns OS for files that may be lost, whose syncs only keep the disk from having much to flush.
// While slow reports true, they are left out, and one that has begun is not waited for.
func ForCache(slow func() bool) FS {
	const askEvery = 50 * time.Millisecond
	return unsyncedFS{AroundSyncs(Bounded(OS), func(sync func() error) error {
		if slow() {
			return nil
		}
		synced := make(chan error, 1)
		go func() { synced <- sync() }()
		for {
			select {
			case err := <-synced:
				return err
			case <-time.After(askEvery):
				if slow() {
					return nil
				}
			}
		}
	})}
}

// An unsyncedFS makes folders without syncing their parents.
type unsyncedFS struct{ FS }

func (unsyncedFS) MkdirAll(dir string) error { return os.MkdirAll(dir, 0o700) }

type aroundFS struct {
	FS
	around func(sync func() error) error
}

func (fs aroundFS) Create(path string) (File, error) { return fs.wrap(fs.FS.Create(path)) }
func (fs aroundFS) Open(path string) (File, error)   { return fs.wrap(fs.FS.Open(path)) }

func (fs aroundFS) SyncDir(dir string) error {
	return fs.around(func() error { return fs.FS.SyncDir(dir) })
}

func (fs aroundFS) wrap(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return aroundFile{f, fs.around}, nil
}

type aroundFile struct {
	File
	around func(sync func() error) error
}

func (f aroundFile) Sync() error { return f.around(f.File.Sync) }
