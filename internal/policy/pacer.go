package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A Path is what a connection has measured.
type Path struct {
	Delivered   int64 // bytes, in all
	RTT, MinRTT time.Duration
	Unsent      int64 // bytes that wait in the kernel
}

// A Pacer spaces the writes to one connection, and watches how they fare.
//
// It paces above the socket rather than in the kernel. BBR would take a low kernel rate
// for the path's, and need many seconds to find the whole link again when the grant rose.
type Pacer struct {
	next    clock.Time // when the next chunk may go
	capped  int64      // the link's capacity, as the kernel was last told it
	probed  int64      // the lowest rate granted since BBR last started afresh
	writing clock.Time // since when a write has been blocking, if one is
	blocked time.Duration
	wrote   clock.Time
	sent    int64  // bytes, ever
	marks   []mark // the last window's, oldest first
}

type mark struct {
	at      clock.Time
	acked   int64
	blocked time.Duration
	granted bool
}

// A Chunk is the next write.
type Chunk struct {
	Bytes   int
	After   time.Duration
	Reprobe bool  // first make BBR start afresh
	Cap     int64 // unless zero, first give the kernel this pacing rate
}

// Restart says that the writes go to another connection from now on.
func (p *Pacer) Restart() { p.probed, p.capped, p.marks = 0, 0, nil }

// Next returns how many of the given bytes to write next, and when. The flow must have a rate.
func (p *Pacer) Next(now clock.Time, status Status, bytes int) Chunk {
	c := Chunk{Bytes: min(bytes, max(int(carried(status.Rate, chunkTime)), leastChunk)), Reprobe: status.Rate > 2*p.probed}
	if p.probed = min(p.probed, status.Rate); c.Reprobe {
		p.probed = status.Rate
	}
	if differs(status.Capacity, p.capped) {
		p.capped, c.Cap = status.Capacity, status.Capacity+status.Capacity/smallestSharePart
	}
	p.next = max(p.next, now.Add(-catchUp))
	c.After, p.next = p.next.Sub(now), p.next.Add(OnLink(int64(c.Bytes), status.Rate))
	return c
}

// Writing marks the start of a write to the socket.
func (p *Pacer) Writing(now clock.Time) { p.writing = now }

// Wrote marks its end.
func (p *Pacer) Wrote(now clock.Time, bytes int) {
	p.blocked, p.writing, p.wrote, p.sent = p.blocked+now.Sub(p.writing), 0, now, p.sent+int64(bytes)
}

// Usage returns how the flow has fared over the last window.
func (p *Pacer) Usage(now clock.Time, status Status, path Path) Usage {
	m := mark{at: now, acked: path.Delivered, blocked: p.blocked, granted: status.Rate > 0}
	if p.writing != 0 {
		m.blocked += now.Sub(p.writing)
	}
	for p.marks = append(p.marks, m); len(p.marks) > 2 && now.Sub(p.marks[1].at) >= usageWindow; {
		p.marks = p.marks[1:]
	}
	first, usage := p.marks[0], Usage{Sent: p.sent, Usable: unlimited}
	span := now.Sub(first.at)
	if span <= 0 {
		return usage
	}
	delivered := int64(float64(max(m.acked-first.acked, 0)) / span.Seconds())
	if span >= usageWindow && first.granted && m.granted && delivered < status.Rate/3 {
		usage.Usable = 2*delivered + status.Capacity/smallestSharePart
	}
	if delivered >= leastTelling && (p.writing != 0 || now.Sub(p.wrote) <= activeRepeat) {
		usage.Sample = &Sample{Queue: path.RTT - path.MinRTT, Delivered: delivered, Blocked: m.blocked-first.blocked > span/2}
	} else if delivered >= leastSampled && delivered < leastTelling { // its writes may all fit into the socket
		usage.Sample = &Sample{Queue: max(path.RTT-path.MinRTT-delayedAcks, 0), Delivered: delivered, Blocked: path.Unsent > leastChunk}
	}
	return usage
}
