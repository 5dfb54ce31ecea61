package vnc

import (
	"cmp"
	"errors"
	"io"
)

// Each update answers a request, even one that has only news of the screen's size or of the keyboard.
// A viewer changes its format when it has no request outstanding, and could not tell the format of an update that came unasked.

// mostNews is how many pseudo-rectangles may come before an update's tiles.
const mostNews = 3

// show passes on as much as there is room for.
func (v *viewer) show(f *feed) error {
	for v.finishUpdate(f) && v.share(f) && f.suits(&v.state) {
		if v.Waiting && !f.asked && v.relay.shown() < mostShown {
			const incremental = false
			f.send(encode(uint8(updateRequest), incremental, [4]byte{}, size{1<<15 - 1, 1<<15 - 1}))
			f.asked = true
		}
		f.rings = f.rings && !v.write(uint8(bell))
		e, open := f.peek()
		switch {
		case !open:
			return io.EOF
		case e == nil:
			if f.painted && !v.Flags.has(wantsPixels) && len(v.news(f)) > 0 {
				v.beginUpdate(f, nil)
			}
			return nil
		case e.size != nil && v.Stage == running && *e.size != v.Size && !v.Resizes:
			if v.Waiting {
				return errors.New("the viewer cannot follow the screen's size")
			}
			return nil // it may yet say that it can
		case !v.begin(f, e):
			return nil
		}
		f.next = nil
	}
	return nil
}

// begin passes on an event, all but its tiles, and reports whether it could.
func (v *viewer) begin(f *feed, e *event) (done bool) {
	switch {
	case e.message != nil:
		return v.write(e.message)
	case e.tiles != nil:
		return v.beginUpdate(f, e.tiles)
	case v.Stage == ourInit:
		done = v.write(*e.size, v.Format, uint32(len(screenName)), []byte(screenName))
	case *e.size == v.Size:
		return true
	case v.Waiting:
		if done = v.write([2]byte{framebufferUpdate}, uint16(1), rectangle{Size: *e.size, Encoding: desktopSize}); done {
			v.Waiting = v.Flags.has(wantsPixels)
		}
	}
	if done {
		v.Stage, v.Size = running, *e.size
	}
	return done
}

// news returns the pseudo-rectangles that the viewer has yet to be sent.
func (v *viewer) news(f *feed) (rectangles []any) {
	if v.Flags.has(asksForSizes) && (v.Verdict || !f.arranged) {
		rectangles = append(rectangles, v.arrangement())
	}
	if v.Flags.has(takesPositions) && !v.Flags.has(toldOfPositions) {
		rectangles = append(rectangles, rectangle{Encoding: keyPositions})
	}
	if on := v.relay.locks.On | known; v.Flags.has(takesLights) && on != v.Lights {
		rectangles = append(rectangles, encode(rectangle{Encoding: ledState}, on&allLights))
	}
	return rectangles
}

func (v *viewer) beginUpdate(f *feed, tiles []tile) (done bool) {
	v.relay.locks.follow(f) // whose first report came before any tile
	news := v.news(f)
	if !v.Waiting || !v.write([2]byte{framebufferUpdate}, uint16(len(news)+len(tiles)), encode(news...)) {
		return false
	}
	if v.Flags.set(toldOfPositions, v.Flags.has(takesPositions)); v.Flags.has(takesLights) {
		v.Lights = v.relay.locks.On | known
	}
	v.Flags &^= wantsPixels
	v.Verdict, f.arranged = false, v.Flags.has(asksForSizes)
	f.tiles, f.painted, v.Owed, v.OwedPixel, v.Waiting = tiles, true, uint16(len(tiles)), 0, false
	return true
}

// finishUpdate reports whether no rectangle is owed. Those that were lost with a feed are made up as a dot, which the next update repaints.
func (v *viewer) finishUpdate(f *feed) bool {
	for ; v.Owed > 0; v.Owed-- {
		next := tile{rectangle: rectangle{Size: size{1, 1}}, data: make([]byte, cmp.Or(int(v.OwedPixel), v.Format.bytes()))}
		if len(f.tiles) > 0 {
			next = f.tiles[0]
		}
		var prefix []byte
		if next.Encoding == zrleEncoding {
			if !v.Inflating {
				prefix = []byte(zlibHeader)
			}
			prefix = encode(uint32(len(prefix)+len(next.data)), prefix)
		}
		if !v.write(next.rectangle, prefix, next.data) {
			return false
		}
		f.tiles, v.Inflating = f.tiles[min(1, len(f.tiles)):], v.Inflating || prefix != nil
	}
	return true
}
