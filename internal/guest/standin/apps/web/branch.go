package web

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/zeebo/xxh3"
)

// A desktop that is recovered goes on from an earlier revision, and gives the later ones' numbers to other texts.
// So the edits of each epoch make a branch, and a number and a branch together name one text for ever.
type branch struct {
	ID   uint64 // random; zero in a place that is not yet used
	From uint64 // its first revision
}

// branches are the latest that led to the text, oldest first.
type branches [16]branch

func (b *branches) begin(from uint64) {
	copy(b[:], b[1:])
	b[len(b)-1] = branch{rand.Uint64() | 1, from}
}

// of returns the name of a revision's branch, or nothing if that is not known.
func (b *branches) of(revision uint64) (name string) {
	for _, each := range b.named() {
		if each.From <= revision {
			name = each.ID
		}
	}
	return name
}

func (b *branches) named() (all []namedBranch) {
	for _, each := range b {
		if each.ID != 0 {
			all = append(all, namedBranch{strconv.FormatUint(each.ID, 36), each.From})
		}
	}
	return all
}

// A save's branches follow its text, where earlier releases do not look. Their checksum ties them to the save.
//
//	16 × (ID (8) | first revision (8)), little-endian | XXH3 of those, seeded with the save's checksum (8)
const branchesSize = len(branches{}) * 16

// encodeAfter returns how much of the slot is used, of which the save has used the first end bytes.
func (b *branches) encodeAfter(slot []byte, end int) int {
	encode(slot[end:], b)
	binary.BigEndian.PutUint64(slot[end+branchesSize:], sumBranches(slot, end))
	return end + branchesSize + 8
}

// branchesAfter returns none for a save that has none, or whose last block was not written.
func branchesAfter(slot []byte, end int) (b branches) {
	if binary.BigEndian.Uint64(slot[end+branchesSize:]) == sumBranches(slot, end) {
		decode(slot[end:], &b)
	}
	return b
}

func sumBranches(slot []byte, end int) uint64 {
	return xxh3.HashSeed(slot[end:][:branchesSize], binary.BigEndian.Uint64(slot[checksumAt:]))
}
