package vfs

import (
	"errors"
	"os"
	"path/filepath"
)

// OS is the machine's file system. Only the owner may use what it creates.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Create(path string) (File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}
func (osFS) Open(path string) (File, error) { return openFile(path, os.O_RDWR) }
func (osFS) Remove(path string) error       { return os.Remove(path) }
func (osFS) RemoveAll(path string) error    { return os.RemoveAll(path) }
func (osFS) Rename(from, to string) error   { return os.Rename(from, to) }
func (osFS) Link(from, to string) error     { return os.Link(from, to) }

// Reading is OS, but its Open asks for no right to write, so it works on a volume that is read-only.
var Reading FS = readingFS{}

type readingFS struct{ osFS }

func (readingFS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, nil
}

func (fs osFS) MkdirAll(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(parent); errors.Is(err, os.ErrNotExist) {
		if err := fs.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return fs.SyncDir(parent)
}

func (osFS) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

type osFile struct{ *os.File }

// Adopt returns an open file as OS would have.
func Adopt(f *os.File) File { return osFile{f} }

func openFile(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) At(path string) (bool, error) {
	named, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	own, err := f.Stat()
	return err == nil && os.SameFile(own, named), err
}

// Same reports whether two paths lead to one file or folder, through any links and mounts.
func Same(a, b string) bool {
	one, err := os.Stat(a)
	other, missing := os.Stat(b)
	return err == nil && missing == nil && os.SameFile(one, other)
}

// Within reports whether a path leads to a folder, or to something beneath it.
func Within(path, dir string) bool {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	return err == nil && (Same(path, dir) || path != filepath.Dir(path) && Within(filepath.Dir(path), dir))
}
