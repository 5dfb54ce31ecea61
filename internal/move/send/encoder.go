package send

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/policy"
)

var levels = [...]codec.Level{policy.Hurried: codec.Urgent, policy.Ordinary: codec.Good, policy.Thorough: codec.Better, policy.Utmost: codec.Best, policy.Dense: codec.Dense}

// mostReading is how many cores read and pack more than 25 Gbit/s carries.
const mostReading = 8

// An encoder is shared by all of a node's transfers.
type encoder struct {
	governor codec.Governor
	large    chan struct{} // held by the levels whose tables take tens of megabytes
	dense    chan struct{} // held by the rounds that may go at that effort
	reading  chan struct{} // held while a batch is read as it is stored
	racing   atomic.Int64  // rounds that read ahead, and share the cores for that
}

func newEncoder() *encoder {
	cores := runtime.GOMAXPROCS(0)
	return &encoder{
		large: make(chan struct{}, session.EncodeAhead), dense: make(chan struct{}, policy.DenseRounds(cores)),
		reading: make(chan struct{}, min(max(cores/2, 2), mostReading)),
	}
}

// batches encodes one for its step. Any that refers to pages of the copy goes first, since the others may replace those.
func (e *encoder) batches(b *batch, most policy.Effort) (encoded []protocol.Batch) {
	add := func(data []byte) { encoded = append(encoded, protocol.Batch{Volume: b.volume, Data: data}) }
	if b.round.Stored {
		short, stored := b.parcel.Sort()
		if len(short) > 0 {
			add(codec.Encode(nil, short, codec.Quick))
		}
		add(codec.EncodeStored(stored))
	} else {
		add(e.encode(b.parcel.Pages(), b.round.Capacity, most))
	}
	if len(b.based) > 0 {
		add(codec.Encode(nil, b.based, codec.Fast))
	}
	return encoded
}

// encode spends as much time on a batch as still keeps the link full, up to the given effort. The Dense effort is always spent.
func (e *encoder) encode(pages []codec.Page, rate int64, most policy.Effort) []byte {
	level := levels[most]
	if level <= codec.Best {
		level = min(level, e.governor.Level(float64(rate), policy.EncodingCores))
	}
	if level == codec.Better || level == codec.Best {
		e.large <- struct{}{}
		defer func() { <-e.large }()
	}
	start := time.Now()
	data := codec.Encode(nil, pages, level)
	e.governor.Observe(level, len(data), time.Since(start))
	return data
}
