package machine

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// fingerprints tell whether a page still holds what was last hashed, in a small part of the time that hashing it takes.
// Each is of the very bytes that were hashed, and of their hash, so it vouches for no other. They are safe for concurrent use.
//
// They are not cryptographic. So they only serve checks that come on top of the tracker's: a page that it reports is always hashed.
type fingerprints struct {
	seed  uint64
	pages []atomic.Uint64
}

func newFingerprints(pages int) *fingerprints {
	return &fingerprints{rand.Uint64(), make([]atomic.Uint64, pages)}
}

// fingerprints returns the machine's, which take memory only from their first use.
func (m *Machine) fingerprints() *fingerprints {
	if m.prints.Load() == nil {
		m.prints.CompareAndSwap(nil, newFingerprints(m.Memory().Pages()))
	}
	return m.prints.Load()
}

func (f *fingerprints) of(content []byte, h page.Hash) uint64 {
	return xxh3.HashSeed(content, f.seed) ^ binary.LittleEndian.Uint64(h[:])
}

// note takes a page's content, which nothing else may be changing, and the hash that has just been made of it.
func (f *fingerprints) note(n page.Number, content []byte, h page.Hash) {
	if h != page.Absent {
		f.pages[n].Store(f.of(content, h))
	}
}

// vouch reports whether a page's content is what was last noted, and with that hash.
func (f *fingerprints) vouch(n page.Number, content []byte, h page.Hash) bool {
	return h != page.Absent && f.pages[n].Load() == f.of(content, h)
}

// sum is Sum for a copy of a page. If that is what was last noted, and with the likely hash, it is not hashed again.
func (f *fingerprints) sum(n page.Number, content []byte, likely page.Hash) page.Hash {
	if f.vouch(n, content, likely) {
		return likely
	}
	h := Sum(content)
	f.note(n, content, h)
	return h
}
