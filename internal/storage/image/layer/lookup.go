package layer

import (
	"errors"
	"fmt"
	"sort"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// An Entry describes one block of a layer.
type Entry struct {
	Number page.Number
	Hash   page.Hash
	crc    uint32
}

// End is the Number of the entry that follows the last. No disk has such a block.
const End page.Number = maxPages

// Next returns the first block that the layer holds at or after n.
func (f *File) Next(n page.Number) (e Entry, err error) {
	err = f.use(func() (err error) {
		_, e, err = f.seek(n)
		return err
	})
	return e, err
}

// Find returns the first block with content h, unless that is zeros. Damage can make it miss.
func (f *File) Find(h page.Hash) (n page.Number, ok bool) {
	_, n, ok = f.find(h)
	return n, ok
}

// FindSlot is Find for the block's slot.
func (f *File) FindSlot(h page.Hash) (slot int, ok bool) {
	slot, _, ok = f.find(h)
	return slot, ok
}

func (f *File) find(h page.Hash) (slot int, n page.Number, ok bool) {
	cells := 2 * f.Blocks()
	if cells == 0 {
		return 0, 0, false
	}
	err := f.use(func() error {
		table := f.index[f.Blocks()*entrySize:]
		for cell, tried := home(h, cells), 0; tried < cells; cell, tried = (cell+1)%cells, tried+1 {
			slot = int(le.Uint32(table[cell*cellSize:])) - 1
			if slot < 0 {
				return nil
			}
			if slot >= f.Blocks() {
				return errors.New("its hash table is damaged")
			}
			if page.Hash(f.index[slot*entrySize+4:]) == h { // most searches find nothing, and need check nothing
				e, err := f.entry(slot)
				n, ok = e.Number, e.Hash == h
				return err
			}
		}
		return nil
	})
	return slot, n, ok && err == nil
}

// seek returns the first slot whose block is n or later. The search trusts
// unchecked numbers, and its result is then proved by the two entries around it.
func (f *File) seek(n page.Number) (int, Entry, error) {
	// No more than all the holes lie before n, so a dense layer needs no search.
	hi := min(int(n), f.Blocks())
	lo := min(max(int(n)-(f.Pages()-f.Blocks()), 0), hi)
	slot := lo + sort.Search(hi-lo, func(i int) bool {
		return page.Number(le.Uint32(f.index[(lo+i)*entrySize:])) >= n
	})
	e, err := f.entry(slot)
	if err != nil || e.Number == n {
		return slot, e, err
	}
	sound := e.Number > n
	if sound && slot > 0 {
		before, err := f.entry(slot - 1)
		sound = err == nil && before.Number < n
	}
	if !sound {
		return 0, Entry{}, fmt.Errorf("its index is damaged near block %d", n)
	}
	return slot, e, nil
}

func (f *File) entry(slot int) (Entry, error) {
	if slot == f.Blocks() {
		return Entry{Number: End}, nil
	}
	b := [entrySize]byte(f.index[slot*entrySize:])
	if le.Uint32(b[checkOffset:]) != f.trailer.check(slot, b[:]) {
		return Entry{}, fmt.Errorf("entry %d of its index is damaged", slot)
	}
	return Entry{Number: page.Number(le.Uint32(b[:])), Hash: page.Hash(b[4:]), crc: le.Uint32(b[crcOffset:])}, nil
}

// use runs a reader, whose failure is corruption, and makes the file count as changed.
func (f *File) use(do func() error) error {
	if err := do(); err != nil {
		f.rotten.Store(true)
		return f.corrupt(err)
	}
	return nil
}
