package workload

import "math"

// A Job is work that a desktop does once, as fast as it can, beside its steady work.
type Job struct {
	ID             uint64  // higher than that of any earlier job of the desktop
	MemoryPercent  float64 // of pages, to rewrite from the profile's rewrite_mix
	OverlayPercent float64 // of overlay blocks, to rewrite from its overlay_mix
	Patch          Patch   `cbor:",omitzero"`
	ReadBack       bool    // then read every block that the desktop has ever written
}

// A task is a job under way.
type task struct {
	Pages, Slots pass
	Patch        *patching `cbor:",omitempty"`
	ReadBack     bool
	Read         int // slots read back
}

// A pass visits Count different items, chosen at random from [0, Of).
type pass struct {
	Key             uint64
	Of, Count, Done int
}

func newPass(key uint64, of int, percent float64) pass {
	return pass{Key: key, Of: of, Count: min(max(int(math.Round(float64(of)*percent/100)), 0), of)}
}

func (p pass) left() int { return p.Count - p.Done }

// ahead returns the item that is i after the next one.
func (p pass) ahead(i int) int { return shuffle(p.Key, p.Done+i, p.Of) }

func (p pass) within(n int) bool { return ascending(0, p.Done, p.Count, p.Of, n) }

// Take starts job in place of any other, unless it has been taken before or the desktop is not yet Ready.
func (w *Workload) Take(job Job) {
	if job.ID <= w.s.JobID || !w.Ready() {
		return
	}
	w.s.JobID = job.ID
	w.s.Task = &task{ReadBack: job.ReadBack}
	w.s.Task.Pages, w.s.Task.Slots = w.newPasses(job.MemoryPercent, job.OverlayPercent)
	if job.Patch.Blocks > 0 && w.s.Disk.Layout.slots() > firstSlot {
		w.s.Task.Patch = &patching{Patch: job.Patch, First: below(&w.s.Disk.Source, job.Patch.Blocks)}
	}
	if job.ReadBack {
		w.s.Spreads = nil // their writes would come after the reads
	}
}

// newPasses chooses shares of the pages and of the overlay's slots. It chooses as many pages as if none were lent.
func (w *Workload) newPasses(memoryPercent, overlayPercent float64) (pages, slots pass) {
	pages = newPass(w.s.Memory.Source.Uint64(), w.pages-firstPage, memoryPercent)
	pages.Of = w.Pages() - firstPage
	pages.Count = min(pages.Count, pages.Of)
	return pages, newPass(w.s.Disk.Source.Uint64(), max(w.s.Disk.Used-firstSlot, 0), overlayPercent)
}

// Finished returns the ID of the job that has just been completed, once, and otherwise zero.
func (w *Workload) Finished() uint64 {
	t := w.s.Task
	if t == nil || t.Pages.left() > 0 || t.Slots.left() > 0 || t.Patch.left() > 0 || t.ReadBack && t.Read < w.s.Disk.Used {
		return 0
	}
	w.s.Task = nil
	return w.s.JobID
}
