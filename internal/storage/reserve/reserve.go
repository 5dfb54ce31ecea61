// Package reserve keeps back some of a file system's space for the few files that must still be written when it is full.
//
// The space is held by a file of its own, so it is safe from every other writer, inside the daemon or not.
// Empty files beside that hold inodes.
package reserve

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// margin allows for the file system's own bookkeeping, and for a few more small writes.
const margin = 256 << 10

const spareInodes = 8

// A Reserve is a file that holds space. It is safe for concurrent use.
type Reserve struct {
	path      string
	fallocate func(fd int, mode uint32, off, length int64) error
	mu        sync.Mutex // held from giving space up until it has been used
}

// New returns the reserve at path, which holds nothing until it is filled.
func New(path string) *Reserve { return &Reserve{path: path, fallocate: unix.Fallocate} }

// Fill makes the reserve hold the given bytes, or as many as the file system can spare.
func (r *Reserve) Fill(bytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.change(func(f *os.File, held int64) error {
		_, free, err := vfs.Space(filepath.Dir(r.path))
		if more := min(bytes-held, free-2*margin); err == nil && more > 0 {
			return r.grow(f, held, more)
		}
		return err
	})
	for i := 0; i < spareInodes && err == nil; i++ {
		if _, err = os.Stat(r.inode(i)); err != nil {
			err = os.WriteFile(r.inode(i), nil, 0o600)
		}
	}
	return err
}

func (r *Reserve) grow(f *os.File, held, more int64) error {
	if err := r.fallocate(int(f.Fd()), 0, held, more); !errors.Is(err, errors.ErrUnsupported) {
		return os.NewSyscallError("fallocate", err)
	}
	_, err := io.CopyN(io.NewOffsetWriter(f, held), rand.Reader, more) // zeros might be compressed
	return err
}

func (r *Reserve) inode(i int) string { return fmt.Sprint(r.path, ".", i) }

// releaseInode reports whether there was one left.
func (r *Reserve) releaseInode() bool {
	for i := range spareInodes {
		if os.Remove(r.inode(i)) == nil {
			return true
		}
	}
	return false
}

func (r *Reserve) change(change func(f *os.File, held int64) error) error {
	f, err := os.OpenFile(r.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return change(f, info.Size())
}

// draw calls write, and again with more space each time that it finds none, until the reserve is empty.
func (r *Reserve) draw(bytes int, inode bool, write func() error) error {
	err := write()
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if inode && r.releaseInode() {
		err = write()
	}
	for errors.Is(err, syscall.ENOSPC) && r.release(int64(bytes)+margin) == nil {
		err = write()
	}
	return err
}

func (r *Reserve) release(bytes int64) error {
	return r.change(func(f *os.File, held int64) error {
		if held == 0 {
			return syscall.ENOSPC
		}
		// A file system with a journal reuses blocks only once their release is durable.
		return errors.Join(f.Truncate(max(held-bytes, 0)), f.Sync())
	})
}

// FS returns fs, with writes that draw on the reserve when there is no other space.
func (r *Reserve) FS(fs vfs.FS) vfs.FS { return drawingFS{fs, r} }

type drawingFS struct {
	vfs.FS
	reserve *Reserve
}

func (fs drawingFS) Create(path string) (vfs.File, error) { return fs.open(fs.FS.Create, path) }
func (fs drawingFS) Open(path string) (vfs.File, error)   { return fs.open(fs.FS.Open, path) }

func (fs drawingFS) Rename(from, to string) error {
	return fs.reserve.draw(0, false, func() error { return fs.FS.Rename(from, to) })
}

func (fs drawingFS) open(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	f := drawingFile{reserve: fs.reserve}
	if err := fs.reserve.draw(0, true, func() (err error) { f.File, err = open(path); return err }); err != nil {
		return nil, err
	}
	return f, nil
}

type drawingFile struct {
	vfs.File
	reserve *Reserve
}

func (f drawingFile) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.reserve.draw(len(p), false, func() (err error) { n, err = f.File.WriteAt(p, off); return err })
	return n, err
}
