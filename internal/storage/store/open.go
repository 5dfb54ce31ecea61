package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// Open opens the store in dir, or creates it, with room for the given number of
// pages. All that the store then shows is durable. A store may be open only once
// at a time, unless it has been halted.
func Open(fs vfs.FS, dir string, pages int) (*Store, error) {
	return open(fs, dir, pages, true, record.Open, nil)
}

// Resume is Open for a replica, which has a tag. What the store shows may be durable only after its first Sync.
func Resume(fs vfs.FS, dir string, pages int) (*Store, error) { return resume(fs, dir, pages, nil) }

func resume(fs vfs.FS, dir string, pages int, read *preread) (*Store, error) {
	tags, err := checkTags(fs, dir)
	if err != nil {
		return nil, err
	}
	s, err := open(fs, dir, pages, len(tags) == 0, record.Resume, read)
	if err == nil && len(tags) != 1 {
		retag(fs, dir, tags)
	}
	return s, err
}

// Reopen is Open for a store that has existed, so that one which is missing is damaged.
func Reopen(fs vfs.FS, dir string, pages int) (*Store, error) {
	return open(fs, dir, pages, false, record.Open, nil)
}

func open(fs vfs.FS, dir string, pages int, create bool, newest opener, read *preread) (*Store, error) {
	if pages < 0 || pages > hashtree.MaxPages {
		return nil, fmt.Errorf("open store %s: cannot hold %d pages; the limit is %d", dir, pages, hashtree.MaxPages)
	}
	s := &Store{fs: fs, dir: filepath.Clean(dir), pages: pages, sizes: defaultSizes, open: map[serial]*segment{}, index: newIndex(pages), staged: map[page.Number]stagedBlock{}}
	if err := s.load(create, newest, read); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", dir, err), s.Close())
	}
	return s, nil
}

func (s *Store) load(create bool, newest opener, read *preread) error {
	names, err := s.fs.List(s.dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if create && len(spansOf(names)) == 0 {
		if err := s.fs.MkdirAll(s.dir); err != nil {
			return err
		}
		names = []string{span{firstSegment, firstSegment}.name()}
	}
	covered, err := s.loadSegments(names, newest, read)
	if err == nil && s.newest().needs > s.newest().last { // a crash came between the seal and the next one's name
		err = s.startSegment()
	}
	if err == nil && len(covered) > 0 {
		err = s.Flush()
	}
	if err != nil {
		return err
	}
	// What a rewrite has left can go, now that the newest log has synced the folder.
	err = s.fs.RemoveAll(filepath.Join(s.dir, draftName))
	for _, old := range covered {
		err = errors.Join(err, s.fs.Remove(old.path(s.dir)))
	}
	return err
}

// An opener opens the newest segment's log, and visits its records.
type opener func(fs vfs.FS, path string, visit func(record.Record) error) (*record.Log, error)

// loadSegments reads the segments that make up the store, and returns those that a rewrite has replaced.
func (s *Store) loadSegments(names []string, open opener, read *preread) (covered []span, _ error) {
	spans, covered, err := widest(spansOf(names))
	if err == nil {
		err = s.checkCovered(spans, covered)
	}
	if err != nil {
		return nil, err
	}
	loaded, err := s.loadPreread(read, spans)
	if err != nil {
		return nil, err
	}
	newest := spans[len(spans)-1]
	for _, sealed := range spans[loaded : len(spans)-1] {
		if err := s.loadSealed(sealed, newest.last); err != nil {
			return nil, err
		}
	}
	if err := s.loadNewest(newest, reach(names), open); err != nil {
		return nil, err
	}
	return covered, s.checkBases()
}

func (s *Store) openSealed(name span) (seg *segment, err error) {
	seg = s.newSegment(name)
	if seg.Log, err = record.OpenSealed(s.fs, name.path(s.dir)); err != nil {
		return nil, err
	}
	s.adopt(seg)
	s.segments = append(s.segments, seg)
	return seg, nil
}

func (s *Store) loadSealed(name span, newest segmentID) error {
	seg, err := s.openSealed(name)
	if err != nil {
		return err
	}
	h, err := seg.summary()
	if err == nil {
		err = s.check(h, newest)
	}
	if err == nil {
		seg.drops = drops(h.entries)
		s.apply(seg, h, seg.End())
	}
	return err
}

func (s *Store) loadNewest(name span, reach segmentID, open opener) (err error) {
	seg := s.newSegment(name)
	seg.Log, err = open(s.fs, name.path(s.dir), func(r record.Record) error {
		h, err := decodeHead(seg.serial, r)
		if err == nil {
			err = s.check(h, reach)
		}
		if err == nil {
			s.applyNewest(seg, h, r.Body, r.End)
		}
		return err
	})
	if err == nil {
		s.adopt(seg)
		s.segments = append(s.segments, seg)
	}
	return err
}

func (s *Store) check(h head, newest segmentID) error {
	if h.needs > newest {
		return missing(h.needs)
	}
	for _, e := range h.entries {
		if err := s.checkRange(e.number, 1); err != nil {
			return fmt.Errorf("%w: %w", ErrLarger, err)
		}
	}
	return nil
}

// Check makes the store refuse changes if a file of it has been removed, replaced or cut short while it was open.
func (s *Store) Check() error {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	return s.refuse(s.checkFiles())
}

// checkFiles comes before a file is made or replaced, so that another store's folder is never added to. The caller holds tidying.
func (s *Store) checkFiles() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, seg := range s.segments {
		if same, err := seg.At(seg.path(s.dir)); !same {
			return cmp.Or(err, fmt.Errorf("%s has been removed or replaced while it was in use", seg.path(s.dir)))
		}
	}
	return nil
}

// Remove durably deletes the store in dir, which must not be open, and dir with it.
// If it is cut short, Open finds the store whole, empty or damaged, but never older.
func Remove(fs vfs.FS, dir string) error {
	if err := untag(fs, dir); err != nil {
		return err
	}
	spans, err := listSegments(fs, dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, name := range spans {
		if err := fs.Remove(name.path(dir)); err != nil {
			return err
		}
		if err := fs.SyncDir(dir); err != nil {
			return err
		}
	}
	if err := fs.RemoveAll(dir); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(filepath.Clean(dir)))
}

// Backdated reports whether the file that the store in dir last wrote to has since been replaced by a copy that kept its date.
func Backdated(fs vfs.FS, dir string) bool {
	spans, _ := listSegments(fs, dir)
	if len(spans) == 0 {
		return false
	}
	id, err := vfs.Identify(fs, spans[len(spans)-1].path(dir))
	return err == nil && id.Backdated
}
