package record

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	sectorSize = 512

	// blankEnd is how many zeros at the end of a record's share of a sector show that the sector may not have been written.
	blankEnd = 8
)

var errTorn = errors.New("the log ends here")

// readUnsynced reads a record past the watermark, and all its bytes into buffer.
//
// Records are written over zeros or past the end of the file, so a crash leaves them short or with blank sectors, which gives errTorn.
// One that is bad in any other way was written whole, and may have been synced. It is judged as one before the watermark is.
func readUnsynced(file io.ReaderAt, offset, limit int64, buffer *[]byte) (Record, error) {
	var fixed [Overhead]byte
	if limit-offset < Overhead {
		return Record{}, errTorn
	}
	if err := readAt(file, fixed[:], offset); err != nil {
		return Record{}, err
	}
	length := int64(binary.LittleEndian.Uint32(fixed[4:])) + int64(binary.LittleEndian.Uint32(fixed[8:]))
	if length > min(MaxSize, limit-offset-Overhead) {
		return Record{}, errTorn
	}
	*buffer = slices.Grow((*buffer)[:0], int(Overhead+length))[:Overhead+length]
	if err := readAt(file, *buffer, offset); err != nil {
		return Record{}, err
	}
	r, err := readRecord(file, offset, limit)
	bad := errors.Is(err, ErrDamaged) || err == nil && Checksum((*buffer)[r.Body-offset:]) != r.bodyChecksum
	if bad && hasBlank(*buffer, offset) {
		return Record{}, errTorn
	}
	return r, err
}

// hasBlank reports whether some sector may have missed its share of the bytes, which lie at offset.
func hasBlank(b []byte, offset int64) bool {
	for room := int(sectorSize - offset%sectorSize); len(b) > 0; room = sectorSize {
		share := b[:min(room, len(b))]
		if !slices.ContainsFunc(share[max(len(share)-blankEnd, 0):], func(c byte) bool { return c != 0 }) {
			return true
		}
		b = b[len(share):]
	}
	return false
}
