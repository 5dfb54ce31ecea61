package vnc

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const patience = 30 * time.Second

// A server stands for QEMU. Its picture is a function of the place and the pixel format.
type server struct {
	size  size
	still atomic.Bool // so incremental requests wait

	mu    sync.Mutex
	input [][]byte // keys and pointer events
	lit   lights
	feeds []*os.File
}

// pixel is noise on the left and plain on the right. It leaves zeros in the byte that ZRLE does not send.
func pixel(f pixelFormat, x, y int) []byte {
	p := make([]byte, f.bytes())
	from, to := f.compact()
	copy(p[from:to], encode(rand.NewPCG(uint64(min(x, 128)), uint64(y*max(128-x, 0))).Uint64()))
	return p
}

func (s *server) picture(f pixelFormat) (pixels []byte) {
	for i := range int(s.size.Width) * int(s.size.Height) {
		pixels = append(pixels, pixel(f, i%int(s.size.Width), i/int(s.size.Width))...)
	}
	return pixels
}

func (s *server) serve(conn *os.File) {
	defer conn.Close()
	var hello struct {
		_      [len(version) + 2 + 4]byte
		Format pixelFormat
		_      [16]byte
	}
	_, _ = conn.Write(encode([]byte(version), [6]byte{1, noSecurity}, s.size, defaultFormat, uint32(4), []byte("QEMU")))
	err := binary.Read(conn, be, &hello)
	s.mu.Lock()
	s.feeds = append(s.feeds, conn)
	_, _ = conn.Write(report(s.lit))
	s.mu.Unlock()
	for kind := make([]byte, 1); err == nil; {
		if _, err = conn.Read(kind); err != nil {
			s.hear(hungUp)
			return
		}
		rest := make([]byte, lengths[kind[0]]-1)
		if _, err = io.ReadFull(conn, rest); kind[0] != updateRequest {
			s.hear(encode(kind, rest))
		} else if rest[0] == 0 || !s.still.Load() {
			_, err = conn.Write(encode([2]byte{framebufferUpdate}, uint16(1), rectangle{Size: s.size}, s.picture(hello.Format)))
		}
	}
}

func report(on lights) []byte {
	return encode([2]byte{framebufferUpdate}, uint16(1), rectangle{Encoding: ledState}, on)
}

// light is the guest setting its keyboard's lights.
func (s *server) light(on lights) {
	s.mu.Lock()
	s.lit = on
	s.mu.Unlock()
	s.tell(report(on))
}

// tell is for when no update is under way.
func (s *server) tell(message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.feeds {
		_, _ = conn.Write(message) // some have been hung up on
	}
}

// hungUp stands in a server's input for a hang-up, at which QEMU lifts all keys.
var hungUp = []byte("hung up")

func (s *server) hear(message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.input = append(s.input, message)
}

func (s *server) heard() [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.input
}

// A rig is a viewer's connection, which serves itself whenever the viewer waits to read.
type rig struct {
	testing.TB
	server *server
	relay  *Relay
	beside *rig // another viewer of that relay, which is served first

	input   []byte
	output  bytes.Buffer
	room    int
	state   [session.StateSize]byte
	ended   bool
	closed  bool
	silent  time.Duration
	hungFor time.Duration // beyond an hour
	layout  Layout
	unread  bool // the guest leaves its keyboard so
	locks   Locks

	news     []any // the pseudo-encodings that it has been sent, and each state of the lights
	format   pixelFormat
	size     size
	kept     []byte // its screen, if it keeps that from one update to the next
	deflated bytes.Buffer
	inflater io.Reader
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t}
	r.move(size{200, 70})
	return r
}

// move gives the connection to a new relay, before a new server.
func (r *rig) move(screen size) {
	var servers sync.WaitGroup
	s := &server{size: screen}
	relay := NewRelay(&r.locks, func() (*net.UnixConn, error) {
		fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(r, err)
		servers.Go(func() { s.serve(os.NewFile(uintptr(fds[0]), "server")) })
		near := os.NewFile(uintptr(fds[1]), "relay")
		defer near.Close()
		conn, err := net.FileConn(near)
		return conn.(*net.UnixConn), err
	})
	r.Cleanup(func() {
		relay.hangUp()
		servers.Wait()
	})
	r.server, r.relay = s, relay
}

// hangUp ends every feed, as the end of the supervisor does.
func (r *Relay) hangUp() {
	r.Sweep()
	r.Sweep()
	for _, f := range r.leaving {
		f.close()
	}
}

func (r *rig) Input() []byte { return r.input }
func (r *rig) Consume(n int) { r.input = r.input[n:] }
func (r *rig) Ended() bool   { return r.ended }
func (r *rig) Room() int     { return r.room }
func (r *rig) Close()        { r.closed = true }
func (r *rig) State() []byte { return r.state[:] }

func (r *rig) Silence() time.Duration { return r.silent }

func (r *rig) Write(p []byte) {
	require.LessOrEqual(r, len(p), r.room)
	r.room -= len(p)
	r.output.Write(p)
}

func (r *rig) turn() {
	if answer := r.relay.KeyboardQuery(); answer != nil && !r.unread {
		answer(true)
	}
	for _, f := range r.relay.feeds {
		f.heard = time.Now().Add(time.Hour - r.hungFor) // so that no delay of the test passes for one of the viewer
	}
	for _, viewer := range []*rig{r.beside, r} {
		if viewer != nil && !viewer.closed {
			viewer.room = MinRoom
			r.relay.Serve(viewer, viewer.layout)
		}
	}
	r.relay.Sweep()
}

func (r *rig) until(done func() bool) {
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Microsecond) {
		require.False(r, r.closed, "the relay has hung up")
		require.True(r, time.Now().Before(deadline))
		r.turn()
	}
}

func (r *rig) send(parts ...any) { r.input = append(r.input, encode(parts...)...) }

func (r *rig) receive(parts ...any) {
	for _, part := range parts {
		r.until(func() bool { return r.output.Len() >= binary.Size(part) })
		require.NoError(r, binary.Read(&r.output, be, part))
	}
}

func (r *rig) expect(parts ...any) {
	got := make([]byte, len(encode(parts...)))
	r.receive(got)
	require.Equal(r, encode(parts...), got)
}

func (r *rig) open(encodings ...int32) {
	r.send([]byte(version), uint8(noSecurity), true, [2]byte{setEncodings}, uint16(len(encodings)), encodings)
	r.expect([]byte(version), [6]byte{1, noSecurity})
	r.receive(&r.size, &r.format)
	r.expect(uint32(len(screenName)), []byte(screenName))
}

// look asks for the screen, and calls between after each rectangle of the answer.
func (r *rig) look(between func(i int)) []byte {
	r.send(uint8(updateRequest), true, [4]byte{}, r.size)
	return r.update(between)
}

func (r *rig) update(between func(i int)) []byte {
	var head struct{ Kind, Count uint16 }
	r.receive(&head)
	require.Zero(r, head.Kind)
	depth := r.format.bytes()
	screen := make([]byte, int(r.size.Width)*int(r.size.Height)*depth)
	if r.kept != nil {
		screen = r.kept
	}
	for i := range int(head.Count) {
		var at rectangle
		switch r.receive(&at); at.Encoding {
		case desktopSize:
			r.size = at.Size
			return r.look(between)
		case copyEncoding:
			var from struct{ X, Y uint16 }
			r.receive(&from)
			now := picture{rectangle{Size: r.size}.bounds(), depth, screen}
			was, source := picture{now.bounds, depth, bytes.Clone(screen)}, rectangle{X: from.X, Size: at.Size}.bounds()
			for y := range int(at.Size.Height) {
				copy(now.row(at.bounds(), int(at.Y)+y), was.row(source, int(from.Y)+y))
			}
			continue
		case extendedSize:
			r.expect([12]byte{1}, r.size, [4]byte{})
			r.news = append(r.news, [2]uint16{at.X, at.Y})
			continue
		case keyPositions:
			r.news = append(r.news, at.Encoding)
			continue
		case ledState:
			var on lights
			r.receive(&on)
			r.news = append(r.news, on)
			continue
		}
		row, pixels := int(at.Size.Width)*depth, r.pixels(at)
		for y := range int(at.Size.Height) {
			copy(screen[((int(at.Y)+y)*int(r.size.Width)+int(at.X))*depth:], pixels[y*row:][:row])
		}
		between(i)
	}
	return screen
}

func (r *rig) pixels(at rectangle) []byte {
	depth := r.format.bytes()
	pixels := make([]byte, int(at.Size.Width)*int(at.Size.Height)*depth)
	if at.Encoding == rawEncoding {
		r.receive(pixels)
		return pixels
	}
	var length uint32
	r.receive(&length)
	data := make([]byte, length)
	r.receive(data)
	var err error
	if r.deflated.Write(data); r.inflater == nil {
		r.inflater, err = zlib.NewReader(&r.deflated)
	}
	require.NoError(r, err)
	from, to := r.format.compact()
	take := func(n int) []byte {
		p := make([]byte, n)
		if _, err := io.ReadFull(r.inflater, p); err != nil {
			r.Fatal(err)
		}
		return p
	}
	colour := func() []byte { return slices.Concat(make([]byte, from), take(to-from), make([]byte, depth-to)) }
	for x, height := 0, int(at.Size.Height); x < int(at.Size.Width); x += 64 {
		var tile []byte
		width := min(64, int(at.Size.Width)-x)
		switch kind := take(1)[0]; kind {
		case solidTile:
			tile = bytes.Repeat(colour(), width*height)
		case twoTile:
			palette := [][]byte{colour(), colour()}
			for range height {
				bits := take((width + 7) / 8)
				for i := range width {
					tile = append(tile, palette[bits[i/8]>>(7-i%8)&1]...)
				}
			}
		default:
			for len(tile) < width*height*depth {
				ink, length := colour(), 1
				for more := 255; kind == runsTile && more == 255; length += more {
					more = int(take(1)[0])
				}
				tile = append(tile, bytes.Repeat(ink, length)...)
			}
		}
		for y := range height {
			copy(pixels[(y*int(at.Size.Width)+x)*depth:], tile[y*width*depth:][:width*depth])
		}
	}
	return pixels
}
