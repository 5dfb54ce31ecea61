// Package prebuilt lets CI build the programs and disks that tests need once, and before any test that judges time.
package prebuilt

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FolderVariable names the folder that keeps what has been built. It must not outlast a change to the source.
const FolderVariable = "DRIFTDESK_TEST_BUILDS"

// Write makes the file at path, which the caller may then change. Under FolderVariable it is a copy, and build runs
// once for each name, whatever the number of processes that ask. Otherwise build runs each time.
func Write(path, name string, build func(path string) error) error {
	folder := os.Getenv(FolderVariable)
	if folder == "" {
		return build(path)
	}
	kept := filepath.Join(folder, name)
	if err := ensure(kept, build); err != nil {
		return err
	}
	// A program that this process wrote could not be run while a child that was forked meanwhile had yet to close it.
	if said, err := exec.Command("cp", kept, path).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", name, err, said)
	}
	return nil
}

func ensure(kept string, build func(path string) error) error {
	lock, err := os.Create(kept + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := build(kept + ".new"); err != nil {
		return err
	}
	return os.Rename(kept+".new", kept)
}
