package memfs

import (
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A change is a write of data at offset or, with resize, a new size of offset.
type change struct {
	offset int
	data   []byte // never modified
	resize bool
}

func (c change) apply(content []byte) []byte {
	if missing := c.offset + len(c.data) - len(content); missing > 0 {
		content = append(content, make([]byte, missing)...)
	}
	if c.resize {
		return content[:c.offset]
	}
	copy(content[c.offset:], c.data)
	return content
}

func (n *inode) change(c change) {
	n.data = c.apply(n.data)
	n.pending = append(n.pending, c)
}

type file struct {
	fs     *FS
	inode  *inode
	path   string
	boot   int
	closed bool
}

// do runs an operation under the lock, if the file is still open. It tells run
// whether the hook failed the operation, since a failure may have effects.
func (f *file) do(op Op, run func(failed bool) error) error {
	injected := f.fs.injected(op, f.path)
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	err := fs.ErrClosed
	if !f.closed && f.boot == f.fs.boot {
		err = run(injected != nil)
	}
	if err == nil {
		err = injected
	}
	return pathError(op, f.path, err)
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, func(failed bool) error {
		if offset < 0 {
			return syscall.EINVAL
		}
		if !failed && offset < int64(len(f.inode.data)) {
			n = copy(p, f.inode.data[offset:])
		}
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, func(failed bool) error {
		if offset < 0 {
			return syscall.EINVAL
		}
		if n = len(p); failed {
			n = max(0, n/2-(int(offset)+n/2)%sectorSize)
		}
		if n == 0 {
			return nil
		}
		if end := int(offset) + n; end > len(f.inode.data) {
			f.inode.change(change{offset: end, resize: true})
		}
		f.inode.change(change{offset: int(offset), data: slices.Clone(p[:n])})
		return nil
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.do(OpTruncate, func(failed bool) error {
		if size < 0 {
			return syscall.EINVAL
		}
		if !failed {
			f.inode.change(change{offset: int(size), resize: true})
		}
		return nil
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.do(OpSize, func(bool) error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *file) At(path string) (same bool, err error) {
	err = f.do(OpSize, func(bool) error {
		p, err := f.fs.existing(path)
		same = err == nil && p.inode() == f.inode
		return nil
	})
	return same, err
}

func (f *file) Identity() (id vfs.Identity, err error) {
	err = f.do(OpSize, func(bool) error {
		if f.inode.number == 0 {
			f.inode.number = numbers.Add(1)
		}
		id.Number = f.inode.number
		return nil
	})
	return id, err
}

var numbers atomic.Uint64

func (f *file) Sync() error {
	return f.do(OpSync, func(failed bool) error {
		n := f.inode
		if failed {
			n.pending = slices.DeleteFunc(n.pending, func(c change) bool { return !c.resize })
			return nil
		}
		for _, c := range n.pending {
			n.syncedData = c.apply(n.syncedData)
		}
		n.pending = nil
		return nil
	})
}

func (f *file) Close() error {
	return f.do(OpClose, func(bool) error {
		f.closed = true
		return nil
	})
}
