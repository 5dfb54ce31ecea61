package workload

import "github.com/driftdesk/driftdesk/internal/base/page"

// A Patch is an update that many desktops write to new parts of their overlays.
type Patch struct {
	Number uint64 // tells one patch's content from another's
	Blocks int
	Common int // of them are the same for all desktops, and the rest are each one's own

	// The common blocks are drawn as by a profile with these.
	Mix        Mix
	BaseBlocks int
}

// A patching is a patch under way. Each desktop begins at another of its blocks, so none lies at the same place everywhere.
type patching struct {
	Patch
	First, Done int
}

// Patch fills dst, which is zeros, with one of a patch's common blocks.
func (k Key) Patch(p Patch, block int, dst []byte) {
	content, source := palette{Key: k, BaseBlocks: p.BaseBlocks}, k.source(streamPatch, p.Number, uint64(block))
	content.draw(dst[:page.Size], &p.Mix, &source)
}

func (p *patching) left() int {
	if p == nil {
		return 0
	}
	return p.Blocks - p.Done
}

func (p *patching) valid() bool {
	return p == nil || ascending(0, p.Done, p.Blocks) && ascending(0, p.First, p.Blocks-1) && p.BaseBlocks >= 0 && p.Mix.valid()
}

// writePatch returns the patch's next run, of up to an extent. Once the disk is full, runs replace parts of the overlay.
func (w *Workload) writePatch(p *patching) *Batch {
	d := &w.s.Disk
	first, end := d.Used, min(d.Used+p.left(), d.Used+ExtentBlocks, d.Layout.slots())
	switch {
	case d.Used == d.Layout.slots():
		first = min(firstSlot+below(&d.Source, d.Used), d.Used-1)
		end = min(first+p.left(), d.Used)
	case d.Reserved < end:
		return w.reserve(end)
	}
	r := w.overwrite(d.Layout.run(first, end))
	d.Used = max(d.Used, first+r.Count)
	key, patch, own, from := w.s.Palette.Key, p.Patch, r.fill, p.First+p.Done
	r.fill = func(slot int, dst []byte) {
		if block := (from + slot - first) % patch.Blocks; block < patch.Common {
			key.Patch(patch, block, dst)
		} else {
			own(slot, dst)
		}
	}
	return &Batch{[]Request{r}, func() error { p.Done += r.Count; return nil }}
}
