// Package qcow2 writes a disk as a plain qcow2 file of version 2, with no backing file, compression or snapshots.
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
)

const (
	clusterBits = 16
	clusterSize = 1 << clusterBits
	perTable    = clusterSize / 8 // offsets in one cluster
	perBlock    = clusterSize / 2 // refcounts in one cluster

	usedOnce = 1 << 63 // marks an offset in an L1 or L2 table
)

type header struct {
	Magic          [4]byte
	Version        uint32
	_              [12]byte // the backing file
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
	file   io.WriterAt
	size   int64
	end    int64              // of the clusters in use
	tables map[int64][]uint64 // L2, by their index in L1
}

// NewWriter starts a disk of zeros in a file that must be empty.
func NewWriter(file io.WriterAt, size int64) *Writer {
	return &Writer{file: file, size: size, end: clusterSize, tables: map[int64][]uint64{}}
}

// WriteAt implements io.WriterAt, for one goroutine at a time.
func (w *Writer) WriteAt(p []byte, off int64) (done int, _ error) {
	if off < 0 || int64(len(p)) > w.size-off {
		return 0, fmt.Errorf("%d bytes at offset %d are outside a disk of %d", len(p), off, w.size)
	}
	for done < len(p) {
		cluster, within := (off+int64(done))/clusterSize, (off+int64(done))%clusterSize
		if w.tables[cluster/perTable] == nil {
			w.tables[cluster/perTable] = make([]uint64, perTable)
		}
		entry := &w.tables[cluster/perTable][cluster%perTable]
		if *entry == 0 {
			*entry = uint64(w.end) | usedOnce
			w.end += clusterSize
		}
		n, err := w.file.WriteAt(p[done:min(len(p), done+clusterSize-int(within))], int64(*entry&^usedOnce)+within)
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}

// Finish writes the tables, and then the header.
func (w *Writer) Finish() error {
	var err error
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
	h := header{Magic: [4]byte{'Q', 'F', 'I', 0xfb}, Version: 2, ClusterBits: clusterBits, Size: uint64(w.size), L1Entries: uint32(len(l1))}
	h.L1Offset = put(l1)

	// The refcounts count their own clusters too.
	used := w.end / clusterSize
	blocks := divideUp(used, perBlock)
	for blocks*perBlock < used+blocks+divideUp(blocks, perTable) {
		blocks++
	}
	h.RefcountLength = uint32(divideUp(blocks, perTable))
	first := put(bytes.Repeat([]byte{0, 1}, int(used+blocks)+int(h.RefcountLength)))
	table := make([]uint64, h.RefcountLength*perTable)
	for i := range uint64(blocks) {
		table[i] = first + i*clusterSize
	}
	if h.RefcountOffset = put(table); err != nil {
		return err
	}
	return binary.Write(io.NewOffsetWriter(w.file, 0), binary.BigEndian, h)
}

func divideUp(n, unit int64) int64 { return (n + unit - 1) / unit }
