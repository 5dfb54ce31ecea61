package image

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// An Image is a stack of layers, read as one disk. It is safe for concurrent use and needs no closing.
type Image struct {
	layers []*handle // bottom first
	pages  int
}

// Open stacks layers, bottom first. It checks each index once, however many images use it,
// and reads no block. It returns a *MissingError, a *CorruptError or ErrWrongParent.
func (l *Library) Open(layers []page.Hash) (*Image, error) {
	return l.stack(layers, func(h *handle) (*layer.File, error) { return l.load(h, false) })
}

// Remains is Open for a disk that has failed. It stacks the files that were last opened, which give right answers or a *CorruptError.
func (l *Library) Remains(layers []page.Hash) (*Image, error) {
	return l.stack(layers, func(h *handle) (*layer.File, error) {
		if file := h.file.Load(); file != nil {
			return file, nil
		}
		return nil, &MissingError{Layer: h.name}
	})
}

func (l *Library) stack(layers []page.Hash, load func(*handle) (*layer.File, error)) (*Image, error) {
	if len(layers) == 0 {
		return nil, errors.New("an image needs at least one layer")
	}
	image, beneath := &Image{}, page.Absent
	for _, name := range layers {
		h := l.handle(name)
		file, err := load(h)
		if err != nil {
			return nil, err
		}
		if file.Parent() != beneath {
			return nil, fmt.Errorf("%w: layer %s belongs %s, not %s", ErrWrongParent, name, above(file.Parent()), above(beneath))
		}
		image.layers, image.pages, beneath = append(image.layers, h), file.Pages(), name
	}
	return image, nil
}

func above(parent page.Hash) string {
	if parent == page.Absent {
		return "at the bottom"
	}
	return "on layer " + parent.String()
}

// Size returns the disk's length in bytes, a multiple of page.Size.
func (i *Image) Size() int64 { return int64(i.pages) * page.Size }

// Read fills dst, a whole number of pages, with the blocks from first on, each checked against
// its CRC. After a *CorruptError dst holds nothing of use, and Library.Ensure mends the layer.
// Past the end there are zeros, for a disk that has been grown.
func (i *Image) Read(first page.Number, dst []byte) error {
	if len(dst)%page.Size != 0 {
		return fmt.Errorf("%d bytes at block %d are not whole blocks", len(dst), first)
	}
	inside := min(max(i.Size()-first.Offset(), 0), int64(len(dst)))
	if clear(dst[inside:]); inside == 0 {
		return nil
	}
	return read(i.layers, first, dst[:inside])
}

func read(layers []*handle, first page.Number, dst []byte) error {
	if len(layers) == 0 {
		clear(dst)
		return nil
	}
	top := len(layers) - 1
	return layers[top].file.Load().Read(first, dst, func(first page.Number, dst []byte) error {
		return read(layers[:top], first, dst)
	})
}

// Hash returns the hash of block n: page.Zero for a hole or past the end. If the index is
// damaged there, it returns page.Absent, which matches no content, and Read gives the error.
func (i *Image) Hash(n page.Number) page.Hash {
	switch e, err := i.next(n); {
	case err != nil:
		return page.Absent
	case e.Number != n || n == layer.End:
		return page.Zero
	default:
		return e.Hash
	}
}

// Next returns the first block at or after n that may not be zeros, if there is one. Where the index is damaged, that is n.
func (i *Image) Next(n page.Number) (page.Number, bool) {
	e, err := i.next(n)
	if err != nil {
		return n, int(n) < i.pages
	}
	return e.Number, e.Number != layer.End
}

// next returns the first block at or after n that any layer holds, as the topmost holds it.
func (i *Image) next(n page.Number) (layer.Entry, error) {
	first := layer.Entry{Number: layer.End}
	for _, h := range slices.Backward(i.layers) {
		e, err := h.file.Load().Next(n)
		if err != nil || e.Number == n {
			return e, err
		}
		if e.Number < first.Number {
			first = e
		}
	}
	return first, nil
}

// Find returns a block whose content has hash h. It never finds zeros, and it
// misses content whose first copy in each layer is hidden by a layer above.
func (i *Image) Find(h page.Hash) (page.Number, bool) {
	for depth, held := range slices.Backward(i.layers) {
		if n, ok := held.file.Load().Find(h); ok && (depth == len(i.layers)-1 || i.Hash(n) == h) {
			return n, true
		}
	}
	return 0, false
}
