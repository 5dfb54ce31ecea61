package vnc

import (
	"bytes"
	"image"
)

// A picture is a screen's pixels, row by row.
type picture struct {
	bounds image.Rectangle
	depth  int // the bytes of a pixel
	pixels []byte
}

func newPicture(s size, depth int) picture {
	bounds := rectangle{Size: s}.bounds()
	return picture{bounds, depth, make([]byte, bounds.Dx()*bounds.Dy()*depth)}
}

// row returns the pixels at one height, between the sides of r.
func (p picture) row(r image.Rectangle, y int) []byte {
	return p.pixels[(y*p.bounds.Max.X+r.Min.X)*p.depth:][:r.Dx()*p.depth]
}

func (p picture) take(from picture, r image.Rectangle) {
	for y := r.Min.Y; y < r.Max.Y; y++ {
		copy(p.row(r, y), from.row(r, y))
	}
}

// A canvas turns what the server draws into the tiles for one viewer, which must be sent them all, in order.
type canvas struct {
	*tiler
	screen picture // as the server has it
	shown  picture // as the viewer will; kept only for one that can copy
}

func newCanvas(t *tiler, s size, copies bool) *canvas {
	c := &canvas{tiler: t, screen: newPicture(s, t.format.bytes())}
	if copies {
		c.shown = newPicture(s, t.format.bytes())
	}
	return c
}

// update returns the tiles that bring the viewer up to date, given where the server has drawn, and where the viewer may have anything.
func (c *canvas) update(drawn []image.Rectangle, unknown image.Rectangle) []tile {
	tiles := []tile{}
	if c.shown.pixels == nil {
		for _, r := range drawn {
			tiles = c.cut(tiles, c.screen, r)
		}
		return tiles
	}
	tiles = c.paint(tiles, unknown.Intersect(c.screen.bounds))
	var all image.Rectangle
	for _, r := range drawn {
		all = all.Union(r)
	}
	tiles = c.scroll(tiles, all)
	for y := all.Min.Y; y < all.Max.Y; y += tileHeight {
		var run image.Rectangle // of changed tiles that lie side by side
		for x := all.Min.X; x < all.Max.X+tileWidth; x += tileWidth {
			if changed := c.changed(image.Rect(x, y, x+tileWidth, y+tileHeight).Intersect(all)); !changed.Empty() {
				run = run.Union(changed)
			} else {
				tiles, run = c.paint(tiles, run), image.Rectangle{}
			}
		}
	}
	return tiles
}

func (c *canvas) paint(tiles []tile, r image.Rectangle) []tile {
	c.shown.take(c.screen, r)
	return c.cut(tiles, c.screen, r)
}

// changed returns r without the rows at its top and bottom that the viewer has.
func (c *canvas) changed(r image.Rectangle) image.Rectangle {
	for !r.Empty() && bytes.Equal(c.screen.row(r, r.Min.Y), c.shown.row(r, r.Min.Y)) {
		r.Min.Y++
	}
	for !r.Empty() && bytes.Equal(c.screen.row(r, r.Max.Y-1), c.shown.row(r, r.Max.Y-1)) {
		r.Max.Y--
	}
	return r
}
