package stream

import (
	"encoding/binary"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

const (
	// MaxRecord is the length of the longest record.
	MaxRecord = maxData - lengthSize

	// MaxPacket is the greatest encoded length of a Packet that a Stream sends.
	MaxPacket = 5*9 + 3 + 6*rangesBesideData + maxData

	maxData    = 1040
	lengthSize = 2

	maxRanges        = 128
	rangesBesideData = 8

	maxNumber = 1 << 62 // so that no sum of an offset or a time and a length overflows
)

// A Packet is all that one end tells the other. Encoded, it is
//
//	stamp  echo  held  acked  partial  count  (gap length)*  offset  (length:2 record)*
//
// where each range is its gap from the end of the one before, or from acked, and its length.
type Packet struct {
	Stamp clock.Time    // the sender's clock, which differs in each packet and so numbers it
	Echo  clock.Time    // the highest Stamp that the sender has received
	Held  time.Duration // since then

	Acked   uint64  // every record before this offset has been taken
	Ranges  []Range // what else has arrived, ascending
	Partial bool    // and yet more has, beyond the last range

	Offset uint64 // of Data
	Data   []byte // whole records, each after its length
}

// A Range is the offsets from From, short of To.
type Range struct{ From, To uint64 }

// Append encodes p.
func (p *Packet) Append(b []byte) []byte {
	var partial uint64
	if p.Partial {
		partial = 1
	}
	b = field.AppendNumbers(b, uint64(p.Stamp), uint64(p.Echo), uint64(p.Held), p.Acked, partial, uint64(len(p.Ranges)))
	end := p.Acked
	for _, r := range p.Ranges {
		b, end = field.AppendNumbers(b, r.From-end, r.To-r.From), r.To
	}
	return append(field.AppendNumbers(b, p.Offset), p.Data...)
}

// Decode returns the packet in b, of which its Data is a part.
func Decode(b []byte) (Packet, error) {
	r := field.Reader{Rest: b}
	p := Packet{
		Stamp: clock.Time(r.Number(maxNumber)), Echo: clock.Time(r.Number(maxNumber)), Held: time.Duration(r.Number(maxNumber)),
		Acked: r.Number(maxNumber), Partial: r.Number(1) == 1,
	}
	end := p.Acked
	for range r.Number(maxRanges) {
		from := end + r.Number(MaxWindow)
		end = from + r.Number(MaxWindow)
		p.Ranges = append(p.Ranges, Range{from, end})
	}
	p.Offset = r.Number(maxNumber)
	p.Data = r.Rest
	if len(p.Data) > maxData || wholeRecords(p.Data) != len(p.Data) {
		return Packet{}, field.ErrMalformed
	}
	return p, r.Err
}

// cutRecord returns the record at the start of data, if it is all there.
func cutRecord(data []byte) (record, rest []byte, ok bool) {
	if len(data) < lengthSize {
		return nil, data, false
	}
	end := lengthSize + int(binary.BigEndian.Uint16(data))
	if end > len(data) {
		return nil, data, false
	}
	return data[lengthSize:end], data[end:], true
}

// wholeRecords returns how many bytes at the start of data are whole records.
func wholeRecords(data []byte) int {
	rest := data
	for ok := true; ok; {
		_, rest, ok = cutRecord(rest)
	}
	return len(data) - len(rest)
}
