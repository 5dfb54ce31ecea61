package vnc

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"
)

const (
	screenName = "Driftdesk"

	// keyGap keeps a burst from overflowing the keyboard's 16 bytes. The rest of it waits in the connection, and moves with that.
	keyGap = 10 * time.Millisecond

	// pointerGap does the same for the mouse, whose queue holds four events. While that is full, a press and its release cancel out.
	// A guest that has just arrived may take none for a while, so the gap is coldGap for the first coldFor of a feed.
	pointerGap = 5 * time.Millisecond
	coldGap    = 50 * time.Millisecond
	coldFor    = 300 * time.Millisecond

	// maxUnread is well within a socket's buffer, so that no write waits for a server that has stopped reading.
	maxUnread = 32 << 10

	maxEncodings = 1024
	maxHeld      = 10 // keys
)

var errProtocol = errors.New("the viewer broke the protocol")

// A stage is what a session is waiting for.
type stage uint8

const (
	ourVersion stage = iota
	theirVersion
	theirSecurity
	theirInit
	ourInit
	running
)

// A state is what a viewer has been told, and has asked for. It takes at most the 64 bytes of Conn.State.
type state struct {
	Stage   stage
	Verdict bool // its version expects to hear that security succeeded
	Feed    uint64

	Format        pixelFormat
	ZRLE, Resizes bool
	Size          size
	Waiting       bool   // for an update
	Owed          uint16 // rectangles of the update under way
	Inflating     bool   // it has had the zlib header
	Skip          uint32 // bytes of its clipboard, which the guest has no use for

	Modifiers uint16
	Pointer   [6]byte // its last event
	Ticket    uint64  // in Relay.line, while its input waits
}

// A viewer is a session during one turn.
type viewer struct {
	state
	conn  Conn
	relay *Relay
	waits bool // with a whole message
}

func (v *viewer) serve() error {
	for v.Stage < ourInit {
		if done, err := v.greet(); !done {
			return err
		}
	}
	for v.Stage == running {
		n, err := v.obey(v.conn.Input())
		if err != nil {
			return err
		}
		if v.conn.Consume(n); n == 0 {
			break
		}
	}
	if v.conn.Ended() && len(v.conn.Input()) == 0 {
		return io.EOF
	}
	if !v.waits {
		v.Ticket = 0
	} else if v.conn.Ended() {
		v.relay.line.Hold(v.Ticket)
	}
	f, err := v.relay.connect(&v.state)
	if err != nil {
		return err
	}
	return v.show(f)
}

// errIfEnded is for a message that is not whole yet.
func (v *viewer) errIfEnded() error {
	if v.conn.Ended() {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// write sends all of a message or none.
func (v *viewer) write(parts ...any) bool {
	message := encode(parts...)
	if len(message) > v.conn.Room() {
		return false
	}
	v.conn.Write(message)
	return true
}

// greet takes one step of the handshake, if it can.
func (v *viewer) greet() (done bool, err error) {
	input, next := v.conn.Input(), v.Stage+1
	length := map[stage]int{theirVersion: len(version), theirSecurity: 1, theirInit: 1}[v.Stage]
	if len(input) < length {
		return false, v.errIfEnded()
	}
	var answer []any
	switch said := string(input[:length]); {
	case v.Stage == ourVersion:
		answer, v.Format = []any{[]byte(version)}, defaultFormat
	case said == "RFB 003.003\n":
		answer, next = []any{uint32(noSecurity)}, theirInit
	case said == "RFB 003.007\n" || said == version:
		answer, v.Verdict = []any{uint8(1), uint8(noSecurity)}, said == version
	case v.Stage == theirVersion || v.Stage == theirSecurity && input[0] != noSecurity:
		return false, errProtocol
	case v.Stage == theirSecurity && v.Verdict:
		answer = []any{uint32(0)}
	}
	if done = v.write(answer...); done {
		v.conn.Consume(length)
		v.Stage = next
	}
	return done, nil
}

var lengths = map[byte]int{setPixelFormat: 20, setEncodings: 4, updateRequest: 10, keyEvent: 8, pointerEvent: 6, cutText: 8}

// obey acts on the first message of the input and returns its length, or returns zero if that must wait.
func (v *viewer) obey(input []byte) (length int, err error) {
	if v.Skip > 0 || len(input) == 0 {
		length = min(len(input), int(v.Skip))
		v.Skip -= uint32(length)
		return length, nil
	}
	if length = lengths[input[0]]; input[0] == setEncodings && len(input) >= length {
		length += 4 * int(be.Uint16(input[2:]))
	}
	switch {
	case length == 0 || length > 4*maxEncodings:
		return 0, errProtocol
	case len(input) < length:
		return 0, v.errIfEnded()
	}
	switch message := input[:length]; message[0] {
	case setPixelFormat, setEncodings:
		return length, v.configure(message)
	case cutText:
		v.Skip = be.Uint32(message[4:])
	default:
		f, err := v.relay.connect(&v.state)
		if err != nil {
			return 0, err
		}
		inTurn := message[0] == updateRequest || v.relay.line.Admits(&v.Ticket) && len(v.relay.leaving) == 0
		if v.waits = !inTurn || !v.forward(f, message); v.waits {
			return 0, nil
		}
	}
	return length, nil
}

// configure drops a feed whose tiles the viewer no longer wants.
func (v *viewer) configure(message []byte) error {
	format, zrle := v.Format, v.ZRLE
	if message[0] == setPixelFormat {
		if _, err := binary.Decode(message[4:], be, &format); err != nil || !format.valid() {
			return errProtocol
		}
	} else {
		encodings := make([]int32, len(message)/4-1)
		_, _ = binary.Decode(message[4:], be, encodings) // that is their length
		zrle, v.Resizes = slices.Contains(encodings, zrleEncoding), slices.Contains(encodings, desktopSize)
	}
	if format != v.Format || zrle != v.ZRLE {
		v.Format, v.ZRLE = format, zrle
		v.relay.drop(v.Feed)
	}
	return nil
}

// forward passes a request or an event to the server, unless it is too soon.
func (v *viewer) forward(f *feed, message []byte) bool {
	if f.unread() > maxUnread {
		return false
	}
	switch message[0] {
	case updateRequest:
		if v.Waiting = true; !f.asked {
			return true // show asks for more
		}
	case pointerEvent:
		now := time.Now()
		if now.Before(f.nextPointer) {
			return v.superseded(message)
		}
		if v.Pointer, f.nextPointer = [6]byte(message), now.Add(pointerGap); now.Sub(f.opened) < coldFor {
			f.nextPointer = now.Add(coldGap)
		}
	case keyEvent:
		if time.Now().Before(f.nextKey) {
			return false
		}
		sym, down := be.Uint32(message[4:]), message[1] != 0
		f.nextKey, f.held = time.Now().Add(keyGap), slices.DeleteFunc(f.held, func(held uint32) bool { return held == sym })
		if v.Modifiers &^= modifier(sym); down && modifier(sym) != 0 {
			v.Modifiers |= modifier(sym)
		} else if down {
			f.held = append(f.held[max(len(f.held)-maxHeld, 0):], sym)
		}
	}
	f.send(message)
	return true
}

// superseded reports whether the pointer event at the head of the input only moves the pointer, and the next moves it on.
func (v *viewer) superseded(event []byte) bool {
	next := v.conn.Input()[len(event):]
	return len(next) >= len(event) && next[0] == pointerEvent && event[1] == v.Pointer[1] && next[1] == event[1]
}

// show passes on as much as there is room for.
func (v *viewer) show(f *feed) error {
	if v.Waiting && !f.asked {
		const incremental = false
		f.send(encode(uint8(updateRequest), incremental, [4]byte{}, size{1<<15 - 1, 1<<15 - 1}))
		f.asked = true
	}
	for v.finishUpdate(f) {
		e, open := f.peek()
		switch {
		case !open:
			return io.EOF
		case e == nil:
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

// begin passes on an event, all but its tiles, and reports whether there was room.
func (v *viewer) begin(f *feed, e *event) (done bool) {
	switch {
	case e.message != nil:
		return v.write(e.message)
	case e.tiles != nil:
		if done = v.write([2]byte{framebufferUpdate}, uint16(len(e.tiles))); done {
			f.tiles, v.Owed, v.Waiting = e.tiles, uint16(len(e.tiles)), false
		}
		return done
	case v.Stage == ourInit:
		done = v.write(*e.size, v.Format, uint32(len(screenName)), []byte(screenName))
	default:
		done = *e.size == v.Size || v.write([2]byte{framebufferUpdate}, uint16(1), rectangle{Size: *e.size, Encoding: desktopSize})
	}
	if done {
		v.Stage, v.Size = running, *e.size
	}
	return done
}

// finishUpdate reports whether no rectangle is owed. Those that were lost with a feed are made up as a dot, which the next update repaints.
func (v *viewer) finishUpdate(f *feed) bool {
	for ; v.Owed > 0; v.Owed-- {
		next := tile{rectangle{Size: size{1, 1}}, make([]byte, v.Format.bytes())}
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
