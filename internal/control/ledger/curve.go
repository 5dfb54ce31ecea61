package ledger

import (
	"math"
	"slices"
	"time"
)

// keptRounds keeps a curve to some 250 bytes, since it travels with a move's last delta.
const keptRounds = 20

// A Curve is a sample of a move's rounds, in order, with the first and the latest. It is never changed once made.
type Curve []Round

// A Round is one pass over what a move's destination lacks.
type Round struct {
	_      struct{} `cbor:",toarray"`
	Number uint32
	Millis uint32
	KiB    uint32
}

// Began returns how long after the request the round began.
func (r Round) Began() time.Duration { return time.Duration(r.Millis) * time.Millisecond }

// Left returns how many bytes the destination lacked then, before encoding.
func (r Round) Left() int64 { return int64(r.KiB) << 10 }

// With returns the curve with a further round. A full curve drops the round whose neighbours'
// numbers are closest in ratio, so it stays detailed early on, where most bytes go.
func (c Curve) With(number int, began time.Duration, left int64) Curve {
	fit := func(n int64) uint32 { return uint32(min(max(n, 0), math.MaxUint32)) }
	c = append(slices.Clip(c), Round{Number: fit(int64(number)), Millis: fit(began.Milliseconds()), KiB: fit(left >> 10)})
	if len(c) <= keptRounds {
		return c
	}
	gap := func(i int) float64 { return float64(c[i+1].Number) / float64(c[i-1].Number) }
	drop := 1
	for i := 2; i < len(c)-1; i++ {
		if gap(i) < gap(drop) {
			drop = i
		}
	}
	return slices.Delete(c, drop, drop+1)
}
