package vfs

import (
	"cmp"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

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
// Where inodes can run out, each that is free vouches for only so many bytes.
func Space(dir string) (size, free int64, err error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	size, free = spaceOf(fs)
	return size, free, nil
}

const bytesPerInode = 1 << 20

func spaceOf(fs unix.Statfs_t) (size, free int64) {
	size, free = int64(fs.Blocks-fs.Bfree+fs.Bavail)*fs.Frsize, int64(fs.Bavail)*fs.Frsize
	if fs.Files > 0 && fs.Ffree < uint64(free/bytesPerInode) {
		free = int64(fs.Ffree) * bytesPerInode
	}
	return size, free
}
