package vnc

import (
	"bytes"
	"image"
	"slices"

	"github.com/klauspost/compress/flate"
)

const (
	tileWidth, tileHeight = 64, 32

	// mostPlain bounds a rectangle before it is deflated: a tile of the deepest pixels, and its kind.
	mostPlain = tileWidth*tileHeight*4 + 1

	// MinRoom is the Room that a Conn must sooner or later have: that, and what may frame it.
	MinRoom = mostPlain + 255

	// ZRLE's kinds of tile.
	rawTile   = 0
	solidTile = 1
	twoTile   = 2
	runsTile  = 128

	// zlibHeader starts the one stream that a viewer inflates. Any deflater can continue it after another's flush.
	zlibHeader = "\x78\x01"
)

// A tile is a rectangle of an update, small enough to be written whole.
type tile struct {
	rectangle
	data []byte // what follows it, but for ZRLE's length
	flat bool   // it is mostly runs of one colour, as text is and a photograph is not
}

// A tiler encodes pixels for one viewer, which must be sent its tiles in order.
type tiler struct {
	format   pixelFormat
	deflater *flate.Writer // nil for raw
	output   bytes.Buffer
	plain    []byte
	values   []uint32
}

func newTiler(format pixelFormat, zrle bool) *tiler {
	t := &tiler{format: format}
	if zrle {
		t.deflater, _ = flate.NewWriter(&t.output, flate.DefaultCompression) // the level is valid
	}
	return t
}

// cut appends the tiles of a part of a picture. In ZRLE, neighbours share a rectangle while that stays small.
func (t *tiler) cut(tiles []tile, p picture, part image.Rectangle) []tile {
	for y := part.Min.Y; y < part.Max.Y; y += tileHeight {
		var run image.Rectangle // that t.plain holds
		for x := part.Min.X; x < part.Max.X; x += tileWidth {
			next := image.Rect(x, y, x+tileWidth, y+tileHeight).Intersect(part)
			if t.deflater == nil {
				tiles = append(tiles, raw(p, next))
				continue
			}
			before := len(t.plain)
			if t.describe(p, next); len(t.plain) > mostPlain {
				tiles, run = append(tiles, t.deflate(run, before)), image.Rectangle{}
			}
			run = run.Union(next)
		}
		if !run.Empty() {
			tiles = append(tiles, t.deflate(run, len(t.plain)))
		}
	}
	return tiles
}

func raw(p picture, r image.Rectangle) tile {
	made := tile{rectangle: rectangleAt(r, rawEncoding)}
	for y := r.Min.Y; y < r.Max.Y; y++ {
		made.data = append(made.data, p.row(r, y)...)
	}
	return made
}

// deflate takes the first bytes of t.plain.
func (t *tiler) deflate(r image.Rectangle, length int) tile {
	t.output.Reset()
	_, _ = t.deflater.Write(t.plain[:length]) // a buffer takes everything
	_ = t.deflater.Flush()
	t.plain = slices.Delete(t.plain, 0, length)
	return tile{rectangleAt(r, zrleEncoding), bytes.Clone(t.output.Bytes()), 2*length < r.Dx()*r.Dy()*t.format.bytes()}
}

// describe appends one of ZRLE's tiles to t.plain.
func (t *tiler) describe(p picture, r image.Rectangle) {
	from, to := t.format.compact()
	put := func(value uint32) { t.plain = le.AppendUint32(t.plain, value)[:len(t.plain)+to-from] }
	values, colours, runs := t.values[:0], make([]uint32, 0, 3), 0
	for y := r.Min.Y; y < r.Max.Y; y++ {
		for row := p.row(r, y); len(row) > 0; row = row[p.depth:] {
			var value uint32
			for i, b := range row[from:to] {
				value |= uint32(b) << (8 * i)
			}
			if len(values) == 0 || value != values[len(values)-1] {
				if runs++; len(colours) < cap(colours) && !slices.Contains(colours, value) {
					colours = append(colours, value)
				}
			}
			values = append(values, value)
		}
	}
	switch t.values = values; {
	case len(colours) == 1:
		t.plain = append(t.plain, solidTile)
		put(colours[0])
	case len(colours) == 2:
		t.plain = append(t.plain, twoTile)
		slices.Sort(colours) // so that the same shapes have the same bits
		put(colours[0])
		put(colours[1])
		for row := range slices.Chunk(values, r.Dx()) {
			for eight := range slices.Chunk(row, 8) {
				var bits byte
				for i, value := range eight {
					if value == colours[1] {
						bits |= 0x80 >> i
					}
				}
				t.plain = append(t.plain, bits)
			}
		}
	case runs*(to-from+1) < len(values)*(to-from):
		t.plain = append(t.plain, runsTile)
		for len(values) > 0 {
			more := 0
			for more+1 < len(values) && values[more+1] == values[0] {
				more++
			}
			put(values[0])
			for values = values[more+1:]; more >= 255; more -= 255 {
				t.plain = append(t.plain, 255)
			}
			t.plain = append(t.plain, byte(more))
		}
	default:
		t.plain = append(t.plain, rawTile)
		for _, value := range values {
			put(value)
		}
	}
}
