package vnc

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/flate"
)

const (
	tileWidth, tileHeight = 64, 32

	// MinRoom is the Room that a Conn must sooner or later have: a tile of the deepest pixels, and what may frame it.
	MinRoom = tileWidth*tileHeight*4 + 256

	rawTile   = 0
	solidTile = 1

	// zlibHeader starts the one stream that a viewer inflates. Any deflater can continue it after another's flush.
	zlibHeader = "\x78\x01"
)

// A tile is a rectangle of an update, small enough to be written whole.
type tile struct {
	rectangle
	data []byte // raw pixels, or deflated ones with no length before them
}

// A tiler encodes pixels for one viewer, which must be sent its tiles in order.
type tiler struct {
	format   pixelFormat
	deflater *flate.Writer // nil for raw
	output   bytes.Buffer
}

func newTiler(format pixelFormat, zrle bool) *tiler {
	t := &tiler{format: format}
	if zrle {
		t.deflater, _ = flate.NewWriter(&t.output, flate.DefaultCompression) // the level is valid
	}
	return t
}

// cut appends the tiles of a strip, which is no higher than one.
func (t *tiler) cut(tiles []tile, strip rectangle, pixels []byte) []tile {
	width, depth := int(strip.Size.Width), t.format.bytes()
	for x := 0; x < width; x += tileWidth {
		next := tile{rectangle: strip}
		next.X, next.Size.Width = strip.X+uint16(x), uint16(min(tileWidth, width-x))
		for row := range slices.Chunk(pixels, width*depth) {
			next.data = append(next.data, row[x*depth:][:int(next.Size.Width)*depth]...)
		}
		if t.deflater != nil {
			next.Encoding, next.data = zrleEncoding, t.deflate(next.data)
		}
		tiles = append(tiles, next)
	}
	return tiles
}

func (t *tiler) deflate(pixels []byte) []byte {
	depth := t.format.bytes()
	plain := append(make([]byte, 0, 1+len(pixels)), rawTile)
	if bytes.Equal(pixels[depth:], pixels[:len(pixels)-depth]) {
		plain[0], pixels = solidTile, pixels[:depth]
	}
	from, to := t.format.compact()
	for pixel := range slices.Chunk(pixels, depth) {
		plain = append(plain, pixel[from:to]...)
	}
	t.output.Reset()
	_, _ = t.deflater.Write(plain) // a buffer takes everything
	_ = t.deflater.Flush()
	return bytes.Clone(t.output.Bytes())
}
