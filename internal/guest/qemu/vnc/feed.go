package vnc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxPixels bounds a rectangle that the server sends.
const maxPixels = 1 << 24

// An event is one of the things that the server has to say.
type event struct {
	size    *size  // the screen's, at first and when it changes
	tiles   []tile // an update
	message []byte // one that is passed on as it is
}

// A feed is one viewer's connection to the server, in one pixel format. Nothing is lost with it but what a full update replaces.
type feed struct {
	conn   *net.UnixConn
	events chan event // closed when the connection ends
	close  context.CancelFunc
	format pixelFormat
	zrle   bool
	lights atomic.Uint32 // the server's latest report with known, until it is taken

	next    *event // has been taken from events, and not yet passed on
	tiles   []tile // what is left of the update that the viewer is being sent
	asked   bool   // for the whole screen
	painted bool   // the viewer has been sent that
	lit     bool   // a report of the lights has been taken
	rings   bool   // the viewer is owed a bell
	served  bool   // since the last sweep

	held      []keyID // other than modifiers
	pressedAt int     // Relay.left when its modifiers were last pressed

	opened, heard        time.Time // when the viewer last sent a message
	nextKey, nextPointer time.Time // not before
}

// newFeed opens a session without waiting for the server's answers, which are always the same.
// QEMU takes keys' positions without being asked, and leaves the lock keys alone for a client that takes the lights.
func newFeed(conn *net.UnixConn, format pixelFormat, zrle bool) *feed {
	ctx, cancel := context.WithCancel(context.Background())
	f := &feed{
		conn: conn, format: format, zrle: zrle, opened: time.Now(), heard: time.Now(), pressedAt: -1,
		events: make(chan event, 1), close: func() { cancel(); conn.Close() },
	}
	if format.TrueColour == 0 {
		f.next, format = &event{message: colourMap()}, format.colourCube()
	}
	const shared = true
	f.send(encode([]byte(version), uint8(noSecurity), shared,
		[4]byte{setPixelFormat}, format, [2]byte{setEncodings}, uint16(3), rawEncoding, desktopSize, ledState))
	go func() {
		defer close(f.events)
		r := reader{ctx, bufio.NewReader(conn), newTiler(f.format, zrle), f.events, &f.lights}
		for err := r.greeting(); err == nil; { // whatever the error, the viewer is hung up on
			err = r.message()
		}
	}()
	return f
}

// suits reports whether its tiles are still what the viewer wants.
func (f *feed) suits(s *state) bool { return f.format == s.Format && f.zrle == s.ZRLE }

// send leaves it to the reader to notice that the connection has ended.
func (f *feed) send(message []byte) { _, _ = f.conn.Write(message) }

// peek returns the next event, or nil if there is none yet.
func (f *feed) peek() (_ *event, open bool) {
	if f.next == nil {
		select {
		case e, open := <-f.events:
			if !open {
				return nil, false
			}
			f.next = &e
		default:
		}
	}
	return f.next, true
}

// leave hangs up once the server has read everything, and reports whether the server has then done so too.
func (f *feed) leave() (gone bool) {
	if f.unread() > 0 {
		return false
	}
	_ = f.conn.CloseWrite() // fails only if the connection has ended
	for {
		e, open := f.peek()
		if !open {
			f.close()
		}
		if f.next = nil; e == nil {
			return !open
		}
	}
}

// unread returns how much of the socket's buffer is taken by what the server has yet to read.
func (f *feed) unread() (queued int) {
	if raw, err := f.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // nothing waits on a broken socket
	}
	return queued
}

// A reader turns what the server sends into events.
type reader struct {
	ctx    context.Context
	in     *bufio.Reader
	tiler  *tiler
	events chan<- event
	lights *atomic.Uint32
}

func (r reader) read(v any) error { return binary.Read(r.in, be, v) }

func (r reader) tell(e event) error {
	select {
	case r.events <- e:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

func (r reader) greeting() error {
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
	return r.tell(event{size: &g.Size})
}

func (r reader) message() error {
	var head [4]byte
	if err := r.read(&head); err != nil {
		return err
	}
	if head[0] != framebufferUpdate {
		return fmt.Errorf("the server sent a message of type %d", head[0])
	}
	return r.update(int(be.Uint16(head[2:])))
}

func (r reader) update(rectangles int) (err error) {
	if rectangles == 0 { // which answers a request all the same
		return r.tell(event{tiles: []tile{}})
	}
	var tiles []tile
	for ; rectangles > 0 && err == nil; rectangles-- {
		var whole rectangle
		switch err = r.read(&whole); {
		case err != nil:
		case whole.Encoding == desktopSize: // QEMU sends it in an update of its own
			err = r.tell(event{size: &whole.Size})
		case whole.Encoding == ledState:
			var on lights
			if err = r.read(&on); err == nil {
				r.lights.Store(uint32(on&allLights | known))
			}
		case whole.Encoding == rawEncoding && int(whole.Size.Width)*int(whole.Size.Height) <= maxPixels:
			tiles, err = r.pixels(tiles, whole)
		default:
			err = fmt.Errorf("the server sent the rectangle %v", whole)
		}
	}
	for part := range slices.Chunk(tiles, math.MaxUint16-mostNews) {
		if err == nil {
			err = r.tell(event{tiles: part})
		}
	}
	return err
}

func (r reader) pixels(tiles []tile, whole rectangle) ([]tile, error) {
	row, height := int(whole.Size.Width)*r.tiler.format.bytes(), int(whole.Size.Height)
	buffer := make([]byte, row*min(tileHeight, height))
	for y := 0; y < height; y += tileHeight {
		strip := whole
		strip.Y, strip.Size.Height = whole.Y+uint16(y), uint16(min(tileHeight, height-y))
		pixels := buffer[:row*int(strip.Size.Height)]
		if _, err := io.ReadFull(r.in, pixels); err != nil {
			return nil, err
		}
		tiles = r.tiler.cut(tiles, strip, pixels)
	}
	return tiles, nil
}
