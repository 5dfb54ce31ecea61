package vfs

import (
	"path/filepath"
	"sync/atomic"
)

// Syncs have the most room, since a file system with a journal serves many with one flush.
const (
	maxSyncs, maxReads, maxWrites = 64, 32, 16

	// One folder may have this part of each.
	folderPart = 4
)

// Bounded returns fs with a limit on its calls that are under way. Any more wait, and take no thread meanwhile.
//
// Syncs, reads and writes each have their own, since a disk that is slow to sync can still be read. So has each result of
// Bounded: what must not wait behind other work, such as the ledger, uses another, or none.
func Bounded(fs FS) FS {
	bound := func(all int) *Bound { return NewBound(all, all/folderPart) }
	return &boundedFS{fs, bound(maxSyncs), NewReadBound(maxReads, maxReads/folderPart), bound(maxWrites)}
}

type boundedFS struct {
	fs                   FS
	syncs, reads, writes *Bound
}

func (b *boundedFS) Create(path string) (File, error) { return b.open(b.writes, b.fs.Create, path) }
func (b *boundedFS) Open(path string) (File, error)   { return b.open(b.reads, b.fs.Open, path) }

func (b *boundedFS) open(bound *Bound, open func(string) (File, error), path string) (File, error) {
	dir := filepath.Dir(path)
	defer bound.Enter(dir)()
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return &boundedFile{file: f, fs: b, dir: dir}, nil
}

func (b *boundedFS) Remove(path string) error {
	defer b.writes.Enter(filepath.Dir(path))()
	return b.fs.Remove(path)
}

func (b *boundedFS) RemoveAll(path string) error {
	defer b.writes.Enter(filepath.Dir(path))()
	return b.fs.RemoveAll(path)
}

func (b *boundedFS) Rename(from, to string) error {
	defer b.writes.Enter(filepath.Dir(to))()
	return b.fs.Rename(from, to)
}

func (b *boundedFS) Link(from, to string) error {
	defer b.writes.Enter(filepath.Dir(to))()
	return b.fs.Link(from, to)
}

func (b *boundedFS) List(dir string) ([]string, error) {
	defer b.reads.Enter(dir)()
	return b.fs.List(dir)
}

func (b *boundedFS) MkdirAll(dir string) error {
	defer b.syncs.Enter(dir)()
	return b.fs.MkdirAll(dir)
}

func (b *boundedFS) SyncDir(dir string) error {
	defer b.syncs.Enter(dir)()
	return b.fs.SyncDir(dir)
}

type boundedFile struct {
	file    File
	fs      *boundedFS
	dir     string
	changed atomic.Bool
}

func (f *boundedFile) ReadAt(p []byte, off int64) (int, error) {
	defer f.fs.reads.Enter(f.dir)()
	return f.file.ReadAt(p, off)
}

func (f *boundedFile) Size() (int64, error) {
	defer f.fs.reads.Enter(f.dir)()
	return f.file.Size()
}

func (f *boundedFile) At(path string) (bool, error) {
	defer f.fs.reads.Enter(f.dir)()
	return f.file.At(path)
}

func (f *boundedFile) Identity() (Identity, error) {
	defer f.fs.reads.Enter(f.dir)()
	return f.file.Identity()
}

func (f *boundedFile) WriteAt(p []byte, off int64) (int, error) {
	defer f.fs.writes.Enter(f.dir)()
	f.changed.Store(true)
	return f.file.WriteAt(p, off)
}

func (f *boundedFile) Truncate(size int64) error {
	defer f.fs.writes.Enter(f.dir)()
	f.changed.Store(true)
	return f.file.Truncate(size)
}

// Close counts as a write, unless the file was only read.
func (f *boundedFile) Close() error {
	bound := f.fs.reads
	if f.changed.Load() {
		bound = f.fs.writes
	}
	defer bound.Enter(f.dir)()
	return f.file.Close()
}

func (f *boundedFile) Sync() error {
	defer f.fs.syncs.Enter(f.dir)()
	return f.file.Sync()
}
