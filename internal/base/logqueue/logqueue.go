// Package logqueue keeps a log that blocks, on a hung disk or a full pipe, from blocking those who write to it.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxLines    = 4096
	flushWithin = 2 * time.Second
)

type queue struct {
	lines   chan []byte
	dropped atomic.Int64
}

// Start returns a logger of the given format that never waits for w. It drops lines while too many are waiting, and later says how many.
// Stop waits briefly for the rest to be written.
func Start(w io.Writer, format func(io.Writer) *slog.Logger) (log *slog.Logger, stop func()) {
	q := &queue{lines: make(chan []byte, maxLines)}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		q.copyTo(w, format(w), stopping)
	}()
	return format(q), func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(flushWithin):
		}
	}
}

func (q *queue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

func (q *queue) copyTo(w io.Writer, direct *slog.Logger, stopping <-chan struct{}) {
	for {
		select {
		case line := <-q.lines:
			_, _ = w.Write(line) // there is nowhere to report that
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				direct.Error("dropped lines that the log was too slow to take", "lines", q.dropped.Swap(0))
			}
		case <-stopping:
			if len(q.lines) == 0 {
				return
			}
		}
	}
}
