package uplink

import (
	"context"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	// A write is cut into chunks of about chunkTime at the granted rate, and no more than catchUp is made up for later.
	chunkTime = 2 * time.Millisecond
	minChunk  = 8 << 10
	catchUp   = 10 * time.Millisecond

	// What a flow achieves is judged over this long.
	window = 200 * time.Millisecond

	// Below this many bytes a second, a round trip measures the peer's delayed acknowledgements and not the path.
	leastTelling = 512 << 10
)

// A pacer spaces a flow's writes, and watches how they fare. Its flow's lock guards it.
//
// It paces above the socket rather than in the kernel. BBR would take a low kernel rate
// for the path's, and need many seconds to find the whole link again when the grant rose.
type pacer struct {
	conn    *wan.Conn
	next    time.Time // when the next chunk may go
	capped  int64     // the kernel's pacing rate
	probed  int64     // the lowest rate granted since BBR last started afresh
	writing time.Time // since when a write has been blocking, if one is
	blocked time.Duration
	wrote   time.Time
	sent    int64  // bytes, ever
	marks   []mark // the last window's, oldest first
}

type mark struct {
	at      time.Time
	acked   int64
	blocked time.Duration
	granted bool
}

// Write sends p at the granted rate, waiting for as long as there is none. One goroutine at a time may call it.
func (f *Flow) Write(ctx context.Context, conn *wan.Conn, p []byte) error {
	if f.local {
		_, err := conn.Write(p)
		return err
	}
	for len(p) > 0 {
		status, err := f.Await(ctx)
		if err != nil {
			return err
		}
		chunk := p[:min(len(p), max(int(float64(status.Rate)*chunkTime.Seconds()), minChunk))]
		f.mu.Lock()
		wait := f.pacer.admit(conn, status, len(chunk))
		f.mu.Unlock()
		time.Sleep(wait)
		f.blocking(true, 0)
		_, err = conn.Write(chunk)
		f.blocking(false, len(chunk))
		if p = p[len(chunk):]; err != nil {
			return err
		}
	}
	return nil
}

// blocking marks the start or the end of a write to the socket.
func (f *Flow) blocking(start bool, sent int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p, now := &f.pacer, time.Now()
	if start {
		p.writing = now
		return
	}
	p.blocked, p.writing, p.wrote = p.blocked+now.Sub(p.writing), time.Time{}, now
	if p.sent += int64(sent); f.need != nil {
		f.need.Bytes = max(f.need.Bytes-int64(sent), 0)
	}
}

// admit returns how long to wait before writing n bytes.
func (p *pacer) admit(conn *wan.Conn, status Status, n int) time.Duration {
	// A connection that refuses either option fails the write that follows.
	if conn != p.conn || status.Rate > 2*p.probed {
		_ = conn.Reprobe()
		p.probed = status.Rate
	}
	if conn != p.conn || differs(status.Capacity, p.capped) {
		p.capped = status.Capacity
		_ = conn.Pace(int(p.capped + p.capped/16))
	}
	if conn != p.conn {
		p.conn, p.marks = conn, nil
	}
	p.probed = min(p.probed, status.Rate)
	now := time.Now()
	if earliest := now.Add(-catchUp); p.next.Before(earliest) {
		p.next = earliest
	}
	wait := p.next.Sub(now)
	p.next = p.next.Add(duration(int64(n), status.Rate))
	return wait
}

// sample returns how the path has fared, if the flow has been sending, and the most that the flow seems able to use.
func (p *pacer) sample(status Status) (*Sample, int64) {
	now := time.Now()
	m := mark{at: now, blocked: p.blocked, granted: status.Rate > 0}
	var stats wan.Stats
	if p.conn != nil {
		stats, _ = p.conn.Stats() // zeros once it is closed
		m.acked = stats.Delivered
	}
	if !p.writing.IsZero() {
		m.blocked += now.Sub(p.writing)
	}
	for p.marks = append(p.marks, m); len(p.marks) > 2 && now.Sub(p.marks[1].at) >= window; {
		p.marks = p.marks[1:]
	}
	first := p.marks[0]
	span := now.Sub(first.at)
	if span <= 0 {
		return nil, math.MaxInt64
	}
	delivered := int64(float64(max(m.acked-first.acked, 0)) / span.Seconds())
	usable := int64(math.MaxInt64)
	if span >= window && first.granted && m.granted && delivered < status.Rate/3 {
		usable = 2*delivered + status.Capacity/smallestShare
	}
	if delivered < leastTelling || p.writing.IsZero() && now.Sub(p.wrote) > activeRepeat {
		return nil, usable
	}
	return &Sample{Queue: stats.RTT - stats.MinRTT, Delivered: delivered, Blocked: m.blocked-first.blocked > span/2}, usable
}
