package archive

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// Settling reads every map, so unless it is eager it waits for so many dropped moments,
	// or until the store has given up segments that are this part of its size.
	settleDropped = 4
	settlePart    = 16

	// A file of the archive's own is packed again once this part of it is garbage.
	garbagePart = 8
)

// A settling is one call of Settle.
type settling struct {
	packer
	next    index
	maps    [][]entry // of its chain
	changed []bool

	deferred bool // some file is yet to be packed again
}

// Settle frees the space of dropped moments, and of segments that the store has replaced. The store is nil if there is none.
//
// It is eager when the disk may be full. It then goes in passes, of which the first copies no block, and each later one about as much as has been freed.
func (a *Archive) Settle(s *store.Store, eager bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s == nil { // with which its hashes shared their memory
		a.tip = nil
	}
	w := a.newSettling()
	if due, err := w.survey(eager); !due || err != nil {
		return err
	}
	if !eager {
		return w.pass(s, math.MaxInt64)
	}
	for room, before := int64(0), w.next.ownBytes(); ; w = a.newSettling() {
		if err := w.pass(s, room); err != nil || !a.loose {
			return err
		}
		room = max(before-a.index.ownBytes(), 1)
	}
}

func (a *Archive) newSettling() *settling {
	return &settling{packer: packer{Archive: a, links: map[string]serial{}}, next: a.index.clone()}
}

// pass begins to copy out of no further file once it has chosen so many bytes.
func (w *settling) pass(s *store.Store, room int64) error {
	a := w.Archive
	first := a.serials + 1
	for _, stage := range []func() error{w.merge, func() error { return w.repoint(s) }, func() error { return w.repack(room) }, w.writeMaps} {
		if err := stage(); err != nil {
			for n := first; n <= a.serials; n++ { // the disk may be full, and the next try needs the room
				_ = a.fs.RemoveAll(a.path(n))
			}
			return err
		}
	}
	w.listIn(&w.next)
	used := w.used()
	w.next.Files = slices.DeleteFunc(w.next.Files, func(f file) bool { return used[f.Serial] == 0 })
	err := a.commit(w.next)
	if err == nil {
		a.unsettled, a.loose = 0, w.deferred
	}
	return err
}

// survey finds the segments that are now the archive's alone, and reports whether settling is due.
func (w *settling) survey(eager bool) (due bool, _ error) {
	var linked, left int64
	for i, f := range w.next.Files {
		if f.Segment == "" {
			continue
		}
		size, shared, err := w.inspect(f)
		if err != nil {
			return false, err
		}
		if linked += size; !shared {
			w.next.Files[i], left = file{Serial: f.Serial, Size: size}, left+size
		}
	}
	w.unsettled = left
	dropped := len(slices.DeleteFunc(slices.Clone(w.next.Chain), func(s step) bool { return s.ID != 0 }))
	return eager && (left > 0 || dropped > 0 || w.loose) || left > linked/settlePart || dropped >= settleDropped, nil
}

// merge reads the maps, and folds that of each dropped moment into the next.
func (w *settling) merge() error {
	var carried []entry
	chain := w.next.Chain
	w.next.Chain = nil
	for _, s := range chain {
		entries, err := w.readMap(s)
		if err != nil {
			return err
		}
		changed := len(carried) > 0
		if changed {
			entries = overlaid(carried, entries)
		}
		if carried = entries; s.ID != 0 {
			w.next.Chain, w.maps, w.changed, carried = append(w.next.Chain, s), append(w.maps, entries), append(w.changed, changed), nil
		}
	}
	if len(w.maps) > 0 && w.changed[0] {
		w.maps[0] = slices.DeleteFunc(w.maps[0], func(e entry) bool { return e.hash == page.Absent })
	}
	return nil
}

// move offers a new place to each block in the files that match, which are the archive's own.
func (w *settling) move(match func(file) bool, place func(entry) (extent, error)) error {
	from := map[serial]bool{}
	for _, f := range w.next.Files {
		from[f.Serial] = f.Segment == "" && match(f)
	}
	for i, entries := range w.maps {
		for j, e := range entries {
			if !from[e.file] {
				continue
			}
			at, err := place(e)
			if err != nil {
				return err
			}
			entries[j].extent, w.changed[i] = at, w.changed[i] || at != e.extent
		}
	}
	return nil
}

// repoint shares with the store whatever that has.
func (w *settling) repoint(s *store.Store) error {
	if s == nil {
		return nil
	}
	view, err := s.View()
	if err != nil {
		return err
	}
	defer view.Close()
	err = w.move(func(file) bool { return true }, func(e entry) (extent, error) {
		// The checksums differ if the store has only a stand-in for a block that has rotted.
		if at := view.Locate(e.number); view.Tree.Get(e.number) == e.hash && at.Checksum == e.checksum {
			return w.link(at)
		}
		return e.extent, nil
	})
	if errors.Is(err, syscall.EXDEV) { // the folder has a volume of its own, and can share nothing
		return nil
	}
	return err
}

// repack copies what is still needed out of the files that hold much else, the emptiest first. A rotten block stays rotten.
func (w *settling) repack(room int64) error {
	files, err := w.openFiles(w.next.Files)
	if err != nil {
		return err
	}
	defer files.close()
	used, copies, data := w.used(), map[extent]extent{}, make([]byte, page.Size)
	chosen := map[serial]bool{}
	for _, f := range slices.SortedStableFunc(slices.Values(w.next.Files), func(a, b file) int { return cmp.Compare(used[a.Serial], used[b.Serial]) }) {
		if bytes := used[f.Serial]; bytes > 0 && bytes < f.Size-f.Size/garbagePart {
			chosen[f.Serial], w.deferred, room = room > 0, room <= 0, room-bytes
		}
	}
	err = w.move(func(f file) bool { return chosen[f.Serial] }, func(e entry) (at extent, err error) {
		if at, ok := copies[e.extent]; ok {
			return at, nil
		}
		if err := files.read(e.extent, data[:e.length]); err != nil && !errors.Is(err, io.EOF) {
			return at, err
		}
		copies[e.extent], err = w.put(data[:e.length], e.checksum)
		return copies[e.extent], err
	})
	if err != nil {
		return err
	}
	return w.flush()
}

func (w *settling) writeMaps() error {
	for i, entries := range w.maps {
		if w.changed[i] {
			if err := w.writeMap(&w.next.Chain[i], entries); err != nil {
				return err
			}
		}
	}
	return nil
}

// used returns the bytes of each file that the maps point to.
func (w *settling) used() map[serial]int64 {
	used := map[serial]int64{}
	for _, entries := range w.maps {
		for _, e := range entries {
			used[e.file] += int64(e.length)
		}
	}
	return used
}
