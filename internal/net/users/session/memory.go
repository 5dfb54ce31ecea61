package session

import (
	"time"
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const (
	// MaxRoute is the length of the longest route.
	MaxRoute = 144

	// MinBuffer is how much a connection can hold unconsumed, and how much it may write in one turn.
	MinBuffer = turn

	// StateSize is how many bytes a service may keep with each connection.
	StateSize = 64

	maxSessions = 8
	maxConns    = 1024
	maxWide     = 2

	// Credit is returned for a fifth of a buffer or more, so the client can always fill the other four.
	narrowSize = MinBuffer / 4 * 5
	leastRing  = 64 << 10
)

// A Plan divides a Server's memory. Each part starts on a page boundary:
//
//	table  conns  a ring for each session  wide buffers, each as long as a ring  a narrow buffer for each conn
//
// What changes with every packet is packed at the front, and buffers are used from their start.
// The structures are the format, which only the same version of the stand-in reads.
type Plan struct{ sessions, conns, wide, ring int }

// NewPlan returns the plan for a desktop with this much memory, of which it takes at most a third.
func NewPlan(desktopMemory int64) Plan {
	ring := min(max(desktopMemory/64&^(page.Size-1), leastRing), stream.MaxWindow)
	return Plan{
		sessions: int(min(desktopMemory/8/ring, maxSessions)),
		conns:    int(min(desktopMemory/(128<<10), maxConns)),
		wide:     int(min(desktopMemory/128/leastRing, maxWide)),
		ring:     int(ring),
	}
}

// Size returns how many bytes the Server needs.
func (p Plan) Size() int { return p.narrowAt(p.conns) }

// Front returns the size of the table and the conns, which are a few pages.
func (p Plan) Front() int { return p.ringAt(0) }

// Format makes memory that of a Server with no session. Only its Front is written.
func (p Plan) Format(memory []byte) { clear(memory[:p.Front()]) }

func (p Plan) ringAt(i int) int {
	return (1+page.Count(int64(p.conns)*int64(unsafe.Sizeof(connState{}))))*page.Size + i*p.ring
}

func (p Plan) wideAt(i int) int   { return p.ringAt(p.sessions + i) }
func (p Plan) narrowAt(i int) int { return p.wideAt(p.wide) + i*narrowSize }

func (p Plan) open(memory []byte) (*table, []connState) {
	const _ = page.Size - unsafe.Sizeof(table{})
	conns := memory[page.Size:p.ringAt(0)]
	return (*table)(unsafe.Pointer(&memory[0])), unsafe.Slice((*connState)(unsafe.Pointer(unsafe.SliceData(conns))), p.conns)
}

type table struct {
	serial   uint64 // the last given out
	wide     [maxWide]bool
	sessions [maxSessions]sessionState
	labels   [maxSessions]Label // each counts only while its session has that place
}

// A sessionState is free while it is all zeros. With no id it has ended, and only keeps connections that their client has left.
type sessionState struct {
	id, serial uint64
	stream     stream.State
	silent     time.Duration // of running, since the last packet
	latest     clock.Time    // the highest stamp received, whose packet gave the route; once it has ended, the id that it had
	routeSize  uint8
	route      [MaxRoute]byte
}

// A connState is free while it is all zeros.
type connState struct {
	id         uint64
	head, tail uint32 // the input, in its buffer
	owed       uint32 // free bytes of that buffer, for which the client has no credit yet
	credit     uint32 // for output
	session    uint8  // index, plus one
	wide       uint8  // index of its buffer plus one, or zero for its own narrow one
	service    uint8
	ended      bool // the client will send no more
	closed     bool // by the service, and the client is yet to be told
	own        [StateSize]byte
	ending     uint8 // a place in endings, once it is closed
	left       bool  // the client has forgotten it, and its service has yet to take the last of the input
	more       bool  // see Conn.Unfinished
}
