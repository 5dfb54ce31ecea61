package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A folder is where one cluster keeps its files. Every path is absolute.
type folder struct {
	lock   *os.File
	state  string // keys, settings and data
	logs   string
	run    string // elsewhere, since the path of a unix socket must be short
	fsType string
}

func statePath(dir string) string { return filepath.Join(dir, "lab-cluster") }
func logsPath(dir string) string  { return filepath.Join(dir, "logs") }

// claim locks dir, and clears what a cluster that crashed there left behind.
func claim(dir string) (_ *folder, err error) {
	if dir == "" {
		return nil, errors.New("a cluster needs a folder")
	}
	if err := os.MkdirAll(logsPath(dir), 0o700); err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	f := &folder{state: statePath(dir), logs: logsPath(dir)}
	if f.lock, err = os.Open(dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.lock.Close()
		}
	}()
	if err := unix.Flock(int(f.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("%s is in use by another cluster: %w", dir, err)
	}
	if err := os.RemoveAll(f.state); err != nil {
		return nil, err
	}
	if f.fsType, err = fsType(dir); err != nil {
		return nil, fmt.Errorf("find the file system of %s: %w", dir, err)
	}
	f.run, err = os.MkdirTemp("", "driftdesk-")
	return f, err
}

func (f *folder) release() error {
	return errors.Join(os.RemoveAll(f.state), os.RemoveAll(f.run), f.lock.Close())
}

func fsType(dir string) (string, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", err
	}
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		below, err := filepath.Rel(m.Mountpoint, dir)
		return err != nil || !filepath.IsLocal(below), false
	})
	var nearest mountinfo.Info
	for _, m := range mounts {
		if len(m.Mountpoint) >= len(nearest.Mountpoint) {
			nearest = *m
		}
	}
	return nearest.FSType, err
}
