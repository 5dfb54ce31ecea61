package vnc

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"image"
	"io"
	"math"
)

// maxPixels bounds the server's screen.
const maxPixels = 1 << 24

// A reader turns what the server sends into events.
type reader struct {
	*feed
	ctx    context.Context
	in     *bufio.Reader
	tiler  *tiler
	size   size
	canvas *canvas // made for the first pixels at that size
}

func (f *feed) reader(ctx context.Context, server io.Reader) *reader {
	return &reader{feed: f, ctx: ctx, in: bufio.NewReaderSize(server, 64<<10), tiler: newTiler(f.format, f.zrle)}
}

func (r *reader) read(v any) error { return binary.Read(r.in, be, v) }

func (r *reader) tell(e event) error {
	select {
	case r.events <- e:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

func (r *reader) greeting() error {
	var g struct {
		_    [len(version) + 2 + 4]byte // with the one kind of security, and its success
		Size size
		_    pixelFormat
		Name uint32
	}
	if err := r.read(&g); err != nil {
		return err
	}
	if _, err := r.in.Discard(int(g.Name)); err != nil {
		return err
	}
	return r.resize(g.Size)
}

func (r *reader) message() error {
	var head [4]byte
	if err := r.read(&head); err != nil {
		return err
	}
	if head[0] != framebufferUpdate {
		return fmt.Errorf("the server sent a message of type %d", head[0])
	}
	return r.update(int(be.Uint16(head[2:])))
}

func (r *reader) resize(to size) error {
	if int(to.Width)*int(to.Height) > maxPixels {
		return fmt.Errorf("the server's screen is %v", to)
	}
	r.size, r.canvas = to, nil
	r.forget(rectangle{Size: to})
	return r.tell(event{size: &to})
}

func (r *reader) update(rectangles int) (err error) {
	var drawn []image.Rectangle
	for i := 0; i < rectangles && err == nil; i++ {
		var whole rectangle
		switch err = r.read(&whole); {
		case err != nil:
		case whole.Encoding == desktopSize && drawn == nil: // QEMU sends it in an update of its own
			err = r.resize(whole.Size)
		case whole.Encoding == ledState:
			var on lights
			if err = r.read(&on); err == nil {
				r.lights.Store(uint32(on&allLights | known))
			}
		case whole.Encoding == rawEncoding && whole.bounds().In(rectangle{Size: r.size}.bounds()):
			drawn, err = append(drawn, whole.bounds()), r.pixels(whole.bounds())
		default:
			err = fmt.Errorf("the server sent the rectangle %v", whole)
		}
	}
	if err != nil || rectangles > 0 && drawn == nil {
		return err
	}
	tiles := []tile{} // which answer a request even if there are none
	if drawn != nil {
		tiles = r.canvas.update(drawn, r.takeForgotten())
		r.pacer.wait(r.ctx, tiles)
	}
	const most = math.MaxUint16 - mostNews
	for ; len(tiles) > most && err == nil; tiles = tiles[most:] {
		err = r.tell(event{tiles: tiles[:most]})
	}
	return cmp.Or(err, r.tell(event{tiles: tiles}))
}

func (r *reader) pixels(part image.Rectangle) error {
	if r.canvas == nil {
		r.canvas = newCanvas(r.tiler, r.size, r.copies)
	}
	for y := part.Min.Y; y < part.Max.Y && !part.Empty(); y++ {
		if _, err := io.ReadFull(r.in, r.canvas.screen.row(part, y)); err != nil {
			return err
		}
	}
	return nil
}
