package testbed

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// NewDir makes a folder for one cluster under parent, with a name that starts with prefix.
// It first removes those of that prefix whose clusters were killed. The logs that a failure has left are kept.
func NewDir(parent, prefix string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(parent)
	for _, e := range entries {
		if number, ok := strings.CutPrefix(e.Name(), prefix); ok && e.IsDir() && number != "" && strings.Trim(number, "0123456789") == "" {
			err = errors.Join(err, removeIfAbandoned(filepath.Join(parent, e.Name())))
		}
	}
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, prefix)
}

// removeIfAbandoned goes by the cluster's state, which exists only while its owner has the lock, unless that has died.
// It locks no folder without one, since that folder's owner may be about to.
func removeIfAbandoned(dir string) error {
	hasState := func() bool { _, err := os.Stat(statePath(dir)); return err == nil }
	lock, err := os.Open(dir)
	if err != nil {
		return nil // it has just gone, or is another user's
	}
	defer lock.Close()
	if !hasState() || unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil || !hasState() {
		return nil // it is in use
	}
	return os.RemoveAll(dir)
}
