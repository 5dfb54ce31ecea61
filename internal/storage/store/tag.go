package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// CheckTag fails with ErrDamaged if the store in dir may have segments of another. It comes before the store is opened or created.
//
// Every store numbers its segments from 1, so a backup of one that is copied over another can add up to a third.
// So each has a tag, which is an empty file with a random name beside dir, and such a copy leaves two. Unless some
// segments then cover others, the backup has replaced them all, or has left one unsealed where that is damage.
func CheckTag(fs vfs.FS, dir string) error {
	parent, prefix := filepath.Dir(dir), "."+filepath.Base(dir)+"-"
	found, err := listSegments(fs, dir)
	if errors.Is(err, os.ErrNotExist) {
		err = fs.MkdirAll(dir)
	}
	if err != nil {
		return err
	}
	names, err := fs.List(parent)
	if err != nil {
		return err
	}
	tags := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	if _, covered, _ := widest(found); len(tags) > 1 && len(covered) > 0 {
		return errMixed(dir)
	}
	if len(tags) == 1 && len(found) > 0 {
		return nil
	}
	// A store works without a tag, so neither a full disk nor a failing one is reported here.
	for _, tag := range tags {
		_ = fs.Remove(filepath.Join(parent, tag))
	}
	if f, err := fs.Create(filepath.Join(parent, prefix+rand.Text())); err == nil {
		_ = f.Close()
	}
	return nil
}
