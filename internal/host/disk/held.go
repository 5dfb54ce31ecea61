package disk

import (
	"iter"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// An Overlay is a store, or one moment of an archive.
type Overlay interface {
	Next(page.Number) (page.Number, bool)
	Read(first page.Number, dst []byte) ([]page.Hash, error)
}

// Held returns, in order, the blocks of a disk of so many bytes that its image or its overlay holds. The rest are zeros.
func Held(base *image.Image, overlay Overlay, size int64) iter.Seq[page.Number] {
	end := page.Number(page.Count(size))
	next := func(n page.Number) page.Number {
		first := end
		if held, ok := overlay.Next(n); ok {
			first = held
		}
		if held, ok := base.Next(n); ok {
			first = min(first, held)
		}
		return first
	}
	return func(yield func(page.Number) bool) {
		for n := next(0); n < end && yield(n); {
			n = next(n + 1)
		}
	}
}
