package machine

import "github.com/driftdesk/driftdesk/internal/base/page"

// A hasher hashes copies of pages, since the guest may go on writing, and notes their fingerprints.
// It gathers a few first, which are quicker to hash together.
type hasher struct {
	prints  *fingerprints
	copies  []byte // borrowed
	numbers [page.Lanes]page.Number
	indexes [page.Lanes]int
	hashes  [page.Lanes]page.Hash
	count   int
}

func (m *Machine) newHasher() *hasher {
	return &hasher{prints: m.fingerprints(), copies: page.Borrow(page.Lanes)}
}

// add sets found[i] to the hash of page n, by the time that finish returns. Every call must be given the same found.
func (h *hasher) add(found []page.Hash, i int, n page.Number, content []byte) {
	copy(page.At(h.copies, h.count), content)
	h.numbers[h.count], h.indexes[h.count] = n, i
	if h.count++; h.count == page.Lanes {
		h.flush(found)
	}
}

func (h *hasher) finish(found []page.Hash) {
	h.flush(found)
	page.Return(h.copies)
}

func (h *hasher) flush(found []page.Hash) {
	summer := page.NewSummer()
	for k := range h.count {
		summer.Add(page.At(h.copies, k), &h.hashes[k])
	}
	summer.Finish()
	for k, i := range h.indexes[:h.count] {
		found[i] = inMemory(h.hashes[k])
		h.prints.note(h.numbers[k], page.At(h.copies, k), found[i])
	}
	h.count = 0
}
