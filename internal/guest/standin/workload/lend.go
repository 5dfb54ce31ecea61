package workload

import "github.com/driftdesk/driftdesk/internal/base/page"

// Pages returns how many pages, from the first, are the workload's own.
func (w *Workload) Pages() int { return w.pages - w.s.Memory.Lent }

// Lend gives the end of memory to services, as it is, until the next boot. It must leave two pages or more.
// The work that would have fallen there lands on other pages, so its rate stays the same.
func (w *Workload) Lend(size int) { w.s.Memory.Lent = page.Count(int64(size)) }

// Claim must come before a process first writes to a range of the lent memory.
func (w *Workload) Claim(offset, size int) {
	for n := offset / page.Size; n*page.Size < offset+size; n++ {
		w.memory.BeforeWrite(page.Number(w.Pages() + n))
	}
}

// Lent returns the memory that has been lent, if any has.
func (w *Workload) Lent() []byte { return w.memory.Bytes[w.Pages()*page.Size:] }

// ScreenRate returns the profile's, in bytes a second.
func (w *Workload) ScreenRate() float64 { return w.s.Profile.ScreenKbitS * 1000 / 8 }

// LendDisk gives services the next extent that was never reserved, for good, unless they have one.
// It reports whether they do. The desktop must be Ready, with no Batch outstanding.
// The extent is in the overlay like any other, so it is hashed and read back with the rest.
func (w *Workload) LendDisk() bool {
	d := &w.s.Disk
	first := (max(d.Reserved, d.Used) + ExtentBlocks - 1) / ExtentBlocks * ExtentBlocks
	if d.Lent == 0 && first+ExtentBlocks <= d.Layout.slots() {
		d.Lent, d.Used = first, first+ExtentBlocks
	}
	return d.Lent != 0
}

// A Transfer is a read or a write of whole blocks of the lent extent.
type Transfer struct {
	Write  bool
	Offset int
	Data   []byte // belongs to the Transfer until it is done
}

// LentBatch returns a batch that carries out transfers, and then calls done.
// It returns nil until a batch from NextBatch has put the loan in the superblock.
func (w *Workload) LentBatch(transfers []Transfer, done func()) *Batch {
	d := &w.s.Disk
	if d.Reserved < d.Lent+ExtentBlocks {
		return nil
	}
	requests := make([]Request, len(transfers))
	for i, t := range transfers {
		first := d.Lent + t.Offset/page.Size
		requests[i] = d.Layout.run(first, first+len(t.Data)/page.Size)
		requests[i].Write, requests[i].fill = t.Write, func(slot int, p []byte) { copy(p, page.At(t.Data, slot-first)) }
	}
	return &Batch{requests, func() error {
		for i, t := range transfers {
			copy(t.Data, requests[i].Data)
		}
		done()
		return nil
	}}
}
