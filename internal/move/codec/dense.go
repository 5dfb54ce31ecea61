package codec

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	leastModelled = 32  // pages, which repay the tables that a dense batch must set up
	mostLooks     = 128 // pages of a batch, from which Repays judges it
)

var zeroPage = make([]byte, page.Size)

// Repays reports whether a batch would gain from Dense. One of references, noise and small changes would only be slower.
func Repays(pages []Page) bool {
	found, step := 0, len(pages)/mostLooks+1
	for i := 0; i < len(pages) && found < leastModelled; i += step {
		if p := &pages[i]; p.HasContent() && !nearlyEqual(p.oldOrZeros(), p.Content) && !isNoise(p.Content) {
			found += step
		}
	}
	return found >= leastModelled
}

func (p *Page) oldOrZeros() []byte {
	if p.Old == nil {
		return zeroPage
	}
	return p.Old
}

// chooseDense is delta.choose for a dense batch. The model has no use for noise.
func (d *delta) chooseDense(p *Page) kind {
	if isNoise(p.Content) {
		return d.choose(p, false)
	}
	if p.Old == nil || page.IsZero(p.Old) {
		return modelled
	}
	return remodelled
}

// readModelled rebuilds the modelled pages, in order, and leaves each as its entry's data.
func (d *decoder) readModelled() error {
	count := d.counts[modelled] + d.counts[remodelled]
	if err := d.readStreams(nil, clues, count*pageWords, count*pageWords, count*page.Size, count*page.Size); err != nil || count == 0 {
		return err
	}
	room, olds := borrow(count*page.Size), borrow(page.Size)
	d.rooms = append(d.rooms, room, olds)
	words := &wordReader{streams: &d.streams}
	for i := range d.entries {
		e, old := &d.entries[i], zeroPage
		if e.kind != modelled && e.kind != remodelled {
			continue
		}
		e.data, room = room[:page.Size], room[page.Size:]
		err := assemble(e.data, e.splices, zeroPage, d.held)
		if err == nil && e.kind == remodelled {
			old, err = olds, d.held.Old(e.number, olds)
		}
		if err != nil {
			return fmt.Errorf("rebuild page %d: %w", e.number, err)
		}
		words.read(e.data, old, e.splices)
		e.splices = nil
	}
	if words.left > 0 {
		d.streams[clues].fail("%d clues are left over", words.left)
	}
	return finish(&d.streams[clues], &d.streams[steps], &d.streams[pointers], &d.streams[literals])
}
