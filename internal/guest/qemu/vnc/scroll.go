package vnc

import (
	"bytes"
	"image"

	"github.com/zeebo/xxh3"
)

// QEMU sees only pixels, so scrolling is found in those. The screen is cut into columns, and each row of a column is a sliver.
// Slivers that have changed vote for the distance at which the viewer has them already. A wrong guess costs only bytes,
// since the pixels are compared afterwards.

const (
	// mostScrolls allows for several windows, and for a picture that was taken while the guest was drawing.
	mostScrolls = 12

	// leastGain is how many slivers a copy must put right to be worth its bytes.
	leastGain = 8
)

// slivers has the hashes of those in an area, by column and then by row.
type slivers struct {
	screen, shown [][]uint64
	plain         [][]bool // on the screen it has one colour, and so costs next to nothing
}

// scroll has the viewer copy, up or down, what it has already of an area.
func (c *canvas) scroll(tiles []tile, area image.Rectangle) []tile {
	if area.Dy() <= tileHeight {
		return tiles
	}
	s := c.slice(area)
	for range mostScrolls {
		down := s.vote()
		best, gain := s.fit(down)
		if gain < leastGain {
			break
		}
		for _, column := range s.shown[best.Min.X:best.Max.X] {
			copy(column[best.Min.Y:best.Max.Y], column[best.Min.Y-down:])
		}
		to := image.Rect(best.Min.X*tileWidth, best.Min.Y, best.Max.X*tileWidth, best.Max.Y).Add(area.Min).Intersect(area)
		for i := range to.Dy() {
			y := to.Min.Y + i
			if down > 0 {
				y = to.Max.Y - 1 - i
			}
			copy(c.shown.row(to, y), c.shown.row(to, y-down))
		}
		tiles = append(tiles, tile{rectangle: rectangleAt(to, copyEncoding), data: encode(uint16(to.Min.X), uint16(to.Min.Y-down))})
	}
	return tiles
}

func (c *canvas) slice(area image.Rectangle) (s slivers) {
	for x := area.Min.X; x < area.Max.X; x += tileWidth {
		column := image.Rect(x, area.Min.Y, x+tileWidth, area.Max.Y).Intersect(area)
		screen, shown, plain := make([]uint64, area.Dy()), make([]uint64, area.Dy()), make([]bool, area.Dy())
		for y := range screen {
			row := c.screen.row(column, area.Min.Y+y)
			screen[y], shown[y] = xxh3.Hash(row), xxh3.Hash(c.shown.row(column, area.Min.Y+y))
			plain[y] = bytes.HasPrefix(row, row[c.screen.depth:])
		}
		s = slivers{append(s.screen, screen), append(s.shown, shown), append(s.plain, plain)}
	}
	return s
}

// vote returns how far down most of the changed slivers have gone. One that comes twice says nothing.
func (s slivers) vote() (down int) {
	const twice = -1
	height := len(s.screen[0])
	votes, rows := make([]int, 2*height), make(map[uint64]int, height)
	for x, column := range s.screen {
		clear(rows)
		for y, sliver := range column {
			if sliver != s.shown[x][y] && !s.plain[x][y] {
				if _, seen := rows[sliver]; seen {
					y = twice
				}
				rows[sliver] = y
			}
		}
		for was, sliver := range s.shown[x] {
			if y, wanted := rows[sliver]; wanted && y != twice {
				if votes[height+y-was]++; votes[height+y-was] > votes[height+down] {
					down = y - was
				}
			}
		}
	}
	return down
}

// fit returns the columns and rows to copy to, and how many more slivers that puts right than wrong.
func (s slivers) fit(down int) (best image.Rectangle, gain int) {
	top, bottom := max(down, 0), len(s.screen[0])+min(down, 0)
	gains := make([][]int, len(s.screen))
	for x, column := range s.screen {
		gains[x] = make([]int, bottom)
		for y := top; y < bottom; y++ {
			if column[y] == s.shown[x][y-down] {
				gains[x][y]++
			}
			if column[y] == s.shown[x][y] {
				gains[x][y]--
			}
			if s.plain[x][y] {
				gains[x][y] = 0
			}
		}
	}
	rows := make([]int, bottom)
	for left := range gains { // Kadane's search for the rectangle with the greatest sum
		clear(rows)
		for right := left; right < len(gains); right++ {
			for y, from, sum := top, top, 0; y < bottom; y++ {
				rows[y] += gains[right][y]
				if sum += rows[y]; sum < 0 {
					from, sum = y+1, 0
				} else if sum > gain || sum == gain && (right+1-left)*(y+1-from) > best.Dx()*best.Dy() {
					best, gain = image.Rect(left, from, right+1, y+1), sum
				}
			}
		}
	}
	return best, gain
}
