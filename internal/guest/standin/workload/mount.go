package workload

import (
	"bytes"
	"cmp"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// SavedMagic begins one of the first two saves in the extent that is lent, once services have saved anything there.
const SavedMagic = "DDNOTES"

// SaveBytes is the distance between those saves.
const SaveBytes = 64 << 10

// mount reads the superblock. If that names no Layout, the disk may have grown since it was formatted.
// So mount then looks for the services' saves where each smaller disk would have them, the largest first.
func (w *Workload) mount() *Batch {
	const depth = 8 // layouts at once
	d := &w.s.Disk
	b := &Batch{Requests: []Request{d.Layout.run(0, 1)}}
	var tried []Layout
	for extents := d.Sought; extents > d.Lent/ExtentBlocks && len(tried) < depth; extents-- {
		l := Layout{min(extents*ExtentBlocks, d.Layout.Blocks)}
		second := d.Lent + SaveBytes/page.Size
		tried, b.Requests = append(tried, l), append(b.Requests, l.run(d.Lent, d.Lent+1), l.run(second, second+1))
	}
	b.commit = func() error {
		layout, known := d.Layout.recorded(b.Requests[0].Data)
		for i, r := range b.Requests[1:] {
			if !known && bytes.HasPrefix(r.Data, []byte(SavedMagic)) {
				layout, known = tried[i/2], true
			}
		}
		reserved, lent, err := layout.decodeSuperblock(b.Requests[0].Data)
		d.Lent, d.Sought = lent, cmp.Or(d.Sought, layout.Blocks/ExtentBlocks)-len(tried)
		if !known && lent != 0 && d.Sought*ExtentBlocks >= reserved {
			return err
		}
		d.Layout, d.Reserved, d.Used, d.Sought = layout, reserved, max(reserved, firstSlot), 0
		w.s.Palette.Filled = min(w.s.Palette.Filled, layout.slots())
		w.stagger()
		return err
	}
	return b
}
