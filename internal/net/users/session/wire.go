// Package session carries many connections between one client and one desktop, over one stream.
// It has no clock, socket or goroutine.
//
// The desktop's end is a Server, whose state lies in the desktop's memory and changes only while the
// desktop runs. So a move, a freeze, or the loss of anything between the ends is only loss of packets.
package session

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const (
	version = 1

	// MaxPacket is the length of the longest packet.
	MaxPacket = 2 + 4*10 + stream.MaxPacket

	// MaxService is the length of the longest name of a service.
	MaxService = 63

	// Timeout is how long either end waits for a word from the other. The desktop counts only time for which it runs.
	Timeout = 5 * time.Minute

	keepAlive = time.Second
)

// Why a session or a connection ends.
var (
	ErrRebooted  = errors.New("the desktop has rebooted")
	ErrForgotten = errors.New("the desktop and the client were out of touch for too long")
	ErrWentBack  = errors.New("the desktop has resumed from an earlier moment, since the site where it ran is lost")
	ErrNoService = errors.New("the desktop has no such service")
	ErrFull      = errors.New("the desktop has no room for another connection")
	ErrBehind    = errors.New("its reader fell so far behind that output was lost, or was out of touch in a paste while another waited")
	ErrProtocol  = errors.New("the other end broke the protocol")
)

// A purpose says what a packet is for.
type purpose uint8

const (
	carry   purpose = iota // a stream.Packet follows the header
	leave                  // from the client: the session is over
	unknown                // from the desktop: it has no such session
	refuse                 // from the desktop: it has no room for a session
	advise                 // from a node on the way: see Advise
	label                  // between the desktop and its host: see Label
)

// dismissed follows the header of a leave that drops the session's input. Older desktops do not look for it.
const dismissed = 1

// A header starts each packet:
//
//	version  purpose  session  serial  boot  epoch
//
// A client learns the last three from the desktop. Only a packet that lacks them can open a session, and
// such a packet holds no frame. So no frame can be taken twice, by two sessions or by two boots.
type header struct {
	purpose purpose
	session uint64        // drawn by the client
	serial  uint64        // counts the sessions of a boot, from 1
	boot    cluster.Epoch // in which the desktop booted
	epoch   cluster.Epoch // in which it runs
}

func (h header) append(p []byte) []byte {
	return field.AppendNumbers(p, version, uint64(h.purpose), h.session, h.serial, uint64(h.boot), uint64(h.epoch))
}

// flush encodes each of a stream's packets that is due in turn, in buffer, and passes it to send.
func (h header) flush(now clock.Time, s *stream.Stream, buffer []byte, send func([]byte)) {
	for p, ok := s.Send(now); ok; p, ok = s.Send(now) {
		send(p.Append(h.append(buffer[:0])))
	}
}

func decodeHeader(r *field.Reader) header {
	const anything = math.MaxUint64
	if r.Number(version) != version {
		r.Err = field.ErrMalformed
	}
	return header{purpose(r.Number(uint64(label))), r.Number(anything), r.Number(anything), cluster.Epoch(r.Number(anything)), cluster.Epoch(r.Number(anything))}
}

func decode(packet []byte) (h header, p stream.Packet, err error) {
	r := field.Reader{Rest: packet}
	h = decodeHeader(&r)
	if r.Err != nil || h.purpose != carry {
		return h, p, r.Err
	}
	p, err = stream.Decode(r.Rest)
	return h, p, err
}

// IDOf returns the session that a packet names, or zero.
func IDOf(packet []byte) uint64 {
	r := field.Reader{Rest: packet}
	if h := decodeHeader(&r); r.Err == nil {
		return h.session
	}
	return 0
}

// IsFarewell reports whether all that a packet does is to end its session.
func IsFarewell(packet []byte) bool {
	h, _, err := decode(packet)
	return err == nil && h.purpose == leave
}

func isDismissal(packet []byte) bool {
	r := field.Reader{Rest: packet}
	return decodeHeader(&r).purpose == leave && r.Err == nil && len(r.Rest) > 0 && r.Rest[0] == dismissed
}

// OnlyAcknowledges reports whether a packet has no data, and so will get no answer.
func OnlyAcknowledges(packet []byte) bool {
	h, p, err := decode(packet)
	return err == nil && h.purpose == carry && len(p.Data) == 0
}

type frameKind uint8

const (
	// openFrame asks for the service that its data names, and gives credit. The answer is credit, or a close.
	openFrame   frameKind = iota + 1
	dataFrame             // uses credit; from a console's client, a number of 1 says that more waits behind it
	creditFrame           // lets the other end send that many more bytes
	finFrame              // the client will send no more
	closeFrame            // its sender has forgotten the connection; the number is a place in endings
)

var endings = []error{io.EOF, ErrNoService, ErrFull, ErrBehind}

// A frame is one record of the stream. Frames for a connection that has been forgotten are dropped.
//
//	kind  conn  number  data
type frame struct {
	kind   frameKind
	conn   uint64 // counts the connections of a session, from 1
	number uint64
	data   []byte
}

const (
	maxConn      = 1<<63 - 1
	maxCredit    = 1<<28 - 1
	maxFrameHead = 1 + 9 + 4
	maxFrameData = stream.MaxRecord - maxFrameHead

	// A connection writes at most a turn's worth, and only while the stream has less than lowWater
	// unsent. So a busy one holds up the others by that much, and not by a whole ring.
	turn     = 16 * maxFrameData
	lowWater = 8 << 10

	// turnRoom is what a turn may take of the ring, with three frames that have no data.
	turnRoom = turn + (16+3)*(2+maxFrameHead)
)

func (f frame) write(s *stream.Stream) {
	var head [maxFrameHead]byte
	s.Write(field.AppendNumbers(head[:0], uint64(f.kind), f.conn, f.number), f.data)
}

func writeData(s *stream.Stream, conn uint64, data []byte) {
	for chunk := range slices.Chunk(data, maxFrameData) {
		frame{kind: dataFrame, conn: conn, data: chunk}.write(s)
	}
}

func decodeFrame(record []byte) (frame, error) {
	r := field.Reader{Rest: record}
	f := frame{kind: frameKind(r.Number(uint64(closeFrame))), conn: r.Number(maxConn), number: r.Number(maxCredit)}
	f.data = r.Rest
	return f, r.Err
}
