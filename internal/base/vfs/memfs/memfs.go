// Package memfs is a vfs.FS in memory that can lose power, fail and rot.
//
// Every file and folder has two states: the one that programs see, and the one
// on the disk. A change is pending until a sync carries it to the disk. Given
// the same calls and the same random source, the outcome is always the same.
package memfs

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// An FS is a file system in memory, safe for concurrent use. Relative paths
// start at its root.
type FS struct {
	mu      sync.Mutex // guards the fields below, and all inodes and open files
	root    *inode
	pending []move // unsynced changes to folders, oldest first
	boot    int    // how many crashes there have been
	hook    Hook
}

// An inode is a folder if entries is not nil, and otherwise a file.
type inode struct {
	entries, syncedEntries map[string]*inode

	data, syncedData []byte
	pending          []change // oldest first
	number           uint64   // zero until it is asked for
}

// A place is a name in a folder. The zero place is nowhere.
type place struct {
	dir  *inode
	name string
}

func (p place) inode() *inode { return p.dir.entries[p.name] }

// A move is an atomic change to folders: a creation comes from nowhere, and a removal goes there.
type move struct {
	inode    *inode
	from, to place
}

// persist carries the move to the disk.
func (m move) persist() {
	if m.from.dir != nil {
		delete(m.from.dir.syncedEntries, m.from.name)
	}
	if m.to.dir != nil {
		m.to.dir.syncedEntries[m.to.name] = m.inode
	}
}

// New returns an empty file system.
func New() *FS { return &FS{root: newFolder()} }

func newFolder() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

// Create implements vfs.FS.
func (m *FS) Create(path string) (vfs.File, error) { return m.open(OpCreate, path) }

// Open implements vfs.FS.
func (m *FS) Open(path string) (vfs.File, error) { return m.open(OpOpen, path) }

func (m *FS) open(op Op, path string) (f vfs.File, err error) {
	err = m.do(op, path, func() error {
		p, err := m.locate(path)
		if err != nil {
			return err
		}
		if p.inode() == nil && op == OpCreate {
			m.move(move{inode: &inode{}, to: p})
		}
		switch n := p.inode(); {
		case n == nil:
			return syscall.ENOENT
		case n.entries != nil:
			return syscall.EISDIR
		case op == OpCreate:
			n.change(change{resize: true})
		}
		f = &file{fs: m, inode: p.inode(), path: path, boot: m.boot}
		return nil
	})
	return f, err
}

// Remove implements vfs.FS.
func (m *FS) Remove(path string) error {
	return m.do(OpRemove, path, func() error {
		p, err := m.existing(path)
		if err != nil {
			return err
		}
		if len(p.inode().entries) > 0 {
			return syscall.ENOTEMPTY
		}
		m.move(move{from: p})
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (m *FS) RemoveAll(path string) error {
	return m.do(OpRemove, path, func() error {
		if p, err := m.existing(path); err == nil {
			m.removeAll(p)
		}
		return nil
	})
}

func (m *FS) removeAll(p place) {
	for _, name := range p.inode().names() {
		m.removeAll(place{p.inode(), name})
	}
	m.move(move{from: p})
}

// Rename implements vfs.FS.
func (m *FS) Rename(from, to string) error {
	return m.do(OpRename, from, func() error {
		source, err := m.existing(from)
		if err != nil {
			return err
		}
		target, err := m.locate(to)
		if err != nil {
			return err
		}
		if n := target.inode(); n != nil && n.entries != nil {
			return syscall.EEXIST
		}
		m.move(move{inode: source.inode(), from: source, to: target})
		return nil
	})
}

// Link implements vfs.FS.
func (m *FS) Link(from, to string) error {
	return m.do(OpLink, from, func() error {
		source, err := m.existing(from)
		if err != nil {
			return err
		}
		target, err := m.locate(to)
		if err != nil {
			return err
		}
		if target.inode() != nil {
			return syscall.EEXIST
		}
		m.move(move{inode: source.inode(), to: target})
		return nil
	})
}

// List implements vfs.FS.
func (m *FS) List(dir string) (names []string, err error) {
	err = m.do(OpList, dir, func() error {
		n, err := m.folder(split(dir))
		if err == nil {
			names = n.names()
		}
		return err
	})
	return names, err
}

// MkdirAll implements vfs.FS.
func (m *FS) MkdirAll(dir string) error {
	return m.do(OpMkdir, dir, func() error {
		at := m.root
		for _, name := range split(dir) {
			if at.entries[name] == nil {
				m.move(move{inode: newFolder(), to: place{at, name}})
				m.syncFolder(at)
			}
			if at = at.entries[name]; at.entries == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// SyncDir implements vfs.FS.
func (m *FS) SyncDir(dir string) error {
	return m.do(OpSyncDir, dir, func() error {
		n, err := m.folder(split(dir))
		if err == nil {
			m.syncFolder(n)
		}
		return err
	})
}

// syncFolder persists the moves that touch dir. A move between two folders
// takes along the earlier moves of the other, so that none is applied out of order.
func (m *FS) syncFolder(dir *inode) {
	affected := map[*inode]bool{dir: true}
	var due, rest []move
	for _, mv := range slices.Backward(m.pending) {
		if !affected[mv.from.dir] && !affected[mv.to.dir] {
			rest = append(rest, mv)
			continue
		}
		due = append(due, mv)
		if mv.from.dir != nil && mv.to.dir != nil {
			affected[mv.from.dir], affected[mv.to.dir] = true, true
		}
	}
	for _, mv := range slices.Backward(due) {
		mv.persist()
	}
	slices.Reverse(rest)
	m.pending = rest
}

// do runs an operation under the lock, unless the hook fails it.
func (m *FS) do(op Op, path string, run func() error) error {
	err := m.injected(op, path)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		err = run()
	}
	return pathError(op, path, err)
}

func pathError(op Op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: path, Err: err}
}

func (m *FS) move(mv move) {
	if mv.from.dir != nil {
		delete(mv.from.dir.entries, mv.from.name)
	}
	if mv.to.dir != nil {
		mv.to.dir.entries[mv.to.name] = mv.inode
	}
	m.pending = append(m.pending, mv)
}

func (n *inode) names() []string { return slices.Sorted(maps.Keys(n.entries)) }

func split(path string) []string {
	return strings.FieldsFunc(filepath.Join("/", path), func(r rune) bool { return r == '/' })
}

func (m *FS) folder(names []string) (*inode, error) {
	at := m.root
	for _, name := range names {
		if at = at.entries[name]; at == nil {
			return nil, syscall.ENOENT
		}
		if at.entries == nil {
			return nil, syscall.ENOTDIR
		}
	}
	return at, nil
}

// locate returns the place that path names, which may be vacant.
func (m *FS) locate(path string) (place, error) {
	names := split(path)
	if len(names) == 0 {
		return place{}, syscall.EISDIR
	}
	dir, err := m.folder(names[:len(names)-1])
	return place{dir, names[len(names)-1]}, err
}

// existing is locate for a place that must not be vacant.
func (m *FS) existing(path string) (place, error) {
	p, err := m.locate(path)
	if err == nil && p.inode() == nil {
		err = syscall.ENOENT
	}
	return p, err
}
