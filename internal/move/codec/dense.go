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
	words := &wordReader{streams: &d.streams}
	err := d.rebuildInOrder(modelled, remodelled, func(now, old []byte, splices []Splice) {
		words.read(now, (&Page{Old: old}).oldOrZeros(), splices)
	})
	if err != nil {
		return err
	}
	if words.left > 0 {
		d.streams[clues].fail("%d clues are left over", words.left)
	}
	return finish(&d.streams[clues], &d.streams[steps], &d.streams[pointers], &d.streams[literals])
}

// rebuildInOrder has fill complete each page of two kinds, which holds only its splices. Only the second kind is given an old version.
func (d *decoder) rebuildInOrder(fresh, renewed kind, fill func(now, old []byte, splices []Splice)) error {
	room, olds := borrow((d.counts[fresh]+d.counts[renewed])*page.Size), borrow(page.Size)
	d.rooms = append(d.rooms, room, olds)
	for i := range d.entries {
		e := &d.entries[i]
		if e.kind != fresh && e.kind != renewed {
			continue
		}
		e.data, room = room[:page.Size], room[page.Size:]
		var old []byte
		err := assemble(e.data, e.splices, zeroPage, d.held)
		if err == nil && e.kind == renewed {
			old, err = olds, d.held.Old(e.number, olds)
		}
		if err != nil {
			return fmt.Errorf("rebuild page %d: %w", e.number, err)
		}
		fill(e.data, old, e.splices)
		e.splices = nil
	}
	return nil
}
