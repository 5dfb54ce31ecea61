package archive

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Draft is a moment whose hashes are known, and whose blocks are being gathered. After an error it is of no use.
type Draft struct {
	packer
	tree  *hashtree.Tree
	found map[page.Number]extent
	kept  bool // by the index
}

// Begin starts a moment with the hashes of a tree, which becomes the archive's. The caller closes it.
func (a *Archive) Begin(tree *hashtree.Tree) *Draft {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := &Draft{packer: packer{Archive: a}, tree: tree, found: map[page.Number]extent{}}
	a.drafts = append(a.drafts, d)
	return d
}

// Close removes whatever has not been committed, since that may have filled the volume.
func (d *Draft) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.drafts = slices.DeleteFunc(d.drafts, func(other *Draft) bool { return other == d })
	if !d.kept && len(d.files) > 0 {
		d.sweep()
	}
}

// Put supplies blocks that Commit has asked for, and checks each against its hash.
func (d *Draft) Put(blocks []store.Block) (err error) {
	content := make([]byte, page.Size)
	for _, b := range blocks {
		if !hasData(b.Hash) || b.Hash != d.tree.Get(b.Number) || b.Unpack(content) != nil || page.Sum(content) != b.Hash {
			return fmt.Errorf("block %d is not the one that the moment has", b.Number)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.ensureDir(); err != nil {
		return err
	}
	for _, b := range blocks {
		if d.found[b.Number], err = d.put(b.Data, record.Checksum(b.Data)); err != nil {
			return err
		}
	}
	return d.flush()
}

// Commit adds the moment to the archive and replaces its note, or else returns the pages that it still lacks.
// It takes what it can from a view of the store, which may be nil, and keeps that for the next call.
func (d *Draft) Commit(m Moment, note []byte, view *store.View) (lacking []page.Number, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.ensureDir(); err != nil || d.index.find(m.ID) >= 0 {
		return nil, err
	}
	entries, lacking, err := d.gather(view)
	if err != nil || len(lacking) > 0 {
		for _, e := range entries {
			if e.length > 0 {
				d.found[e.number] = e.extent
			}
		}
		return lacking, err
	}
	x, next := d.index.clone(), step{Moment: m, Pages: d.tree.Pages(), Root: d.tree.Root()}
	if err := d.writeMap(&next, entries); err != nil {
		return nil, err
	}
	x.Chain, x.Note = append(x.Chain, next), note
	d.listIn(&x)
	if err := d.commit(x); err != nil {
		return nil, err
	}
	if d.tip, d.afresh, d.kept = d.tree.Clone(), false, true; view != nil {
		d.tip.Share(view.Tree)
	}
	return nil, nil
}

// gather returns the moment's map, and the pages of it whose data has no place yet.
func (d *Draft) gather(view *store.View) (entries []entry, lacking []page.Number, _ error) {
	tip, err := d.tipTree()
	if err != nil {
		return nil, nil, err
	}
	d.links = map[string]serial{}
	segments := map[string]vfs.File{} // that cannot be linked
	defer func() {
		for _, f := range segments {
			f.Close()
		}
	}()
	pages := max(tip.Pages(), d.tree.Pages())
	if tip = Resized(tip, pages); d.afresh {
		for n := range d.tree.All() {
			tip.Set(n, page.Absent)
		}
	}
	for n := range hashtree.Diff(tip, Resized(d.tree, pages)) {
		e := entry{number: n, extent: d.found[n], hash: d.tree.Get(n)}
		switch {
		case e.length > 0 || !hasData(e.hash):
		case view != nil && view.Tree.Get(n) == e.hash:
			if e.extent, err = d.take(view.Locate(n), segments); err != nil {
				return nil, nil, err
			}
		default:
			lacking = append(lacking, n)
		}
		entries = append(entries, e)
	}
	return entries, lacking, d.flush()
}
