package layer

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A Writer builds a layer in an empty file. Blocks must be added in ascending
// order. It holds the index in memory until Finish: 52 bytes a block.
type Writer struct {
	file    io.WriterAt
	trailer trailer
	entries []byte // with their checks still zero
}

// NewWriter starts a layer for a disk whose size passes CheckSize. A base layer's parent is page.Absent.
func NewWriter(file io.WriterAt, pages int, parent page.Hash) *Writer {
	t := trailer{Version: version, Pages: uint32(pages), Parent: parent}
	copy(t.Magic[:], magic)
	return &Writer{file: file, trailer: t}
}

// Add appends a run of blocks, given with their hashes.
func (w *Writer) Add(first page.Number, hashes []page.Hash, data []byte) error {
	if _, err := w.file.WriteAt(data, Offset(int(w.trailer.Blocks))); err != nil {
		return err
	}
	for i, h := range hashes {
		w.addEntry(first+page.Number(i), h, page.At(data, i))
	}
	return nil
}

// AddZero appends a block of zeros, which stays a hole in the file.
func (w *Writer) AddZero(n page.Number) { w.addEntry(n, page.Zero, make([]byte, page.Size)) }

func (w *Writer) addEntry(n page.Number, h page.Hash, content []byte) {
	w.entries = le.AppendUint32(w.entries, uint32(n))
	w.entries = append(w.entries, h[:]...)
	w.entries = le.AppendUint32(w.entries, record.Checksum(content))
	w.entries = le.AppendUint32(w.entries, 0)
	w.trailer.Blocks++
}

// Finish writes the index and returns the layer's name. It does not sync the file.
func (w *Writer) Finish() (page.Hash, error) {
	blocks := int(w.trailer.Blocks)
	w.trailer.Seed = xxh3.Hash(w.entries)
	for slot := range blocks {
		entry := w.entries[slot*entrySize:]
		le.PutUint32(entry[checkOffset:], w.trailer.check(slot, entry))
	}
	tail, err := binary.Append(w.table(), le, &w.trailer)
	if err != nil {
		return page.Absent, err
	}
	name := sha256.New()
	index := io.MultiWriter(name, io.NewOffsetWriter(w.file, Offset(blocks)))
	if _, err := io.Copy(index, io.MultiReader(bytes.NewReader(w.entries), bytes.NewReader(tail))); err != nil {
		return page.Absent, err
	}
	return page.Hash(name.Sum(nil)), nil
}

// table maps each hash but that of zeros to the first slot that has it.
func (w *Writer) table() []byte {
	hash := func(slot int) page.Hash { return page.Hash(w.entries[slot*entrySize+4:]) }
	blocks := int(w.trailer.Blocks)
	table := make([]byte, 2*blocks*cellSize, 2*blocks*cellSize+trailerSize)
	for slot := range blocks {
		h := hash(slot)
		if h == page.Zero {
			continue
		}
		for cell := home(h, 2*blocks); ; cell = (cell + 1) % (2 * blocks) {
			taken := le.Uint32(table[cell*cellSize:])
			if taken == 0 {
				le.PutUint32(table[cell*cellSize:], uint32(slot+1))
			}
			if taken == 0 || hash(int(taken-1)) == h {
				break
			}
		}
	}
	return table
}
