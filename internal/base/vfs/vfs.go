// Package vfs is the file system as the durable stores need it, narrow enough
// for package memfs to model what a power cut does to each operation.
package vfs

import (
	"errors"
	"io"
	"path/filepath"
	"time"
)

// An FS is a tree of files. A change to a folder's entries may be undone by a
// power cut until SyncDir is called on that folder. Errors for missing paths
// match fs.ErrNotExist.
type FS interface {
	// Create opens a file for reading and writing, and makes it empty.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// Remove removes a file or an empty folder.
	Remove(path string) error
	// RemoveAll removes path, if it exists, and all that is beneath it. It is not atomic.
	RemoveAll(path string) error
	// Rename atomically replaces to with from.
	Rename(from, to string) error
	// Link gives a file a second name, which must be free.
	Link(from, to string) error
	// List returns the names in a folder, sorted.
	List(dir string) ([]string, error)
	// MkdirAll creates a folder and any missing parents. They are durable on return.
	MkdirAll(dir string) error
	// SyncDir makes a folder's entries durable.
	SyncDir(dir string) error
}

// A File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Size() (int64, error)
	// At reports whether path names this very file, which it does not once that has been removed or replaced.
	At(path string) (bool, error)
	// Identity returns what a copy of the file cannot have in common with it.
	Identity() (Identity, error)
	// Sync makes the content and size durable. If it fails, the writes before it
	// may stay readable and yet never reach the disk, even if a later Sync succeeds.
	Sync() error
}

// An Identity is what the kernel alone keeps of a file. It outlives a reboot and a snapshot of the whole disk, and no program can set it.
type Identity struct {
	Number  uint64    // which a copy does not share
	Changed time.Time // when the file was last written to, linked or given away; zero if that is not known

	// Backdated means that its content claims to be older than the file, as after a copy that keeps dates.
	Backdated bool
}

// WriteFile replaces the file at path, atomically and durably. After an error or
// a crash the file has its old content or the new, and path+".tmp" may be left.
func WriteFile(fs FS, path string, data []byte) error {
	temporary := path + ".tmp"
	f, err := fs.Create(temporary)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporary))
	}
	if err := fs.Rename(temporary, path); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(path))
}

// EnsureDir is MkdirAll for a folder that nearly always exists. It then waits for no sync.
func EnsureDir(fs FS, dir string) error {
	if _, err := fs.List(dir); err == nil {
		return nil
	}
	return fs.MkdirAll(dir)
}

// ReadFile returns the content of the file at path.
func ReadFile(fs FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(f, 0, size))
}

// Identify returns the identity of the file at path.
func Identify(fs FS, path string) (Identity, error) {
	f, err := fs.Open(path)
	if err != nil {
		return Identity{}, err
	}
	defer f.Close()
	return f.Identity()
}
