package vnc

import (
	"encoding/binary"
	"errors"
	"io"
	"regexp"
	"slices"
	"time"
)

const (
	screenName = "Driftdesk"
	noPassword = "the only security type is None"

	// maxUnread is well within a socket's buffer, so that no write waits for a server that has stopped reading.
	maxUnread = 32 << 10

	maxEncodings = 1024
)

var (
	errProtocol = errors.New("the viewer broke the protocol")
	anyVersion  = regexp.MustCompile(`^RFB \d{3}\.\d{3}\n$`)
)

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

// A state is what a viewer has been told, and has asked for. It fills the 64 bytes of Conn.State,
// which supervisors of other releases read too.
type state struct {
	Stage   stage
	Verdict bool   // it expects one: on its security in the handshake, and afterwards on a size that it has asked for
	Feed    uint64 // names it

	Format        pixelFormat
	ZRLE, Resizes bool
	Size          size
	Waiting       bool   // for an update
	Owed          uint16 // rectangles of the update under way
	Inflating     bool   // it has had the zlib header
	Skip          uint32 // bytes of a cut text that are yet to come

	Modifiers uint16  // that are down, of those that came as symbols
	Pointer   [6]byte // its last event, as the server got it
	Ticket    uint64  // in Relay.line, while its input waits

	Positions [4]uint8 // of the modifiers that are down, of those that came with one
	Dropped   uint8    // buttons that were let go for it, and that it still holds
	OwedPixel uint8    // the bytes of a pixel in the update under way, if Format has changed since that began
	Lights    lights   // as it was last told, or zero
	Flags     flags
}

type flags uint8

const (
	takesPositions flags = 1 << iota
	toldOfPositions
	takesLights
	wantsPixels // its request is not incremental
	away        // its modifiers have been let go until it is back
	takesCopies
	asksForSizes
	takesUnicode // in its clipboard
)

func (f flags) has(flag flags) bool { return f&flag != 0 }

func (f *flags) set(flag flags, on bool) {
	if *f &^= flag; on {
		*f |= flag
	}
}

// A viewer is a session during one turn.
type viewer struct {
	state
	conn   Conn
	relay  *Relay
	layout Layout
	waits  bool // with a whole message
}

func (v *viewer) serve() error {
	for v.Stage < ourInit {
		if done, err := v.greet(); !done {
			return err
		}
	}
	if _, err := v.relay.connect(&v.state); err != nil {
		return err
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
	if !v.waits {
		v.watch(f)
	}
	return v.show(f)
}

func (v *viewer) feed() *feed { return v.relay.feeds[v.Feed] }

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
	case said == "RFB 003.007\n" || said == version:
		answer, v.Verdict = []any{uint8(1), uint8(noSecurity)}, said == version
	case anyVersion.MatchString(said): // RFC 6143 takes all others for 3.3
		answer, next = []any{uint32(noSecurity)}, theirInit
	case v.Stage == theirVersion:
		return false, errProtocol
	case v.Stage == theirSecurity && input[0] != noSecurity:
		if v.Verdict {
			v.write(uint32(1), uint32(len(noPassword)), []byte(noPassword))
		}
		return false, errProtocol
	case v.Stage == theirSecurity && v.Verdict:
		answer = []any{uint32(0)}
	}
	if done = v.write(answer...); done {
		v.conn.Consume(length)
		v.Stage, v.Verdict = next, v.Verdict && next == theirSecurity
	}
	return done, nil
}

var lengths = map[byte]int{setPixelFormat: 20, setEncodings: 4, updateRequest: 10, keyEvent: 8, pointerEvent: 6, cutText: 8, setDesktopSize: 8, qemuMessage: 12}

// obey acts on the first message of the input and returns its length, or returns zero if that must wait.
func (v *viewer) obey(input []byte) (length int, err error) {
	if v.Skip > 0 || len(input) == 0 {
		return v.continueCut(input), nil
	}
	if length = lengths[input[0]]; input[0] == setEncodings && len(input) >= length {
		length += 4 * int(be.Uint16(input[2:]))
	} else if input[0] == setDesktopSize && len(input) >= length {
		length += 16 * int(input[6])
	}
	switch {
	case length == 0 || length > 4*maxEncodings || input[0] == qemuMessage && len(input) > 1 && input[1] != 0, input[0] == setDesktopSize && v.relay.Agent == nil:
		return 0, errProtocol
	case len(input) < length:
		return 0, v.errIfEnded()
	}
	switch message := input[:length]; message[0] {
	case setPixelFormat, setEncodings:
		return length, v.configure(message)
	case cutText:
		if v.waitsForCopy(input) {
			return 0, nil
		}
		v.beginCut(message)
	case setDesktopSize:
		v.resize(message)
	default:
		f, err := v.relay.connect(&v.state)
		if err != nil {
			return 0, err
		}
		inTurn := message[0] == updateRequest || v.relay.line.Admits(&v.Ticket) && len(v.relay.leaving) == 0 && !v.pasteWouldBeStale()
		if v.waits = !inTurn || !v.forward(f, message); v.waits {
			return 0, nil
		}
	}
	return length, nil
}

// configure takes effect with the next update. The one under way ends as it began.
func (v *viewer) configure(message []byte) error {
	if message[0] == setPixelFormat {
		if v.Owed > 0 && v.OwedPixel == 0 {
			v.OwedPixel = uint8(v.Format.bytes())
		}
		var format pixelFormat
		if _, err := binary.Decode(message[4:], be, &format); err != nil || !format.valid() {
			return errProtocol
		}
		v.Format = format
		return nil
	}
	encodings := make([]int32, len(message)/4-1)
	_, _ = binary.Decode(message[4:], be, encodings) // that is their length
	v.ZRLE, v.Resizes = slices.Contains(encodings, zrleEncoding), slices.Contains(encodings, desktopSize)
	v.Flags.set(takesCopies, slices.Contains(encodings, copyEncoding))
	v.Flags.set(asksForSizes, v.relay.Agent != nil && slices.Contains(encodings, extendedSize))
	v.Flags.set(takesUnicode, slices.Contains(encodings, extendedClipboard))
	v.Flags.set(takesPositions, slices.Contains(encodings, keyPositions))
	if v.Flags.set(takesLights, slices.Contains(encodings, ledState)); !v.Flags.has(takesLights) {
		v.Lights = 0
	}
	return nil
}

// forward passes a request or an event to the server, unless it is too soon.
func (v *viewer) forward(f *feed, message []byte) (done bool) {
	if f.unread() > maxUnread {
		return false
	}
	f.heard = time.Now()
	if message[0] != updateRequest && (message[0] != pointerEvent || message[1] != 0) {
		f.pacer.hurry()
	}
	switch message[0] {
	case pointerEvent:
		return v.point(f, [6]byte(message))
	case keyEvent:
		return v.strike(f, be.Uint32(message[4:]), 0, message[1] != 0)
	case qemuMessage:
		return v.strike(f, be.Uint32(message[4:]), be.Uint32(message[8:]), be.Uint16(message[2:]) != 0)
	}
	if v.Waiting = true; message[1] == 0 {
		v.Flags |= wantsPixels
		f.forget(rectangle{X: be.Uint16(message[2:]), Y: be.Uint16(message[4:]), Size: size{be.Uint16(message[6:]), be.Uint16(message[8:])}})
	}
	if f.asked { // or else show asks for more
		f.send(message)
	}
	return true
}
