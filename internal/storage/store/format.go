// Package store keeps a durable, sparse map from page number to content: one
// replica of a disk overlay, or a standby's memory.
//
// A store is a folder of segments, each a log in the format of package record.
// One Append is one record of the newest, whose head lists the blocks and whose
// body is their data. Integers are little-endian.
//
//	head  | version | needs | position | opened | since | branch | entry | entry | ... |
//	           1        4         24         8       24       8
//	                        '------------ the stamp -------------'
//
// A head whose branch is zero leaves it out, and has version 3. Any other has version 4.
//
//	position, since | epoch | index | seq |
//	                    8       8      8
//
//	entry | page number | offset | data length | CRC-32C of the data | SHA-256 of the page |
//	             4           4           2                 4                    32
//
// Every other segment is sealed, and its summary is a head that stands for all its
// records. Open replays the summaries and the newest segment's heads into an index
// in memory, and reads no data that is known to be synced. A page's last entry wins.
//
// Segments are numbered from 1. Tidy rewrites a run of sealed ones as one file
// without their garbage, so a file is named by a range of numbers, and the widest
// ranges count. A gap between them is damage. A rewritten segment lacks the blocks
// that later ones replaced, so its head names the newest segment that it needs.
// Any other summary needs the segment that follows, so the loss of the last ones is damage too.
// That segment is made first, as the file "next", and takes its name once the summary is durable.
package store

import (
	"encoding/binary"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const (
	version   = 4
	headSize  = 69 // without the entries
	entrySize = 46

	branchlessVersion, branchlessSize = 3, 61
)

// ErrDamaged means that a store's synced metadata is bad or missing. The remedy is
// to Remove the store and copy it from another replica.
var ErrDamaged = record.ErrDamaged

// ErrUnreadable means that the disk cannot read that metadata. If that lasts, the store is as good as damaged.
var ErrUnreadable = record.ErrUnreadable

// A head describes one Append, or a sealed segment.
type head struct {
	needs   segmentID
	stamp   Stamp
	entries []entry
}

// An entry is a block without its data.
type entry struct {
	number page.Number
	hash   page.Hash
	extent
	staged *Block // in place of an extent
}

// An extent is where a block's data lies, and how to tell that it is intact.
type extent struct {
	file     serial // not written down
	offset   uint32
	checksum uint32
	length   uint16
}

func (e extent) end() int64 { return int64(e.offset) + int64(e.length) }

// size returns the length of the head's encoding.
func (h head) size() int {
	if h.stamp.Branch == 0 {
		return branchlessSize + len(h.entries)*entrySize
	}
	return headSize + len(h.entries)*entrySize
}

func (h head) encode() []byte {
	b := append(make([]byte, 0, h.size()), branchlessVersion)
	b = binary.LittleEndian.AppendUint32(b, uint32(h.needs))
	b = binary.LittleEndian.AppendUint64(appendPosition(b, h.stamp.Position), uint64(h.stamp.Opened))
	if b = appendPosition(b, h.stamp.Since); h.stamp.Branch != 0 {
		b[0] = version
		b = binary.LittleEndian.AppendUint64(b, h.stamp.Branch)
	}
	for _, e := range h.entries {
		b = binary.LittleEndian.AppendUint32(b, uint32(e.number))
		b = binary.LittleEndian.AppendUint32(b, e.offset)
		b = binary.LittleEndian.AppendUint16(b, e.length)
		b = binary.LittleEndian.AppendUint32(b, e.checksum)
		b = append(b, e.hash[:]...)
	}
	return b
}

func appendPosition(b []byte, p Position) []byte {
	for _, n := range []uint64{uint64(p.Term.Epoch), p.Term.Index, p.Seq} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return b
}

func positionAt(b []byte) Position {
	at := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return Position{Term{cluster.Epoch(at(0)), at(1)}, at(2)}
}

// decodeHead decodes a record of the given file.
func decodeHead(file serial, r record.Record) (head, error) {
	b, fixed := r.Head, headSize
	if len(b) > 0 && b[0] == branchlessVersion {
		fixed = branchlessSize
	} else if len(b) > 0 && b[0] != version {
		return head{}, fmt.Errorf("the store has format version %d, and this program reads only %d and %d", b[0], branchlessVersion, version)
	}
	if len(b) < fixed || (len(b)-fixed)%entrySize != 0 {
		return head{}, fmt.Errorf("%w: a head of %d bytes", ErrDamaged, len(b))
	}
	h := head{
		needs:   segmentID(binary.LittleEndian.Uint32(b[1:])),
		stamp:   Stamp{Position: positionAt(b[5:]), Opened: cluster.Epoch(binary.LittleEndian.Uint64(b[29:])), Since: positionAt(b[37:])},
		entries: make([]entry, 0, len(b)/entrySize),
	}
	if fixed == headSize {
		h.stamp.Branch = binary.LittleEndian.Uint64(b[branchlessSize:])
	}
	for b = b[fixed:]; len(b) > 0; b = b[entrySize:] {
		e := entry{
			number: page.Number(binary.LittleEndian.Uint32(b)),
			hash:   page.Hash(b[14:entrySize]),
			extent: extent{
				file: file, offset: binary.LittleEndian.Uint32(b[4:]),
				length: binary.LittleEndian.Uint16(b[8:]), checksum: binary.LittleEndian.Uint32(b[10:]),
			},
		}
		if err := checkLength(e.number, e.hash, int(e.length)); err != nil {
			return head{}, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if e.end() > r.End {
			return head{}, fmt.Errorf("%w: block %d lies beyond the record that lists it", ErrDamaged, e.number)
		}
		h.entries = append(h.entries, e)
	}
	return h, nil
}

// place lays the entries' data end to end in a file, from start on, and returns where it ends.
func place(entries []entry, file serial, start int64) int64 {
	for i := range entries {
		entries[i].file, entries[i].offset = file, uint32(start)
		start += int64(entries[i].length)
	}
	return start
}
