package session

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

// Advise returns a packet that tells the sender of another, at either end, how many bytes a second the uplinks have for it.
// It is for a node on the way to send, and has the other's header:
//
//	header  rate
func Advise(packet []byte, rate int64) []byte {
	h := decodeHeader(&field.Reader{Rest: packet})
	h.purpose = advise
	return field.AppendNumbers(h.append(nil), uint64(rate))
}

// advised returns the rate in such a packet, or zero.
func advised(packet []byte) float64 {
	r := field.Reader{Rest: packet}
	decodeHeader(&r)
	return float64(r.Number(math.MaxInt64))
}
