// Package qcow2 writes a disk as a plain qcow2 file, with no compression or snapshots: a whole disk, or an increment on a backing file.
//
//	| header | data, in the order first written | L2 tables | L1 table | refcount blocks | refcount table |
//
// Each part is whole clusters, and every cluster of the file is used exactly once. Integers are big-endian.
package qcow2

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	// A cluster hides all that lies beneath it. So an increment's are single blocks, and one that has changed brings no neighbours along.
	wholeBits, incrementBits = 16, 12

	usedOnce  = 1 << 63 // marks an offset in an L1 or L2 table
	zerosFlag = 1       // of an L2 entry, from version 3

	// These limits are QEMU's.
	maxL1Entries, maxBackingName = 4 << 20, 1023
)

type header struct {
	Magic          [4]byte
	Version        uint32
	BackingOffset  uint64
	BackingLength  uint32
	ClusterBits    uint32
	Size           uint64
	_              uint32 // encryption
	L1Entries      uint32
	L1Offset       uint64
	RefcountOffset uint64
	RefcountLength uint32   // in clusters
	_              [12]byte // snapshots
}

// A Writer takes a disk's content in any order. The file is not a qcow2 until Finish has succeeded.
type Writer struct {
	// Label goes into the header, unless it is empty.
	Label Label

	file   io.WriterAt
	size   int64
	bits   uint32             // of a cluster
	end    int64              // of the clusters in use
	tables map[int64][]uint64 // L2, by their index in L1
	header header             // once finished
}

// NewWriter starts a disk of zeros in a file that must be empty.
func NewWriter(file io.WriterAt, size int64) *Writer {
	return &Writer{file: file, size: size, bits: wholeBits, end: 1 << wholeBits, tables: map[int64][]uint64{}}
}

// NewIncrement starts a disk that reads as the label's backing file, which is a qcow2, wherever it is not written. It takes only whole blocks.
func NewIncrement(file io.WriterAt, size int64, label Label) (*Writer, error) {
	w := &Writer{Label: label, file: file, size: size, bits: incrementBits, end: 1 << incrementBits, tables: map[int64][]uint64{}}
	if n := len(label.BackingFile); n == 0 || n > maxBackingName {
		return nil, fmt.Errorf("the name of a backing file has 1 to %d bytes", maxBackingName)
	}
	if most := maxL1Entries * w.perTable() << w.bits; size > most {
		return nil, fmt.Errorf("an increment's disk has at most %d TiB", most>>40)
	}
	return w, nil
}

// perTable returns how many offsets a cluster holds.
func (w *Writer) perTable() int64 { return 1 << w.bits / 8 }

// WriteAt implements io.WriterAt, for one goroutine at a time.
func (w *Writer) WriteAt(p []byte, off int64) (int, error) {
	if off < 0 || int64(len(p)) > w.size-off {
		return 0, fmt.Errorf("%d bytes at offset %d are outside a disk of %d", len(p), off, w.size)
	}
	if w.bits == incrementBits && (off|int64(len(p)))%page.Size != 0 {
		return 0, fmt.Errorf("%d bytes at offset %d are not whole blocks", len(p), off)
	}
	var from, to int // of the part of p that waits, to be written in one call at start
	var start int64
	for next := 0; next < len(p); {
		within := (off + int64(next)) % (1 << w.bits)
		end := min(len(p), next+1<<w.bits-int(within))
		if at, stored := w.place((off+int64(next))>>w.bits, p[next:end]); stored {
			if next != to || at+within != start+int64(to-from) {
				if n, err := w.file.WriteAt(p[from:to], start); err != nil {
					return from + n, err
				}
				from, start = next, at+within
			}
			to = end
		}
		next = end
	}
	if n, err := w.file.WriteAt(p[from:to], start); err != nil {
		return from + n, err
	}
	return len(p), nil
}

// place returns where a cluster lies in the file, unless its table can say that it is zeros.
func (w *Writer) place(cluster int64, content []byte) (at int64, stored bool) {
	table := cluster / w.perTable()
	if w.tables[table] == nil {
		w.tables[table] = make([]uint64, w.perTable())
	}
	switch entry := &w.tables[table][cluster%w.perTable()]; {
	case *entry&usedOnce != 0:
		return int64(*entry &^ usedOnce), true
	case w.bits == incrementBits && page.IsZero(content):
		*entry = zerosFlag
		return 0, false
	default:
		at, w.end = w.end, w.end+1<<w.bits
		*entry = uint64(at) | usedOnce
		return at, true
	}
}

// Finish writes the tables, and then the header.
func (w *Writer) Finish() error {
	var err error
	clusterSize, perTable := int64(1)<<w.bits, w.perTable()
	put := func(table any) uint64 {
		at := w.end
		if err == nil {
			err = binary.Write(io.NewOffsetWriter(w.file, at), binary.BigEndian, table)
		}
		w.end += divideUp(int64(binary.Size(table)), clusterSize) * clusterSize
		return uint64(at)
	}
	l1 := make([]uint64, divideUp(w.size, perTable*clusterSize))
	for _, i := range slices.Sorted(maps.Keys(w.tables)) {
		l1[i] = put(w.tables[i]) | usedOnce
	}
	h := header{Magic: [4]byte{'Q', 'F', 'I', 0xfb}, Version: 2, ClusterBits: w.bits, Size: uint64(w.size), L1Entries: uint32(len(l1))}
	h.L1Offset = put(l1)

	// The refcounts count their own clusters too.
	used, perBlock := w.end/clusterSize, clusterSize/2
	blocks := divideUp(used, perBlock)
	for blocks*perBlock < used+blocks+divideUp(blocks, perTable) {
		blocks++
	}
	h.RefcountLength = uint32(divideUp(blocks, perTable))
	first := put(bytes.Repeat([]byte{0, 1}, int(used+blocks)+int(h.RefcountLength)))
	table := make([]uint64, int64(h.RefcountLength)*perTable)
	for i := range blocks {
		table[i] = first + uint64(i*clusterSize)
	}
	if h.RefcountOffset = put(table); err != nil {
		return err
	}
	w.header = h
	return w.WriteHeader()
}

// WriteHeader may follow Finish, if the Label has changed since.
func (w *Writer) WriteHeader() error {
	head := w.Label.head(w.header)
	if len(head) > 1<<w.bits {
		return fmt.Errorf("the name of the backing file is too long for the header: %.40q", w.Label.BackingFile)
	}
	_, err := w.file.WriteAt(head, 0)
	return err
}

func divideUp(n, unit int64) int64 { return (n + unit - 1) / unit }
