package memfs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorSize is the unit in which writes reach the disk whole.
const sectorSize = 512

// An Op is a kind of operation, as a Hook sees it.
type Op string

// The operations of vfs.FS and vfs.File.
const (
	OpCreate   Op = "create"
	OpOpen     Op = "open"
	OpRemove   Op = "remove" // Remove and RemoveAll
	OpRename   Op = "rename"
	OpLink     Op = "link"
	OpList     Op = "list"
	OpMkdir    Op = "mkdir"
	OpSyncDir  Op = "syncdir"
	OpRead     Op = "read"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSize     Op = "size"
	OpSync     Op = "sync"
	OpClose    Op = "close"
)

// A Hook runs before every operation, with no lock held, and fails it by
// returning an error. A failed operation has no effect, with three exceptions.
// A write stops at the last sector boundary in its first half. A close closes.
// A sync does as Linux does: the pending writes stay readable, but no later sync
// carries them to the disk.
type Hook func(op Op, path string) error

// SetHook replaces the hook. Nil removes it.
func (m *FS) SetHook(hook Hook) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

func (m *FS) injected(op Op, path string) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	if hook == nil {
		return nil
	}
	return hook(op, path)
}

// Crash cuts the power. What was synced survives, and so does a random part of
// the rest: any of the sectors written, and any of the changes to sizes and
// folders. Files that were open fail from now on.
func (m *FS) Crash(r *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// With even odds alone, a write of many sectors would never survive whole.
	odds := []float64{0, 0.5, 0.9, 0.99, 1}[r.IntN(5)]
	survives := func() bool { return r.Float64() < odds }

	for _, mv := range m.pending {
		if survives() {
			mv.persist()
		}
	}
	m.pending = nil
	m.root.crash(survives)
	m.boot++
}

func (n *inode) crash(survives func() bool) {
	for _, c := range n.pending {
		if c.resize && survives() {
			n.syncedData = c.apply(n.syncedData)
		}
		for len(c.data) > 0 {
			length := min(len(c.data), sectorSize-c.offset%sectorSize)
			if survives() {
				n.syncedData = change{offset: c.offset, data: c.data[:length]}.apply(n.syncedData)
			}
			c.offset, c.data = c.offset+length, c.data[length:]
		}
	}
	n.data, n.pending = slices.Clone(n.syncedData), nil
	n.entries = maps.Clone(n.syncedEntries)
	for _, name := range n.names() {
		n.entries[name].crash(survives)
	}
}

// Clone returns an independent copy, with the same changes pending and no hook. Its files have identities of their own.
func (m *FS) Clone() *FS { return m.clone(copies{}) }

// Snapshot is Clone beneath the file system, so that its files keep their identities.
func (m *FS) Snapshot() *FS {
	c := copies{}
	clone := m.clone(c)
	m.mu.Lock()
	defer m.mu.Unlock()
	for original, copied := range c {
		copied.number = original.number
	}
	return clone
}

func (m *FS) clone(c copies) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := &FS{root: c.of(m.root), pending: slices.Clone(m.pending)}
	for i := range clone.pending {
		mv := &clone.pending[i]
		mv.inode, mv.from.dir, mv.to.dir = c.of(mv.inode), c.of(mv.from.dir), c.of(mv.to.dir)
	}
	return clone
}

// copies maps inodes to their copies, so that each is copied once.
type copies map[*inode]*inode

func (c copies) of(n *inode) *inode {
	if n == nil || c[n] != nil {
		return c[n]
	}
	c[n] = &inode{data: slices.Clone(n.data), syncedData: slices.Clone(n.syncedData), pending: slices.Clone(n.pending)}
	c[n].entries, c[n].syncedEntries = c.ofEntries(n.entries), c.ofEntries(n.syncedEntries)
	return c[n]
}

func (c copies) ofEntries(entries map[string]*inode) map[string]*inode {
	entries = maps.Clone(entries)
	for name, n := range entries {
		entries[name] = c.of(n)
	}
	return entries
}

// Flip inverts one byte of a file, both on the disk and as programs see it.
func (m *FS) Flip(path string, offset int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, err := m.existing(path)
	if err != nil {
		return pathError("flip", path, err)
	}
	n := p.inode()
	if offset < 0 || offset >= int64(len(n.data)) {
		return pathError("flip", path, syscall.EINVAL)
	}
	n.data[offset] ^= 0xff
	if offset < int64(len(n.syncedData)) {
		n.syncedData[offset] ^= 0xff
	}
	return nil
}
