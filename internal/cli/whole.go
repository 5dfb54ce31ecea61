package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// createWhole makes a new file that only its owner can read, and gives it its name only once it is filled and durable.
func createWhole(path string, fill func(*os.File) error) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already exists", path))
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".part-")
	if err != nil {
		return err
	}
	defer f.Close()
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	if err := publish(f.Name(), path, renameToNew, os.Link); err != nil {
		return fmt.Errorf("%w; the finished file is %s", err, f.Name())
	}
	return vfs.OS.SyncDir(filepath.Dir(path))
}

func renameToNew(from, to string) error {
	return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
}

// publish gives a file a name that nothing has, by the first of the ways that its file system has.
// NFS can only link. A mounted bucket can do neither, so there a file that appears at that very instant is replaced.
func publish(draft, path string, ways ...func(from, to string) error) error {
	for _, way := range ways {
		if way(draft, path) == nil {
			return os.RemoveAll(draft) // which a link has left
		}
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already exists: it appeared during the export, and is untouched", path))
	}
	return os.Rename(draft, path)
}
