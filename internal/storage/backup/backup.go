// Package backup archives a data folder that a daemon may be using, without that daemon's help.
//
// A store replaces its files as it compacts, so a copy that takes them one by one has gaps. But a file is only ever appended to,
// replaced or removed, and one that is open can still be read. So all are opened first, each folder's again until its names have stayed
// the same meanwhile, and a log that still grows is cut at its last sync. That is each store as a power cut would have left it.
//
// Only an erasure empties a file. Such a file is left out, unless it has been copied by then.
package backup

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/record"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	maxTries = 100
	copyStep = 4 << 20 // bytes between two looks at the context
)

// A Folder is what to archive. Its paths are clean, and begin with Root.
type Folder struct {
	Root  string
	Log   string                 // a log that is no store's
	Label string                 // the name of files that say what is beside them, and are written ahead of that
	Omit  func(path string) bool // with all that is beneath it
}

// An item is a folder, or a file's content as it was when it was opened.
type item struct {
	path    string
	info    fs.FileInfo
	file    *os.File
	content io.Reader
	size    int64
}

func release(items []item) {
	for _, it := range items {
		_ = it.file.Close() // it was only read, or is nil
	}
}

// A Tape is an empty file.
type Tape interface {
	io.WriteSeeker
	Truncate(size int64) error
}

// Archive writes the folder to w as a tar file. It changes nothing in the folder.
func (f Folder) Archive(ctx context.Context, w Tape) error {
	items, err := f.openAll(f.Root)
	if err != nil {
		return err
	}
	defer release(items)
	linked := map[identity]string{}
	for _, it := range items {
		start, err := w.Seek(0, io.SeekCurrent)
		if err == nil {
			err = f.add(ctx, w, it, linked)
		}
		if errors.Is(err, io.EOF) && it.erased() {
			_, err = w.Seek(start, io.SeekStart)
			err = errors.Join(err, w.Truncate(start))
		}
		if err != nil {
			return fmt.Errorf("back up %s: %w", it.path, err)
		}
	}
	return tar.NewWriter(w).Close()
}

// An identity is the same for the names of one file.
type identity struct {
	device, inode uint64
	size          int64
}

// add writes one entry. linked has the first name of each file that has been written whole.
func (f Folder) add(ctx context.Context, w io.Writer, it item, linked map[identity]string) error {
	header, err := tar.FileInfoHeader(it.info, "")
	if err == nil {
		header.Name, err = filepath.Rel(f.Root, it.path)
	}
	if err != nil {
		return err
	}
	header.Size = it.size
	stat := it.info.Sys().(*syscall.Stat_t)
	key := identity{stat.Dev, stat.Ino, it.size}
	if first, seen := linked[key]; seen { // a checkpoint shares its standby's files
		header.Typeflag, header.Linkname, header.Size = tar.TypeLink, first, 0
	}
	out := tar.NewWriter(w)
	err = out.WriteHeader(header)
	for left := header.Size; left > 0 && err == nil; left -= copyStep {
		_, err = io.CopyN(out, it.content, min(left, copyStep))
		err = errors.Join(err, ctx.Err())
	}
	if err != nil {
		return err
	}
	if header.Typeflag == tar.TypeReg {
		linked[key] = header.Name
	}
	return out.Flush()
}

// erased reports whether the file has been emptied.
func (it *item) erased() bool {
	now, err := it.file.Stat()
	return err == nil && now.Size() == 0
}

// openAll opens all that is beneath a folder, in the order of the names, but for turn.
func (f Folder) openAll(dir string) ([]item, error) {
	for try := 1; ; try++ {
		names, err := f.list(dir)
		if err != nil {
			return nil, err
		}
		var items []item
		newest := store.Newest(names)
		order := slices.Clone(names)
		slices.SortStableFunc(order, func(a, b string) int { return f.turn(dir, a) - f.turn(dir, b) })
		for i := 0; i < len(order) && err == nil; i++ {
			path := filepath.Join(dir, order[i])
			items, err = f.open(items, path, path == f.Log || order[i] == newest)
		}
		if now, _ := f.list(dir); err == nil && slices.Equal(now, names) {
			return items, nil
		}
		release(items)
		if err != nil && (!errors.Is(err, fs.ErrNotExist) || try == maxTries) {
			return nil, err
		} else if try == maxTries {
			return nil, fmt.Errorf("%s changed each of the %d times that it was read", dir, maxTries)
		}
	}
}

// turn is negative for what must be no newer than the files beside it, since it counts on them, and positive for what must be no older.
func (f Folder) turn(dir, name string) int {
	switch {
	case name == archive.IndexName || filepath.Join(dir, name) == f.Log:
		return -1
	case name == f.Label:
		return 1
	}
	return 0
}

func (f Folder) list(dir string) ([]string, error) {
	names, err := vfs.OS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return f.Omit(filepath.Join(dir, name)) }), err
}

// open adds what is at path to items. Even after an error they have all that must be released.
func (f Folder) open(items []item, path string, growing bool) (_ []item, err error) {
	it := item{path: path}
	switch it.info, err = os.Stat(path); {
	case err != nil:
		return items, err
	case it.info.IsDir():
		beneath, err := f.openAll(path)
		return append(append(items, it), beneath...), err
	case !it.info.Mode().IsRegular():
		return items, nil
	}
	if it.file, err = os.Open(path); err == nil {
		err = it.fix(growing)
	}
	return append(items, it), err
}

// fix decides what is archived of an open file.
func (it *item) fix(growing bool) (err error) {
	if it.info, err = it.file.Stat(); err != nil {
		return err
	}
	for try := 0; growing && try < maxTries; try++ { // a log that is really damaged is kept as it is
		if it.content, it.size, err = record.Synced(it.file); !errors.Is(err, record.ErrDamaged) {
			return err
		}
	}
	if it.content, it.size = it.file, it.info.Size(); it.size > page.Size {
		return nil
	}
	content, err := io.ReadAll(it.file) // some small files are written in place
	it.content, it.size = bytes.NewReader(content), int64(len(content))
	return err
}
