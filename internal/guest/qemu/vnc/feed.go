package vnc

import (
	"context"
	"image"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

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
	copies bool
	pacer  *pacer
	lights atomic.Uint32 // the server's latest report with known, until it is taken

	mu        sync.Mutex      // guards forgotten
	forgotten image.Rectangle // is to be sent whether or not it has changed

	next     *event // has been taken from events, and not yet passed on
	tiles    []tile // what is left of the update that the viewer is being sent
	asked    bool   // for the whole screen
	painted  bool   // the viewer has been sent that
	lit      bool   // a report of the lights has been taken
	arranged bool   // the viewer has been told that it may ask for a size
	rings    bool   // the viewer is owed a bell
	served   bool   // since the last sweep

	sharer

	held      []keyID // other than modifiers
	pressedAt int     // Relay.left when its modifiers were last pressed

	opened, heard        time.Time // when the viewer last sent a message
	nextKey, nextPointer time.Time // not before
}

// newFeed opens a session without waiting for the server's answers, which are always the same.
// QEMU takes keys' positions without being asked, and leaves the lock keys alone for a client that takes the lights.
func newFeed(conn *net.UnixConn, s *state) *feed {
	ctx, cancel := context.WithCancel(context.Background())
	format := s.Format
	f := &feed{
		conn: conn, format: format, zrle: s.ZRLE, copies: s.Flags.has(takesCopies), opened: time.Now(), heard: time.Now(), pressedAt: -1,
		pacer: newPacer(), events: make(chan event, 1), close: func() { cancel(); conn.Close() },
	}
	if format.TrueColour == 0 {
		f.next, format = &event{message: colourMap()}, format.colourCube()
	}
	const shared = true
	f.send(encode([]byte(version), uint8(noSecurity), shared,
		[4]byte{setPixelFormat}, format, [2]byte{setEncodings}, uint16(3), rawEncoding, desktopSize, ledState))
	go func() {
		defer close(f.events)
		r := f.reader(ctx, conn)
		for err := r.greeting(); err == nil; { // whatever the error, the viewer is hung up on
			err = r.message()
		}
	}()
	return f
}

// suits reports whether its tiles are still what the viewer wants.
func (f *feed) suits(s *state) bool {
	return f.format == s.Format && f.zrle == s.ZRLE && f.copies == s.Flags.has(takesCopies)
}

func (f *feed) forget(r rectangle) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forgotten = f.forgotten.Union(r.bounds())
}

func (f *feed) takeForgotten() (r image.Rectangle) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r, f.forgotten = f.forgotten, r
	return r
}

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
	f.pacer.hurry()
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
