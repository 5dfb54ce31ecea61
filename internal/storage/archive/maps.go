package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A map is a CRC-32C and then entries, in the order of their pages. Integers are little-endian.
//
//	entry | page number | file | offset | CRC-32C of the data | data length | SHA-256 of the page |
//	             4         4       4               4                  2                32
const entrySize = 50

// An entry is a block without its data. That of a page which is zeros or absent has no extent.
type entry struct {
	number page.Number
	extent
	hash page.Hash
}

type extent struct {
	file             serial
	offset, checksum uint32
	length           uint16
}

func mapSize(entries int) int { return crc32.Size + entries*entrySize }

func hasData(h page.Hash) bool { return h != page.Absent && h != page.Zero }

func byNumber(e entry, n page.Number) int { return cmp.Compare(e.number, n) }

// writeMap makes a step's map a new file, whose content is durable. The caller holds mu.
func (a *Archive) writeMap(s *step, entries []entry) error {
	b := make([]byte, crc32.Size, mapSize(len(entries)))
	for _, e := range entries {
		for _, n := range [...]uint32{uint32(e.number), uint32(e.file), e.offset, e.checksum} {
			b = binary.LittleEndian.AppendUint32(b, n)
		}
		b = append(binary.LittleEndian.AppendUint16(b, e.length), e.hash[:]...)
	}
	a.serials++
	s.Map, s.Entries = a.serials, len(entries)
	f, err := a.fs.Create(a.path(s.Map))
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(f, checked(b), 0), f.Close())
}

func (a *Archive) readMap(s step) ([]entry, error) {
	body, err := a.readChecked(a.path(s.Map))
	if err != nil {
		return nil, err
	}
	return decodeMap(body)
}

func decodeMap(body []byte) ([]entry, error) {
	if len(body)%entrySize != 0 {
		return nil, fmt.Errorf("%w: a map of %d bytes", ErrDamaged, len(body))
	}
	entries := make([]entry, 0, len(body)/entrySize)
	for b := range slices.Chunk(body, entrySize) {
		word := func(i int) uint32 { return binary.LittleEndian.Uint32(b[4*i:]) }
		entries = append(entries, entry{page.Number(word(0)), extent{serial(word(1)), word(2), word(3), binary.LittleEndian.Uint16(b[16:])}, page.Hash(b[18:])})
	}
	return entries, nil
}

// overlaid merges two maps. The later one's entries win.
func overlaid(earlier, later []entry) []entry {
	merged := make([]entry, 0, len(earlier)+len(later))
	for _, e := range later {
		i, found := slices.BinarySearchFunc(earlier, e.number, byNumber)
		if merged = append(append(merged, earlier[:i]...), e); found {
			i++
		}
		earlier = earlier[i:]
	}
	return append(merged, earlier...)
}

// treeOf returns the hashes of a chain's last step.
func treeOf(chain []step, read func(i int) ([]entry, error)) (*hashtree.Tree, error) {
	last := chain[len(chain)-1]
	tree := hashtree.New(last.Pages)
	for i := range chain {
		entries, err := read(i)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if int(e.number) < last.Pages {
				tree.Set(e.number, e.hash)
			}
		}
	}
	if tree.Root() != last.Root {
		return nil, fmt.Errorf("%w: a moment's maps do not add up to its root", ErrDamaged)
	}
	return tree, nil
}

// Resized returns a copy of a tree with another capacity, and without the pages that do not fit in it.
func Resized(tree *hashtree.Tree, pages int) *hashtree.Tree {
	if tree.Pages() == pages {
		return tree.Clone()
	}
	other := hashtree.New(pages)
	for n, h := range tree.All() {
		if int(n) < pages {
			other.Set(n, h)
		}
	}
	return other
}

// Tip returns the hashes that the next moment's map will be made against, in a tree that is the caller's own.
func (a *Archive) Tip() (*hashtree.Tree, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tipTree()
}

func (a *Archive) tipTree() (_ *hashtree.Tree, err error) {
	chain := a.index.Chain
	if len(chain) == 0 {
		return hashtree.New(0), nil
	}
	if a.tip == nil {
		if a.tip, err = treeOf(chain, func(i int) ([]entry, error) { return a.readMap(chain[i]) }); err != nil {
			return nil, err
		}
	}
	return a.tip.Clone(), nil
}
