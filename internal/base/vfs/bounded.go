package vfs

import (
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/queue"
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
	bound := func(all int64) *Bound { return NewBound(all, all/folderPart) }
	return &boundedFS{fs: fs, syncs: bound(maxSyncs), reads: NewReadBound(maxReads, maxReads/folderPart), writes: bound(maxWrites)}
}

// Await says that a running desktop or a cutover waits for a folder, until end is called. If fs is Bounded,
// the folder's writes and syncs then go ahead of others. Only one caller at a time may say so of a folder.
func Await(fs FS, dir string) (end func()) {
	b, ok := fs.(*boundedFS)
	if !ok {
		return func() {}
	}
	b.awaited.Store(dir, nil)
	return func() { b.awaited.Delete(dir) }
}

type boundedFS struct {
	fs                   FS
	syncs, reads, writes *Bound
	awaited              sync.Map // of folders
}

func (b *boundedFS) enter(bound *Bound, dir string) (leave func()) {
	if _, ok := b.awaited.Load(dir); ok && bound != b.reads {
		return bound.enter(dir, queue.Awaited)
	}
	return bound.Enter(dir)
}

func (b *boundedFS) Create(path string) (File, error) { return b.open(b.writes, b.fs.Create, path) }
func (b *boundedFS) Open(path string) (File, error)   { return b.open(b.reads, b.fs.Open, path) }

func (b *boundedFS) open(bound *Bound, open func(string) (File, error), path string) (File, error) {
	dir := filepath.Dir(path)
	defer b.enter(bound, dir)()
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return &boundedFile{file: f, fs: b, dir: dir}, nil
}

func (b *boundedFS) Remove(path string) error {
	defer b.enter(b.writes, filepath.Dir(path))()
	return b.fs.Remove(path)
}

func (b *boundedFS) RemoveAll(path string) error {
	defer b.enter(b.writes, filepath.Dir(path))()
	return b.fs.RemoveAll(path)
}

func (b *boundedFS) Rename(from, to string) error {
	defer b.enter(b.writes, filepath.Dir(to))()
	return b.fs.Rename(from, to)
}

func (b *boundedFS) Link(from, to string) error {
	defer b.enter(b.writes, filepath.Dir(to))()
	return b.fs.Link(from, to)
}

func (b *boundedFS) List(dir string) ([]string, error) {
	defer b.reads.Enter(dir)()
	return b.fs.List(dir)
}

func (b *boundedFS) MkdirAll(dir string) error {
	defer b.enter(b.syncs, dir)()
	return b.fs.MkdirAll(dir)
}

func (b *boundedFS) SyncDir(dir string) error {
	defer b.enter(b.syncs, dir)()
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
	defer f.fs.enter(f.fs.writes, f.dir)()
	f.changed.Store(true)
	return f.file.WriteAt(p, off)
}

func (f *boundedFile) Truncate(size int64) error {
	defer f.fs.enter(f.fs.writes, f.dir)()
	f.changed.Store(true)
	return f.file.Truncate(size)
}

// Close counts as a write, unless the file was only read.
func (f *boundedFile) Close() error {
	bound := f.fs.reads
	if f.changed.Load() {
		bound = f.fs.writes
	}
	defer f.fs.enter(bound, f.dir)()
	return f.file.Close()
}

func (f *boundedFile) Sync() error {
	defer f.fs.enter(f.fs.syncs, f.dir)()
	return f.file.Sync()
}
