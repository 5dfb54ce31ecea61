package vfs

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// OS is the machine's file system. Only the owner may use what it creates.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Create(path string) (File, error) { return openFile(path, os.O_CREATE|os.O_TRUNC) }
func (osFS) Open(path string) (File, error)   { return openFile(path, 0) }
func (osFS) Remove(path string) error         { return os.Remove(path) }
func (osFS) RemoveAll(path string) error      { return os.RemoveAll(path) }
func (osFS) Rename(from, to string) error     { return os.Rename(from, to) }
func (osFS) Link(from, to string) error       { return os.Link(from, to) }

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

func openFile(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// writebackBytes is enough to be worth a request to the disk.
const writebackBytes = 128 << 10

// WriteAt sends each part of a long write on its way to the disk as soon as it is copied, which shortens the Sync that follows.
func (f osFile) WriteAt(p []byte, off int64) (written int, _ error) {
	if len(p) < writebackBytes {
		return f.File.WriteAt(p, off)
	}
	// A part's last page is left for the next write, which could otherwise have to wait for it.
	wholePages := func(off int64) int64 { return off - off%int64(os.Getpagesize()) }
	for part := range slices.Chunk(p, 3*writebackBytes) {
		n, err := f.File.WriteAt(part, off)
		if written += n; err != nil {
			return written, err
		}
		from := wholePages(off)
		if off += int64(n); wholePages(off) > from {
			_ = unix.SyncFileRange(int(f.Fd()), from, wholePages(off)-from, unix.SYNC_FILE_RANGE_WRITE) // Sync reports any failure
		}
	}
	return written, nil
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

// Identity numbers a file by its time of birth too, since a new file often gets an old one's inode.
func (f osFile) Identity() (Identity, error) {
	var stat unix.Statx_t
	err := f.control("statx", func(fd int) error {
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME|unix.STATX_MTIME, &stat)
	})
	date := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	id := Identity{Number: stat.Ino, Changed: date(stat.Ctime)}
	if born := date(stat.Btime); stat.Mask&unix.STATX_BTIME != 0 {
		id.Number, id.Backdated = id.Number+uint64(born.UnixNano()), date(stat.Mtime).Before(born)
	}
	return id, err
}

func (f osFile) Sync() error { return f.control("fdatasync", unix.Fdatasync) }

func (f osFile) control(op string, call func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var called error
	if err := cmp.Or(conn.Control(func(fd uintptr) { called = call(int(fd)) }), called); err != nil { // the file may be closed meanwhile
		return &os.PathError{Op: op, Path: f.Name(), Err: err}
	}
	return nil
}

// Space returns the size of the file system that holds dir, and how much of it is free. Blocks that are reserved for others count as neither.
func Space(dir string) (size, free int64, err error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return int64(fs.Blocks-fs.Bfree+fs.Bavail) * fs.Bsize, int64(fs.Bavail) * fs.Bsize, nil
}
