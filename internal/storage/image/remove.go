package image

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// Hold keeps layers, which the node need not have yet, from Remove until release is called.
// A layer is also held while it is being fetched, served or committed.
func (l *Library) Hold(names ...page.Hash) (release func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held := make([]*handle, len(names))
	for i, name := range names {
		held[i] = l.handleLocked(name)
		held[i].holds++
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, h := range held {
			h.holds--
			h.released = time.Now()
		}
	}
}

// Own returns, in order, the layers of which the node's own folder has a copy or a part.
func (l *Library) Own() ([]page.Hash, error) {
	return list([]string{l.dir}, layerSuffix, layerSuffix+partialSuffix)
}

// Remove deletes the node's own copy of a layer, and any part that was fetched, unless the layer has been held at any
// time after since. Images that have it open go on reading it but are no longer mended, and its space is freed after them.
func (l *Library) Remove(name page.Hash, since time.Time) (removed bool, err error) {
	doomed, err := l.withdraw(name, since)
	if errors.Is(err, errHeld) {
		return false, nil
	}
	for _, path := range doomed {
		err = errors.Join(err, os.Remove(path))
	}
	return len(doomed) > 0, err
}

var errHeld = errors.New("the layer is in use")

// Erase is Remove for a layer whose content must go. It is durable, fails if the layer has been held, and leaves nothing to images that have it open.
func (l *Library) Erase(name page.Hash, since time.Time) error {
	if _, err := l.withdraw(name, since); err != nil {
		return err
	}
	for _, suffix := range []string{"", partialSuffix} { // also those that an earlier call withdrew
		path := l.aside(LayerPath(l.dir, name) + suffix)
		if err := cmp.Or(os.Truncate(path, 0), os.Remove(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return vfs.OS.SyncDir(l.dir)
}

func (l *Library) aside(path string) string {
	return filepath.Join(l.dir, importPrefix+filepath.Base(path))
}

// withdraw renames the layer's files, since freeing their blocks takes too long to do under the lock.
func (l *Library) withdraw(name page.Hash, since time.Time) (doomed []string, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := l.handles[name]; h != nil && (h.holds > 0 || h.released.After(since)) {
		return nil, errHeld
	}
	delete(l.handles, name)
	own := LayerPath(l.dir, name)
	for _, path := range []string{own, own + partialSuffix} {
		aside := l.aside(path)
		if err := os.Rename(path, aside); err == nil {
			doomed = append(doomed, aside)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return doomed, err
		}
	}
	return doomed, nil
}
