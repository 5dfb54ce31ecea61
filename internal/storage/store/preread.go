package store

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// Nearly all the work of opening a store is to index its sealed segments, which never change. So that can be done
// beforehand, while another process still writes the store. The index is used only if the store still begins with those very files.

// Prereads holds such indexes until their stores are opened. It is safe for concurrent use, and a nil one holds none.
type Prereads struct{ byFolder sync.Map }

type preread struct {
	index    index // with room for any page
	pages    int   // that its entries need
	segments []prereadSegment
}

type prereadSegment struct {
	span
	identity vfs.Identity // from before it was read
	summary  head         // without its entries
	size     int64
	drops    int
}

// Read indexes the store in dir, or brings its index up to date. It changes no file, and leaves any error for the opening to find.
func (p *Prereads) Read(fs vfs.FS, dir string) {
	found, _ := listSegments(fs, dir)
	spans, _, err := widest(found)
	if err != nil {
		return
	}
	r := p.take(dir)
	if !r.begins(fs, dir, spans) {
		r = &preread{index: newIndex(hashtree.MaxPages)}
	}
	for _, name := range spans[len(r.segments) : len(spans)-1] {
		if r.add(fs, dir, name) != nil {
			break
		}
	}
	r.index.tree.Root()
	p.byFolder.Store(dir, r)
}

// Resume is the package's, with any index that has been read.
func (p *Prereads) Resume(fs vfs.FS, dir string, pages int) (*Store, error) {
	return resume(fs, dir, pages, p.take(dir))
}

// Drop frees the indexes that have not been used.
func (p *Prereads) Drop() {
	if p != nil {
		p.byFolder.Clear()
	}
}

func (p *Prereads) take(dir string) *preread {
	if p == nil {
		return nil
	}
	held, _ := p.byFolder.LoadAndDelete(dir)
	r, _ := held.(*preread)
	return r
}

// begins reports whether the files that have been read are the first of a store's, and not its newest.
func (r *preread) begins(fs vfs.FS, dir string, spans []span) bool {
	return r != nil && len(r.segments) < len(spans) && slices.EqualFunc(r.segments, spans[:len(r.segments)], func(seg prereadSegment, name span) bool {
		identity, err := vfs.Identify(fs, name.path(dir))
		return err == nil && seg.span == name && identity == seg.identity
	})
}

// add leaves the index as it was after an error.
func (r *preread) add(fs vfs.FS, dir string, name span) error {
	identity, err := vfs.Identify(fs, name.path(dir))
	if err != nil {
		return err
	}
	seg := &segment{span: name, serial: serial(len(r.segments) + 1)}
	if seg.Log, err = record.OpenSealed(fs, name.path(dir)); err != nil {
		return err
	}
	defer seg.Close()
	h, err := seg.summary()
	if err != nil {
		return err
	}
	for _, e := range h.entries {
		r.index.set(e)
		r.pages = max(r.pages, int(e.number)+1)
	}
	r.segments = append(r.segments, prereadSegment{name, identity, head{needs: h.needs, stamp: h.stamp}, seg.End(), drops(h.entries)})
	return nil
}

// loadPreread is loadSealed for the first of an empty store's segments. It returns how many it has loaded, which is none if r does not fit.
func (s *Store) loadPreread(r *preread, spans []span) (loaded int, err error) {
	if !r.begins(s.fs, s.dir, spans) || r.pages > s.pages {
		return 0, nil
	}
	s.index = r.index
	s.index.tree.Narrow(s.pages)
	for _, read := range r.segments {
		seg, err := s.openSealed(read.span)
		if err == nil {
			err = s.check(read.summary, spans[len(spans)-1].last)
		}
		if err != nil {
			return 0, err
		}
		seg.drops = read.drops
		s.apply(seg, read.summary, read.size)
	}
	return len(r.segments), nil
}
