package layer

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// These methods take a layer as a plain set of blocks. All but FindSlot read the index from the
// file and not through the mapping, so that a node can use any number of layers in bounded memory.

// probedCells is how far ProbeSlot follows the table, which is half empty.
const probedCells = 32

// ProbeSlot is FindSlot at the cost of two or three reads.
func (f *File) ProbeSlot(h page.Hash) (slot int, ok bool) {
	cells := 2 * f.Blocks()
	if cells == 0 {
		return 0, false
	}
	first := home(h, cells)
	table := make([]byte, min(probedCells, cells-first)*cellSize)
	if _, err := f.file.ReadAt(table, Offset(f.Blocks())+int64(f.Blocks()*entrySize+first*cellSize)); err != nil {
		return 0, false
	}
	for ; len(table) > 0 && le.Uint32(table) != 0; table = table[cellSize:] {
		if slot = int(le.Uint32(table)) - 1; f.SlotHas(slot, h) {
			return slot, true
		}
	}
	return 0, false
}

// SlotHas reports whether there is such a slot, and its content is h.
func (f *File) SlotHas(slot int, h page.Hash) bool {
	entries, err := f.readEntries(slot, 1)
	return err == nil && entries[0].Hash == h
}

// PeekSlots is ReadSlots for any slots that are asked for, checked only against their CRCs. If they exist, its error is a *CorruptError.
func (f *File) PeekSlots(first int, dst []byte) error {
	defer reads.Enter(f.file.Name())()
	entries, err := f.readEntries(first, len(dst)/page.Size)
	if err != nil {
		return err
	}
	if _, err := f.file.ReadAt(dst, Offset(first)); err != nil {
		return f.rot(err)
	}
	for i, e := range entries {
		if !e.hasCRC(page.At(dst, i)) {
			return f.rot(fmt.Errorf("block %d does not match its hash", e.Number))
		}
	}
	return nil
}

// Rotten reports whether a read or a lookup has met damage.
func (f *File) Rotten() bool { return f.rotten.Load() }

func (f *File) readEntries(first, count int) ([]Entry, error) {
	if first < 0 || first+count > f.Blocks() {
		return nil, fmt.Errorf("layer %s has no slot %d", f.name, first+count-1)
	}
	raw, entries := make([]byte, count*entrySize), make([]Entry, count)
	_, err := f.file.ReadAt(raw, Offset(f.Blocks())+int64(first)*entrySize)
	for i := 0; i < count && err == nil; i++ {
		entries[i], err = f.parseEntry(first+i, raw[i*entrySize:])
	}
	if err != nil {
		return nil, f.rot(err)
	}
	return entries, nil
}

func (f *File) rot(cause error) error {
	f.rotten.Store(true)
	return f.corrupt(cause)
}
