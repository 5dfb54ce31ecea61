package machine

import (
	"bytes"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

const fillChunk = 256 // pages that one core takes at a time

// Settle hashes all the memory of a guest that has never run, and takes it as clean.
func (m *Machine) Settle() error { return m.SettleIn(pace.Begin) }

// SettleIn is Settle in pieces that the caller begins.
func (m *Machine) SettleIn(begin func() pace.Piece) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree = nil
	if err := m.Tracker().Reset(); err != nil {
		return err
	}
	tree, err := m.sweep(m.Memory(), begin)
	if err == nil {
		m.publish(tree)
	}
	return err
}

// Fill writes pages, given ascending with their content end to end, into a guest that has never run.
// Once it has settled, they are read back and hashed. Calls for different pages may overlap.
func (m *Machine) Fill(numbers []page.Number, buf []byte) error {
	return m.fill(numbers, buf, hashChunk, func(from, to int, found []page.Hash) error {
		return m.hash(numbers[from:to], found, m.Memory().Visit)
	})
}

// FillHashed is Fill for content that the caller has just hashed. What is read back is compared with that, which costs far less than hashing it.
func (m *Machine) FillHashed(numbers []page.Number, hashes []page.Hash, buf []byte) error {
	prints := m.fingerprints()
	return m.fill(numbers, buf, fillChunk, func(from, to int, found []page.Hash) error {
		return visitPages(numbers[from:to], m.Memory().Visit, func(i int, back []byte) {
			if found[i] = inMemory(hashes[from+i]); !bytes.Equal(back, page.At(buf, from+i)) {
				found[i] = Sum(back)
			}
			prints.note(numbers[from+i], back, found[i])
		})
	})
}

// fill has readBack find the hashes of each chunk while that is still in the core's cache, if the guest has settled.
func (m *Machine) fill(numbers []page.Number, buf []byte, chunk int, readBack func(from, to int, found []page.Hash) error) error {
	m.mu.Lock()
	settled := m.tree != nil
	m.mu.Unlock()
	found := make([]page.Hash, len(numbers))
	err := parallel.Chunks(len(numbers), chunk, func(from, to int) error {
		return m.write(numbers[from:to], buf[from*page.Size:to*page.Size], func(first, end int, zeros bool) error {
			if !settled {
				return nil
			}
			first, end = from+first, from+end
			if m.Tracker().Wrote(numbers[first], buf[first*page.Size:end*page.Size]); zeros { // to read a hole would fill it
				return nil
			}
			return readBack(first, end, found[first:end])
		})
	})
	if err != nil || !settled {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree.SetAll(numbers, found)
	m.tree.Root() // now, so that the freeze has only its own pages to rehash
	return nil
}

// write leaves holes for pages of zeros. It calls wrote with the indexes of each run of those, or of others.
func (m *Machine) write(numbers []page.Number, buf []byte, wrote func(from, to int, zeros bool) error) error {
	for from := 0; from < len(numbers); {
		zero, to := page.IsZero(page.At(buf, from)), from+1
		for to < len(numbers) && numbers[to] == numbers[to-1]+1 && page.IsZero(page.At(buf, to)) == zero {
			to++
		}
		var err error
		if zero {
			err = m.Memory().Zero(numbers[from], to-from)
		} else {
			err = m.Memory().Write(numbers[from], buf[from*page.Size:to*page.Size])
		}
		if err == nil {
			err = wrote(from, to, zero)
		}
		if err != nil {
			return err
		}
		from = to
	}
	return nil
}
