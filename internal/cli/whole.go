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
	defer os.Remove(f.Name())
	defer f.Close()
	if err := fill(f); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	if err := publish(f.Name(), path); err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(path))
}

// publish gives a file a name that nothing has. A file system that cannot rename so, such as NFS, can link.
func publish(draft, path string) error {
	err := unix.Renameat2(unix.AT_FDCWD, draft, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) {
		err = os.Link(draft, path)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists: it appeared during the export, and is untouched", path)
	}
	return err
}
