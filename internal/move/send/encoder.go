package send

import (
	"runtime"
	"time"

	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/policy"
)

var levels = [...]codec.Level{policy.Hurried: codec.Urgent, policy.Ordinary: codec.Good, policy.Thorough: codec.Better, policy.Utmost: codec.Best, policy.Dense: codec.Dense}

// An encoder is shared by all of a node's transfers.
type encoder struct {
	governor codec.Governor
	large    chan struct{} // held by the levels whose tables take tens of megabytes
	dense    chan struct{} // held by the rounds that may go at that effort
}

func newEncoder() *encoder {
	return &encoder{large: make(chan struct{}, session.EncodeAhead), dense: make(chan struct{}, policy.DenseRounds(runtime.GOMAXPROCS(0)))}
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
