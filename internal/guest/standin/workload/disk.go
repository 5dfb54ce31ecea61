package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	newBlocksPercent = 10 // of writes
	baseReadsPercent = 50 // of reads, which land anywhere on the base image's data
	churnDepth       = 16 // requests at once
	reserveAhead     = 64 // slots
)

type diskState struct {
	Source   rand.PCG
	Layout   Layout  // of no blocks when the disk is off
	Used     int     // slots; zero until the superblock has been read
	Reserved int     // slots, as the superblock has it; zero until the disk is formatted
	Lent     int     `cbor:",omitempty"` // the first slot of the extent that belongs to services, or zero
	Sought   int     `cbor:",omitempty"` // the extents of the next Layout to try, while a disk that names none is mounted
	Writes   float64 // blocks due; negative after a write that was larger than that
	Reads    float64
	Turn     uint8 // rotates writes, reads, the job and spreads, so that none starves
}

// A Request is a read or a write of neighbouring blocks.
type Request struct {
	Write bool
	Slot  int // of a write's first block
	First page.Number
	Count int
	Data  []byte // set by Prepare

	fill func(slot int, p []byte)
}

// Prepare sets Data to the content of a write, or to room for a read. It may be called from any goroutine.
func (r *Request) Prepare() {
	r.Data = make([]byte, r.Count*page.Size)
	if r.Write {
		for i := range r.Count {
			r.fill(r.Slot+i, r.Data[i*page.Size:][:page.Size])
		}
	}
}

// A Batch is requests that do not overlap, and may be sent all at once.
type Batch struct {
	Requests []Request
	commit   func() error
}

// Commit tells the workload that every request of the batch has succeeded. Without it, steady
// work is dropped and other work is planned again. An error means that the disk is unusable.
func (b *Batch) Commit() error {
	if b.commit == nil {
		return nil
	}
	return b.commit()
}

// Overlay returns the disk's layout, and how many of its slots the desktop may have written.
func (w *Workload) Overlay() (Layout, int) { return w.s.Disk.Layout, w.s.Disk.Used }

// NextBatch returns the disk work that is due, or nil. The last batch must be over.
func (w *Workload) NextBatch() *Batch {
	d := &w.s.Disk
	largest := int(math.Ceil(w.s.Profile.DiskWriteKiB[1] * kib / page.Size))
	switch {
	case d.Layout.slots() == 0:
		return nil
	case d.Used == 0:
		return w.mount()
	case d.Reserved == 0 && d.Used < w.s.Palette.Filled:
		return w.format()
	case d.Reserved < min(d.Used+largest, d.Layout.slots()):
		return w.reserve(min(d.Used+largest+reserveAhead, d.Layout.slots()))
	}
	plans := [...]func(*Workload) *Batch{(*Workload).write, (*Workload).read, (*Workload).continueJob, (*Workload).spreadBlocks}
	for range plans {
		d.Turn = (d.Turn + 1) % uint8(len(plans))
		if b := plans[d.Turn](w); b != nil {
			return b
		}
	}
	return nil
}

func (w *Workload) scheduleRequests(elapsed time.Duration) {
	d, p := &w.s.Disk, &w.s.Profile
	if d.Reserved == 0 {
		return
	}
	accrue := func(due *float64, kibS float64) {
		rate := kibS * kib / page.Size
		*due = min(*due+rate*elapsed.Seconds(), rate*maxBacklog.Seconds())
	}
	accrue(&d.Writes, p.DiskWriteKiBS)
	accrue(&d.Reads, p.DiskReadKiBS)
}

// stagger delays the first write and read by random parts of a request, so that desktops
// that boot together do not all use their disks together.
func (w *Workload) stagger() {
	d := &w.s.Disk
	d.Writes, d.Reads = -uniform(&d.Source)*float64(w.drawSize()), -uniform(&d.Source)*float64(w.drawSize())
}

func (w *Workload) format() *Batch {
	d, content := &w.s.Disk, w.s.Palette
	requests, next := d.Layout.runs(d.Used, content.Filled)
	for i := range requests {
		requests[i].Write = true
		requests[i].fill = func(slot int, p []byte) { content.formatted(slot, p) }
	}
	return &Batch{requests, func() error { d.Used = next; return nil }}
}

func (w *Workload) reserve(slots int) *Batch {
	d := &w.s.Disk
	r, layout, lent := d.Layout.run(0, 1), d.Layout, d.Lent
	r.Write, r.fill = true, func(_ int, p []byte) { layout.encodeSuperblock(p, slots, lent) }
	return &Batch{[]Request{r}, func() error { d.Reserved = slots; return nil }}
}

func (w *Workload) write() *Batch {
	d := &w.s.Disk
	if d.Writes <= 0 || w.s.Profile.DiskWriteKiBS == 0 || d.Reserved <= firstSlot {
		return nil
	}
	var r Request
	if d.Used < d.Reserved && (d.Used == firstSlot || chance(&d.Source, newBlocksPercent)) {
		r = d.Layout.run(d.Used, min(d.Used+w.drawSize(), d.Reserved))
		d.Used += r.Count
	} else {
		r = w.pickRun()
	}
	d.Writes -= float64(r.Count)
	return &Batch{Requests: []Request{w.overwrite(r)}}
}

func (w *Workload) read() *Batch {
	d := &w.s.Disk
	if d.Reads <= 0 {
		return nil
	}
	var r Request
	if d.Used == firstSlot || chance(&d.Source, baseReadsPercent) {
		first := below(&d.Source, min(w.s.Palette.BaseBlocks, d.Layout.Blocks))
		r = Request{First: page.Number(first), Count: min(w.drawSize(), d.Layout.Blocks-first)}
	} else {
		r = w.pickRun()
	}
	d.Reads -= float64(r.Count)
	return &Batch{Requests: []Request{r}}
}

func (w *Workload) continueJob() *Batch {
	d, t := &w.s.Disk, w.s.Task
	switch {
	case t == nil:
	case t.Slots.left() > 0:
		return w.rewriteSlots(&t.Slots, t.Slots.left())
	case t.Patch.left() > 0:
		return w.writePatch(t.Patch)
	case t.ReadBack && t.Read < d.Used:
		requests, next := d.Layout.runs(t.Read, d.Used)
		return &Batch{requests, func() error { t.Read = next; return nil }}
	}
	return nil
}

// rewriteSlots returns writes of up to the next n slots of a pass.
func (w *Workload) rewriteSlots(p *pass, n int) *Batch {
	requests := make([]Request, min(n, churnDepth))
	for i := range requests {
		slot := firstSlot + p.ahead(i)
		requests[i] = w.overwrite(w.s.Disk.Layout.run(slot, slot+1))
	}
	return &Batch{requests, func() error { p.Done += len(requests); return nil }}
}

// pickRun returns a read of used slots at a Zipf-chosen place. The formatted slots have the
// first ranks, in a scattered order that holds as the overlay grows.
func (w *Workload) pickRun() Request {
	d, content := &w.s.Disk, &w.s.Palette
	ranks := newZipf(w.s.Profile.Zipf, d.Used-firstSlot)
	index := ranks.draw(&d.Source)
	if formatted := min(content.Filled, d.Used) - firstSlot; index < formatted {
		index = shuffle(content.Seed, index, formatted)
	}
	slot := firstSlot + index
	return d.Layout.run(slot, min(slot+w.drawSize(), d.Used))
}

// overwrite turns a read into a write of new content, unless its slots have been lent.
func (w *Workload) overwrite(r Request) Request {
	if lent := w.s.Disk.Lent; lent != 0 && ascending(lent, r.Slot, lent+ExtentBlocks-1) {
		return r
	}
	content, mix := w.s.Palette, w.s.Profile.OverlayMix
	source := rand.NewPCG(w.s.Disk.Source.Uint64(), w.s.Disk.Source.Uint64())
	r.Write, r.fill = true, func(_ int, p []byte) { content.draw(p, &mix, source) }
	return r
}

// drawSize returns the length of a request, in blocks.
func (w *Workload) drawSize() int {
	span, source := w.s.Profile.DiskWriteKiB, &w.s.Disk.Source
	sizeKiB := span[0] + uniform(source)*(span[1]-span[0])
	return max(whole(source, sizeKiB*kib/page.Size), 1)
}
