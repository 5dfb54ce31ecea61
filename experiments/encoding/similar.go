package main

import (
	"encoding/binary"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

const (
	similarFrom = 10_000 // changed pages; smaller samples are not searched
	similarNote = ", a similar page as Old"
	tableBits   = 25
	golden      = 0x9E3779B97F4A7C15
)

// A likeness finds pages that share features with a page, at any offset.
type likeness struct {
	pages [][]byte
	table []struct{ check, page uint32 }
}

func newLikeness() *likeness {
	return &likeness{table: make([]struct{ check, page uint32 }, 1<<tableBits)}
}

// features returns the hashes of about one in 128 of the 16-byte strings in p, chosen by their content.
func features(p []byte) map[uint64]bool {
	found := map[uint64]bool{}
	for at := range page.Size - 15 {
		if h := binary.LittleEndian.Uint64(p[at:]) * golden; h>>57 == 1 {
			found[(h>>7^binary.LittleEndian.Uint64(p[at+8:]))*golden] = true
		}
	}
	return found
}

func (l *likeness) add(p []byte) {
	for f := range features(p) {
		slot := &l.table[f>>(64-tableBits)]
		slot.check, slot.page = uint32(f)|1, uint32(len(l.pages))
	}
	l.pages = append(l.pages, p)
}

// closest returns the page that shares most features with p, if that is clearly more than its old version does.
func closest(p codec.Page, places ...*likeness) (match []byte) {
	mine, most := features(p.Content), 2
	for f := range features(p.Old) {
		if mine[f] {
			most += 2
		}
	}
	for _, l := range places {
		votes := map[uint32]int{}
		for f := range mine {
			if slot := l.table[f>>(64-tableBits)]; slot.check == uint32(f)|1 {
				if votes[slot.page]++; votes[slot.page] > most {
					match, most = l.pages[slot.page], votes[slot.page]
				}
			}
		}
	}
	return match
}
