package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A snapshot is a folder of hard links to a store's segments, with the offset at which the newest then ended. Nothing before
// that offset is ever written again, so it copies no data, and takes space only for the segments that Tidy has since replaced.

// ErrLarger means that a store or a snapshot has pages beyond the end that it was opened with.
var ErrLarger = errors.New("it was written for a larger disk")

// ErrTidied means that a Mark can no longer be kept, since Tidy has replaced one of its segments.
var ErrTidied = errors.New("the store has been compacted since it was marked")

// A Mark is a store's content at one moment.
type Mark struct {
	store    *Store
	segments []*segment

	// End is needed to open the snapshot.
	End int64
}

// Mark returns the present content, all of which must have been synced. It does not wait for the disk.
func (s *Store) Mark() Mark {
	s.mu.RLock()
	defer s.mu.RUnlock()
	m := Mark{store: s, segments: slices.Clone(s.segments)}
	if len(s.segments) > 0 {
		m.End = s.newest().used
	}
	return m
}

// Link makes a snapshot in an empty folder, which is durable once the folder has been synced. It holds up no Append.
func (m Mark) Link(dir string) error {
	s := m.store
	s.tidying.Lock()
	defer s.tidying.Unlock()
	s.mu.RLock()
	now := slices.Clone(s.segments)
	s.mu.RUnlock()
	if len(now) == 0 {
		return ErrClosed
	}
	for _, seg := range m.segments {
		if !slices.Contains(now, seg) {
			return ErrTidied
		}
		if err := s.fs.Link(seg.path(s.dir), seg.path(dir)); err != nil {
			return err
		}
	}
	return nil
}

// OpenSnapshot opens a snapshot as a store that can only be read. It changes no file. The caller should check its tree's root.
func OpenSnapshot(fs vfs.FS, dir string, pages int, end int64) (*Store, error) {
	s := &Store{fs: fs, dir: filepath.Clean(dir), pages: pages, sizes: defaultSizes, open: map[serial]*segment{}, index: newIndex(pages)}
	s.refusal = errors.New("a snapshot cannot be changed")
	names, err := fs.List(dir)
	if err == nil {
		_, err = s.loadSegments(names, func(fs vfs.FS, path string, visit func(record.Record) error) (*record.Log, error) {
			return record.OpenPrefix(fs, path, end, visit)
		}, nil)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open snapshot %s: %w", dir, err), s.Close())
	}
	return s, nil
}
