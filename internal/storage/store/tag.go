package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A replica's store has a tag, which is an empty file with a random name beside its folder, and is made after the first segment.
// So one that has a tag and no segment has lost them all.
//
// Every store numbers its segments from 1, so a backup of one that is copied over another can add up to a third. Such a copy leaves
// two tags. Unless some segments then cover others, the backup has replaced them all, or has left one unsealed where that is damage.

func tagPrefix(dir string) string { return "." + filepath.Base(dir) + "-" }

// listTags returns the paths of a store's tags.
func listTags(fs vfs.FS, dir string) (tags []string, _ error) {
	names, err := fs.List(filepath.Dir(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, tagPrefix(dir)) {
			tags = append(tags, filepath.Join(filepath.Dir(dir), name))
		}
	}
	return tags, err
}

// checkTags is listTags, but fails with ErrDamaged if the store may have segments of another.
func checkTags(fs vfs.FS, dir string) ([]string, error) {
	tags, err := listTags(fs, dir)
	if len(tags) > 1 {
		found, _ := listSegments(fs, dir) // opening meets the same error
		if _, covered, _ := widest(found); len(covered) > 0 {
			return nil, errMixed(dir)
		}
	}
	return tags, err
}

// retag replaces the tags with a new one. A store works without any, so neither a full disk nor a failing one is reported here.
func retag(fs vfs.FS, dir string, tags []string) {
	for _, tag := range tags {
		_ = fs.Remove(tag)
	}
	if f, err := fs.Create(filepath.Join(filepath.Dir(dir), tagPrefix(dir)+rand.Text())); err == nil {
		_ = f.Close()
	}
}

func untag(fs vfs.FS, dir string) error {
	tags, err := listTags(fs, dir)
	for _, tag := range tags {
		err = errors.Join(err, fs.Remove(tag))
	}
	return err
}
