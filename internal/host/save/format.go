package save

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// The memory is cut into stretches. Each part of a file begins on a page, and is padded to one. Integers are little-endian.
//
//	file    | head | stretch | stretch | ... | table |      the stretches in any order
//
//	head    | magic | version | pages | table's offset | table's length | CRC-32C of the table | CRC-32C of all this |
//	            8        4        4            8                8                   4                      4
//
//	stretch | its pages that are not zeros, ascending and end to end, each as the Data of a store.Block |
//
//	table   | for each stretch of the memory: | offset | count | entry | entry | ... |
//	                                              8        2
//
//	entry   | the page's place in the stretch | its data's length | its SHA-256 |
//	                         2                         2                 32
const (
	magic   = "driftsav"
	version = 1

	stretchPages = 512 // a huge page

	headSize, listSize, entrySize = 40, 10, 36
)

// errDamaged is a copy's own word that it is not the save, unlike an error of its disk or of the network.
var errDamaged = errors.New("it is damaged")

var little = binary.LittleEndian

type head struct {
	Magic          [len(magic)]byte
	Version, Pages uint32
	Offset, Length int64
	Table          uint32
}

func (h head) encode() []byte {
	b, _ := binary.Append(nil, little, h) // it has a fixed size
	return little.AppendUint32(b, record.Checksum(b))
}

func decodeHead(b []byte) (h head, _ error) {
	_, _ = binary.Decode(b, little, &h) // b is a page
	switch {
	case string(h.Magic[:]) != magic || string(h.encode()) != string(b[:headSize]):
		return h, fmt.Errorf("%w: its head fails its checksum", errDamaged)
	case h.Version != version:
		return h, fmt.Errorf("it is in format %d, of a later release", h.Version)
	case !validOffset(h.Offset) || !validOffset(h.Offset+whole(h.Length)):
		return h, fmt.Errorf("%w: its table has no place", errDamaged)
	}
	return h, nil
}

func validOffset(offset int64) bool {
	return offset > 0 && offset <= 2*page.MaxMemory && offset%page.Size == 0
}

// whole rounds a length up to whole pages.
func whole(length int64) int64 { return int64(page.Count(length)) * page.Size }

func stretchesOf(pages int) int { return (pages + stretchPages - 1) / stretchPages }

// A table says where a copy's pages lie.
type table struct {
	tree      *hashtree.Tree // only for reading
	stretches []stretch
}

type stretch struct {
	offset int64
	ends   *[stretchPages]uint32 // of each page's data, from offset; nil if all are zeros
}

// extent returns where the data of a page that is not Absent begins and ends.
func (t *table) extent(n page.Number) (from, to int64) {
	s, i := t.stretches[n/stretchPages], n%stretchPages
	if from = s.offset; i > 0 {
		from += int64(s.ends[i-1])
	}
	return from, s.offset + int64(s.ends[i])
}

// readTable fails with errDamaged unless the file's table is of the memory with that root.
func readTable(f file, root page.Hash) (*table, error) {
	first := page.Borrow(1)
	defer page.Return(first)
	if err := f.read(first, 0); err != nil {
		return nil, err
	}
	h, err := decodeHead(first)
	if err != nil {
		return nil, err
	}
	room, sum := page.Borrow(stretchPages), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	defer page.Return(room)
	in := bufio.NewReaderSize(io.TeeReader(&section{f: f, offset: h.Offset, left: h.Length, room: room}, sum), listSize+stretchPages*entrySize)
	t := &table{tree: hashtree.New(int(h.Pages))}
	for range stretchesOf(int(h.Pages)) {
		if err := t.readStretch(in); errors.Is(err, errEnded) {
			return nil, fmt.Errorf("%w: its table is short", errDamaged)
		} else if err != nil {
			return nil, err
		}
	}
	if sum.Sum32() != h.Table || t.tree.Root() != root {
		return nil, fmt.Errorf("%w: its table is not that of the saved memory", errDamaged)
	}
	t.tree = t.tree.Clone()
	return t, nil
}

func (t *table) readStretch(in *bufio.Reader) error {
	list, err := in.Peek(listSize)
	if err != nil {
		return err
	}
	s, count := stretch{offset: int64(little.Uint64(list))}, int(little.Uint16(list[8:]))
	if count > stretchPages || count > 0 && !validOffset(s.offset) {
		return fmt.Errorf("%w: a stretch has no place", errDamaged)
	}
	if list, err = in.Peek(listSize + count*entrySize); err != nil {
		return err
	}
	if count > 0 {
		s.ends = new([stretchPages]uint32)
	}
	first := len(t.stretches) * stretchPages
	for e := list[listSize:]; len(e) > 0; e = e[entrySize:] {
		i, length := int(little.Uint16(e)), little.Uint16(e[2:])
		if i >= min(stretchPages, t.tree.Pages()-first) || length > page.Size {
			return fmt.Errorf("%w: a page has no place", errDamaged)
		}
		s.ends[i] = uint32(length)
		t.tree.Set(page.Number(first+i), page.Hash(e[4:]))
	}
	for i := 1; i < stretchPages && count > 0; i++ {
		s.ends[i] += s.ends[i-1]
	}
	t.stretches = append(t.stretches, s)
	_, err = in.Discard(len(list))
	return err
}

// errEnded is the end of a section. A connection's end is io.EOF, and is no damage.
var errEnded = errors.New("the section has ended")

// A section reads part of a file from its start, a roomful at a time.
type section struct {
	f            file
	offset, left int64
	room, unread []byte
}

func (s *section) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.left <= 0 {
			return 0, errEnded
		}
		size := min(s.left, int64(len(s.room)))
		if err := s.f.read(s.room[:whole(size)], s.offset); err != nil {
			return 0, err
		}
		s.unread, s.offset, s.left = s.room[:size], s.offset+size, s.left-size
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
