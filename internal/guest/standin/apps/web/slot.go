package web

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// The app's disk is two slots, which saves use in turn. A save that is cut short fails its
// checksum, and the other slot still has the one before. Numbers are big-endian:
//
//	magic | version (1) | XXH3 of the next three (8) | revision (8) | length (4) | text | branches
const (
	slotMagic   = workload.SavedMagic
	slotVersion = 1

	checksumAt = len(slotMagic) + 1
	revisionAt = checksumAt + 8
	lengthAt   = revisionAt + 8
	textAt     = lengthAt + 4

	slots    = 2
	slotSize = workload.SaveBytes
	capacity = 60 << 10 // bytes of text
)

var (
	errNoSave  = errors.New("the slot holds no save")
	errTorn    = errors.New("the slot's save is not whole")
	errForeign = errors.New("the slot is in an unknown format")
)

// encodeSlot returns how much of the slot it has used.
func encodeSlot(slot []byte, revision uint64, text []byte) int {
	slot[copy(slot, slotMagic)] = slotVersion
	binary.BigEndian.PutUint64(slot[revisionAt:], revision)
	binary.BigEndian.PutUint32(slot[lengthAt:], uint32(len(text)))
	end := textAt + copy(slot[textAt:], text)
	binary.BigEndian.PutUint64(slot[checksumAt:], xxh3.Hash(slot[revisionAt:end]))
	return end
}

func decodeSlot(slot []byte) (revision uint64, text []byte, err error) {
	if !bytes.HasPrefix(slot, []byte(slotMagic)) {
		return 0, nil, errNoSave
	}
	if slot[len(slotMagic)] != slotVersion {
		return 0, nil, errForeign
	}
	length := binary.BigEndian.Uint32(slot[lengthAt:])
	if length > capacity {
		return 0, nil, errTorn
	}
	slot = slot[:textAt+int(length)]
	if binary.BigEndian.Uint64(slot[checksumAt:]) != xxh3.Hash(slot[revisionAt:]) || !utf8.Valid(slot[textAt:]) {
		return 0, nil, errTorn
	}
	return binary.BigEndian.Uint64(slot[revisionAt:]), slot[textAt:], nil
}
