package vnc

import (
	"image"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// An easel is a canvas, and the viewer that is sent its tiles.
type easel struct {
	*canvas
	viewer *rig
}

func newEasel(t *testing.T, format pixelFormat, s size) easel {
	e := easel{newCanvas(newTiler(format, true), s, true), &rig{TB: t, format: format, size: s}}
	e.viewer.kept = newPicture(s, format.bytes()).pixels
	e.viewer.deflated.WriteString(zlibHeader)
	return e
}

// write fills a window with a document of so many colours, from one of its rows on.
func (e easel) write(window image.Rectangle, top, colours int) {
	from, to := e.format.compact()
	for y := window.Min.Y; y < window.Max.Y; y++ {
		row, source, ink := e.screen.row(window, y), rand.New(rand.NewPCG(uint64(top+y), 0)), 0
		for x := range window.Dx() {
			if (top+y)%16 < 11 && source.IntN(1+colours%4) == 0 {
				ink = source.IntN(colours)
			}
			copy(row[x*e.screen.depth:][from:to], []byte{byte(ink), byte(ink >> 8), byte(ink)})
		}
	}
}

func (e easel) send(drawn, unknown image.Rectangle) []tile {
	tiles := e.update([]image.Rectangle{drawn}, unknown)
	e.viewer.output.Write(encode([2]byte{}, uint16(len(tiles))))
	for _, t := range tiles {
		require.LessOrEqual(e.viewer, len(t.data)+18, MinRoom)
		if e.viewer.output.Write(encode(t.rectangle)); t.Encoding == zrleEncoding {
			e.viewer.output.Write(encode(uint32(len(t.data))))
		}
		e.viewer.output.Write(t.data)
	}
	e.viewer.update(func(int) {})
	return tiles
}

func TestTheViewerHasTheScreenAfterEveryUpdate(t *testing.T) {
	rapid.Check(t, func(draw *rapid.T) {
		format := rapid.SampledFrom([]pixelFormat{defaultFormat, {Bits: 32, Depth: 32}, {Bits: 16}, {Bits: 8}}).Draw(draw, "format")
		e := newEasel(t, format, size{140, 90})
		corner := func() image.Point {
			return image.Pt(rapid.IntRange(0, 69).Draw(draw, "x"), rapid.IntRange(0, 44).Draw(draw, "y"))
		}
		window, colours := image.Rectangle{corner(), e.screen.bounds.Max.Sub(corner())}, rapid.SampledFrom([]int{2, 7, 4096}).Draw(draw, "colours")
		for range 3 {
			e.write(window, rapid.IntRange(0, 60).Draw(draw, "top"), colours)
			torn := window
			torn.Min.Y = rapid.IntRange(window.Min.Y, window.Max.Y).Draw(draw, "tear")
			e.write(torn, rapid.IntRange(0, 60).Draw(draw, "top"), colours)
			e.send(e.screen.bounds, image.Rectangle{})
			require.Equal(draw, e.screen.pixels, e.viewer.kept)
		}
	})
}

func TestScrollingCostsOnlyTheNewLine(t *testing.T) {
	e, window := newEasel(t, defaultFormat, size{400, 500}), image.Rect(16, 10, 380, 490)
	e.write(window, 160, 7)
	whole := cost(e.send(window, e.screen.bounds))
	for _, top := range []int{176, 160} {
		e.write(window, top, 7)
		require.Less(t, cost(e.send(window, image.Rectangle{})), whole/20)
	}
	require.Empty(t, e.send(window, image.Rectangle{}))
}

func TestAViewerThatCopiesIsSentWhatItAsksForAndAllAfterAMove(t *testing.T) {
	r := newRig(t)
	r.open(zrleEncoding, copyEncoding)
	want := r.server.picture(r.format)
	require.Equal(t, want, r.look(func(int) {}))
	r.look(func(int) { t.Error("nothing has changed") })
	r.send(uint8(updateRequest), false, [4]byte{}, r.size)
	require.Equal(t, want, r.update(func(int) {}))
	r.move(r.size)
	require.Equal(t, want, r.look(func(int) {}))
}

func TestOnlyTextIsPacedAndOnlyWhileTheUserDoesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		pour := func(flat bool) time.Duration {
			began := time.Now()
			for range 100 {
				p.wait(t.Context(), []tile{{data: make([]byte, textRate/10), flat: flat}})
			}
			return time.Since(began)
		}
		require.Zero(t, pour(false))
		require.Greater(t, pour(true), 8*time.Second)
		time.AfterFunc(time.Millisecond, p.hurry)
		require.Equal(t, time.Millisecond, pour(true))
	})
}
