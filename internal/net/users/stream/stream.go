// Package stream delivers records once and in order, each way, over packets that may be lost, repeated or reordered.
// It has no clock, socket or goroutine.
//
// An end has two kinds of state. Its State and its ring are all that its promises rest on. They hold no
// pointer, so they can lie in a desktop's memory. The rest is what it has learned of one path and one
// peer process: what is in flight, what came early, the round trip and the rate. That is lost in a move,
// when it would be wrong anyway, and the other end then calls Restart.
package stream

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// MaxWindow is the size of the largest ring. All of a ring may be part of a move's last delta.
	MaxWindow = 1 << 20

	// Never is the deadline of an end that has nothing to wait for.
	Never = clock.Time(math.MaxInt64)
)

// State is an end's offsets, which count each record with its length. All zeros is a new stream.
type State struct {
	Acked, Written uint64 // the ring holds what lies between
	Base           uint64 // an offset that is at the start of the ring
	Taken          uint64 // of the other end's records
}

// A Stream is one end. It is for one goroutine at a time.
type Stream struct {
	state *State
	ring  []byte
	in    receiver
	out   sender
	stamp clock.Time // of the last packet
	bulk  uint64     // the offset after the last long record
	data  [maxData]byte
}

// New takes up an end from its state and its ring, which is at most MaxWindow long.
func New(now clock.Time, state *State, ring []byte) *Stream {
	return &Stream{state: state, ring: ring, out: newSender(now, state.Acked, 0)}
}

// Restart forgets the path, and which unacknowledged records had arrived. They are all sent again, in a hurry.
func (s *Stream) Restart(now clock.Time) {
	s.out = newSender(now, s.state.Acked, s.stamp)
	s.out.hurry(now)
	s.in.stamp = 0
}

// Limit holds the pace to so many bytes a second on the wire, for a second or until a Restart. Zero lifts it.
func (s *Stream) Limit(now clock.Time, rate float64) { s.out.path.setLimit(now, rate) }

// Room returns how many bytes the ring has free. A record takes Size of them.
func (s *Stream) Room() int { return len(s.ring) - s.Unacked() }

// Size returns the room that a record of this length takes.
func Size(length int) int { return lengthSize + length }

// Unacked returns how many bytes the other end is not known to have taken.
func (s *Stream) Unacked() int { return int(s.state.Written - s.state.Acked) }

// Unsent returns how many of those are waiting for the path.
func (s *Stream) Unsent() int { return int(s.state.Written - s.out.next) }

// RoundTrip returns the smoothed round trip, or zero if the path is new.
func (s *Stream) RoundTrip() time.Duration { return s.out.path.smoothed }

// Write queues one record, made of head and body. It must be no longer than MaxRecord, and have room.
func (s *Stream) Write(head, body []byte) {
	size := len(head) + len(body)
	if size > MaxRecord || Size(size) > s.Room() {
		panic("stream: no room for the record")
	}
	// What is unacknowledged moves to the front whenever that is cheap, so that traffic dirties only a few times its window.
	if head, kept := s.index(s.state.Acked), s.Unacked(); head >= 2*kept && head+kept <= len(s.ring) {
		copy(s.ring, s.ring[head:head+kept])
		s.state.Base = s.state.Acked
	}
	var length [lengthSize]byte
	binary.BigEndian.PutUint16(length[:], uint16(size))
	for _, part := range [...][]byte{length[:], head, body} {
		n := copy(s.ring[s.index(s.state.Written):], part)
		copy(s.ring, part[n:])
		s.state.Written += uint64(len(part))
	}
	if size > MaxRecord/2 {
		s.bulk = s.state.Written
	}
}

// Ping makes sure that something is on its way to the other end, until that has answered. It writes an empty record
// even behind others, since their acknowledgement may have been sent already. A full ring has to do as it is.
func (s *Stream) Ping() {
	if s.Room() >= Size(0) {
		s.Write(nil, nil)
	}
}

func (s *Stream) index(offset uint64) int { return int((offset - s.state.Base) % uint64(len(s.ring))) }

func (s *Stream) read(from, to uint64) []byte {
	data := s.data[:to-from]
	n := copy(data, s.ring[s.index(from):])
	copy(data[n:], s.ring)
	return data
}

// Receive acts on a packet that arrived at the given time, and offers take each record that is next, but for
// empty ones. A record that take refuses is offered again after a later packet. take may Write.
func (s *Stream) Receive(at clock.Time, p Packet, take func(record []byte) bool) {
	if p.Acked <= s.state.Written {
		s.state.Acked = max(s.state.Acked, p.Acked)
		s.out.acknowledge(at, &p, s.state.Acked)
	}
	// Data that comes again, later than a thin stream repeats it, shows that the other end has timed out.
	if len(p.Data) > 0 && p.Offset < s.state.Taken && p.Stamp.Sub(s.in.stamp) > 3*repeatDelay {
		s.out.hurry(at)
	}
	s.in.receive(at, &p, &s.state.Taken, take)
}

// Send returns the next packet that is due, which is good until the next call.
func (s *Stream) Send(now clock.Time) (p Packet, ok bool) {
	stamp := max(now, s.stamp+1)
	// Loss is repaired only as fast as it is reported, so a long report goes alone.
	if !s.in.owed(now) || len(s.in.runs) <= rangesBesideData {
		p.Offset, p.Data = s.nextData(now, stamp)
	}
	limit := rangesBesideData
	if p.Data == nil {
		if !s.in.owed(now) {
			return Packet{}, false
		}
		limit = maxRanges
	}
	s.stamp, p.Stamp = stamp, stamp
	s.in.report(now, &p, s.state.Taken, limit)
	return p, true
}

func (s *Stream) nextData(now, stamp clock.Time) (offset uint64, data []byte) {
	s.out.hurried = now < s.out.hurryTo
	if f := s.out.resend(now, stamp, s.thin()); f != nil {
		return f.From, s.read(f.From, f.To)
	}
	from := s.out.next
	if s.Unsent() == 0 || s.out.opens() > now {
		return 0, nil
	}
	data = s.read(from, min(from+maxData, s.state.Written))
	// None is whole only if the other end has acknowledged part of a record, and it then gets nonsense.
	if whole := wholeRecords(data); whole > 0 {
		data = data[:whole]
	}
	s.out.send(now, stamp, len(data), len(data) == s.Unsent())
	return from, data
}

func (s *Stream) thin() bool {
	return s.Unacked() <= thinBytes && (s.state.Acked >= s.bulk || s.out.hurried && s.out.path.affords(thinBytes, repeatDelay))
}

// Deadline returns when Send may next have a packet, if nothing is written or received before.
func (s *Stream) Deadline() clock.Time {
	return min(s.in.deadline(), s.out.deadline(s.Unsent() > 0, s.thin()))
}
