// Package image keeps a node's layers and stacks them into read-only disks.
//
// A layer's name is the SHA-256 of its index, and the index holds the hash of each
// block and the name of the layer beneath. So the top layer's name vouches for a
// whole image, and nothing is read, served or fetched without being checked against it.
package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

const (
	layerSuffix   = ".layer"
	partialSuffix = ".partial" // a fetch that is under way, or can be resumed
	importPrefix  = "import-"  // a file that no restart should keep
)

// LayerPath returns where a folder of layers keeps the named one. The file starts with the layer's first block.
func LayerPath(dir string, name page.Hash) string {
	return filepath.Join(dir, name.String()+layerSuffix)
}

// A Library is the set of layers that a node holds. It is safe for concurrent use.
type Library struct {
	repaired atomic.Pointer[func(*CorruptError)]

	sync func(*os.File) error // of a file or a folder
	room Room
	dir  string
	dirs []string // dir, then the shared folders

	mu      sync.Mutex
	handles map[page.Hash]*handle
}

// A handle follows one layer through the files that hold it in turn.
// Its locks are taken in the order of its fields.
type handle struct {
	name    page.Hash
	waiters atomic.Int32 // callers that are not Unhurried
	rotten  atomic.Bool  // the last check found the layer corrupt

	// unsynced is the damage that the file has until a sync succeeds, however well it reads. It may be nil.
	unsynced atomic.Pointer[CorruptError]

	// The library's lock guards these.
	holds    int
	released time.Time

	fetching  *semaphore.Weighted // held while the layer's own file is mended
	verifying *semaphore.Weighted // guards verified and verdict
	verified  *layer.File         // the file that verdict is about
	verdict   error

	opening sync.Mutex                 // held to replace file
	file    atomic.Pointer[layer.File] // never nil again once set
}

type unhurried struct{}

// Unhurried marks work that nobody is waiting for. Its checks of layers give way on a busy machine, until somebody is.
func Unhurried(ctx context.Context) context.Context { return context.WithValue(ctx, unhurried{}, true) }

// await counts the caller among the layer's waiters, until done is called.
func (h *handle) await(ctx context.Context) (done func()) {
	if ctx.Value(unhurried{}) != nil {
		return func() {}
	}
	h.waiters.Add(1)
	return func() { h.waiters.Add(-1) }
}

func (h *handle) awaited() bool { return h.waiters.Load() > 0 }

// OpenLibrary opens the layers in dir, which it creates if need be and which must have
// no other user. It only reads the shared folders, and prefers a copy in dir to theirs.
func OpenLibrary(dir string, shared ...string) (*Library, error) {
	if err := vfs.EnsureDir(vfs.OS, dir); err != nil {
		return nil, err
	}
	abandoned, err := fs.Glob(os.DirFS(dir), importPrefix+"*")
	if err != nil {
		return nil, err
	}
	for _, name := range abandoned {
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	return ViewLibrary(dir, shared...)
}

// ViewLibrary is OpenLibrary that changes nothing, for a folder that another process still has.
func ViewLibrary(dir string, shared ...string) (*Library, error) {
	for _, folder := range shared {
		if _, err := os.ReadDir(folder); err != nil {
			return nil, fmt.Errorf("shared layers: %w", err)
		}
	}
	return &Library{sync: (*os.File).Sync, dir: dir, dirs: append([]string{dir}, shared...), handles: map[page.Hash]*handle{}}, nil
}

// Inherit takes over the files that a view has opened, before the library is used. As always, one that has changed is opened again.
func (l *Library) Inherit(view *Library) {
	for name, h := range view.handles {
		if file := h.file.Load(); file != nil && l.Has(name) {
			l.handle(name).file.Store(file)
		}
	}
	clear(view.handles)
}

// Has reports whether there is a file for the layer, good or not.
func (l *Library) Has(name page.Hash) bool {
	_, _, err := l.locate(name)
	return err == nil
}

// Lacks reports, without reading anything, whether there is no file for the layer or the last check found it corrupt.
func (l *Library) Lacks(name page.Hash) bool { return !l.Has(name) || l.handle(name).rotten.Load() }

// Bytes returns the size of a layer's file, or zero if there is none.
func (l *Library) Bytes(name page.Hash) int64 {
	if _, info, err := l.locate(name); err == nil {
		return info.Size()
	}
	return 0
}

// List returns, in order, the layers for which there is a file.
func (l *Library) List() ([]page.Hash, error) { return list(l.dirs, layerSuffix) }

// Sound is List without the layers that the last check found corrupt.
func (l *Library) Sound() ([]page.Hash, error) {
	names, err := l.List()
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(names, func(name page.Hash) bool { return l.handles[name] != nil && l.handles[name].rotten.Load() }), err
}

func list(dirs []string, suffixes ...string) ([]page.Hash, error) {
	var names []page.Hash
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			digits, suffix, _ := strings.Cut(entry.Name(), ".")
			if name, err := page.ParseHash(digits); slices.Contains(suffixes, "."+suffix) && err == nil {
				names = append(names, name)
			}
		}
	}
	slices.SortFunc(names, func(a, b page.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(names), nil
}

// Verify checks every block of a layer as the disk has it, and returns a *MissingError or a *CorruptError if it
// is not whole. The verdict is remembered until the file changes or a read finds rot, so
// concurrent calls share one run.
//
// A layer in a shared folder is read through the page cache. No sync of this node's can have failed there,
// and all the nodes that share it would otherwise read it from one disk at once.
func (l *Library) Verify(ctx context.Context, name page.Hash) error {
	return l.verify(ctx, l.handle(name), false)
}

// Scrub is Verify without its memory. It finds rot in blocks that nobody reads.
func (l *Library) Scrub(ctx context.Context, name page.Hash) error {
	return l.verify(ctx, l.handle(name), true)
}

func (l *Library) verify(ctx context.Context, h *handle, afresh bool) (err error) {
	defer h.await(ctx)()
	if err := h.verifying.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.verifying.Release(1)
	defer func() {
		if corrupt := is[*CorruptError](err); corrupt || err == nil {
			h.rotten.Store(corrupt)
		}
	}()
	if afresh {
		h.verified = nil
	}
	file, err := l.load(h, afresh)
	if err != nil {
		return err
	}
	defer func() {
		if damage := h.unsynced.Load(); err == nil && damage != nil {
			err = damage
		}
	}()
	if file == h.verified {
		return h.verdict
	}
	depth := layer.OnDisk
	if path, _, _ := l.locate(h.name); !afresh && path != LayerPath(l.dir, h.name) {
		depth = layer.AsCached
	}
	damaged, err := file.Damaged(ctx, depth, h.awaited)
	if err != nil {
		return err
	}
	h.verified, h.verdict = file, nil
	if len(damaged) > 0 {
		h.verdict = errDamaged(h.name, damaged)
	}
	return h.verdict
}

func (l *Library) handle(name page.Hash) *handle {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.handleLocked(name)
}

func (l *Library) handleLocked(name page.Hash) *handle {
	h := l.handles[name]
	if h == nil {
		h = &handle{name: name, fetching: semaphore.NewWeighted(1), verifying: semaphore.NewWeighted(1)}
		l.handles[name] = h
	}
	return h
}

// load returns the layer's file, opening it again if it has changed or if reopen is set.
// After an error, open Images keep the file that they had.
func (l *Library) load(h *handle, reopen bool) (*layer.File, error) {
	h.opening.Lock()
	defer h.opening.Unlock()
	path, info, err := l.locate(h.name)
	if err != nil {
		return nil, err
	}
	file := h.file.Load()
	if file != nil && file.Rotten() {
		h.rotten.Store(true)
	}
	if reopen || file == nil || file.Changed(info) {
		if file, err = layer.Open(path, h.name); err != nil {
			return nil, err
		}
		h.file.Store(file)
	}
	return file, nil
}

func (l *Library) locate(name page.Hash) (string, fs.FileInfo, error) {
	for _, dir := range l.dirs {
		path := LayerPath(dir, name)
		if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return path, info, err
		}
	}
	return "", nil, &MissingError{Layer: name}
}

// publish durably makes a finished file the node's own copy of a layer. The file may be that copy already.
func (l *Library) publish(file *os.File, name page.Hash) error {
	folder, err := os.Open(l.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := l.sync(file); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), LayerPath(l.dir, name)); err != nil {
		return err
	}
	h := l.handle(name)
	if err := l.sync(folder); err != nil {
		h.unsynced.Store(&CorruptError{Layer: name, Cause: err})
		h.rotten.Store(true)
		return err
	}
	h.unsynced.Store(nil)
	return nil
}

// Layer returns a layer by itself, or nil if the node has no copy that is thought to be good. It reads no block.
// A copy in which a reader has met damage counts as corrupt from then on, until it has been checked.
func (l *Library) Layer(name page.Hash) *layer.File {
	if l.Lacks(name) {
		return nil
	}
	h := l.handle(name)
	file, err := l.load(h, false)
	if is[*CorruptError](err) {
		h.rotten.Store(true)
	}
	if h.rotten.Load() {
		return nil
	}
	return file
}
