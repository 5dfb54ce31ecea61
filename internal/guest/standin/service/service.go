// Package service is how an application inside a stand-in desktop sees its users' connections.
//
// An application has no goroutine, and no state outside the bytes that it is handed. Those lie in
// the desktop's memory, so it moves with the desktop between any two calls, and never knows.
package service

import (
	"iter"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// MinBuffer is how much input a connection can hold unconsumed, and the most Room that an
	// application may wait for. A message that must be whole has to fit in it.
	MinBuffer = session.MinBuffer

	// StateSize is the length of Conn.State.
	StateSize = session.StateSize

	// TickInterval is the least time between ticks.
	TickInterval = 5 * time.Millisecond
)

// An App is one service. Its methods are called one at a time, and must return promptly.
// They must keep no Machine, Conn or slice of either.
type App interface {
	// Name is what a client dials.
	Name() string

	// Size returns the bytes of memory and of disk that the app needs on a desktop with this much memory.
	// Together, apps may take a quarter of the memory, with their disks counted in it, and 1 MiB of disk.
	// Connections to an app that does not fit are refused.
	Size(desktopMemory int64) (memory, disk int)

	// Boot is called when the app is first connected to after a boot from disk, and not after a move.
	// Its memory is all zeros. Until then an app costs the desktop nothing.
	Boot(m Machine)

	// Serve is called when c is new, has new input or new room, or has ended,
	// and again after any call that consumed or wrote something.
	Serve(m Machine, c Conn)

	// Tick is called soon after a connection is accepted, when TickIn asks, and a few times
	// a second anyway. Each Conn is good only until the next is yielded.
	Tick(m Machine, conns iter.Seq[Conn])
}

// A Desktop says which desktop an app runs in. It is the same after moves and reboots.
type Desktop struct {
	Name string
	ID   string // tells it from others that have had its name
}

// A Machine is an app's share of the desktop.
type Machine interface {
	// Desktop returns which desktop this is.
	Desktop() Desktop

	// Memory returns the app's own memory, which starts on a page boundary.
	Memory() []byte

	// Disk returns the cache of the app's own part of the disk, or nil if the desktop has none to give.
	// It is read before Boot. A part that the app has never saved holds arbitrary bytes.
	Disk() []byte

	// Cache returns the same bytes as Disk, also if the desktop has no disk. Only what Save is given leaves them.
	Cache() []byte

	// Save starts writing a range of Disk back. Each 4 KiB block is written whole or not at all, in no order.
	Save(offset, length int)

	// Saved reports whether all that Save was given is durable.
	Saved() bool

	// Site returns the name of the site where the desktop runs now.
	Site() string

	// Epoch returns the epoch in which it runs.
	Epoch() cluster.Epoch

	// ScreenRate returns the bytes a second that its profile has it send to a user who watches its screen.
	ScreenRate() float64

	// Now returns a clock that never goes back, and stands still while the desktop does.
	Now() time.Duration

	// TickIn asks, from inside a tick, for the next to come within d. Each wakes the desktop.
	TickIn(d time.Duration)
}

// A Conn is the desktop's end of a connection.
type Conn interface {
	// Input returns the bytes that have arrived and have not been consumed.
	Input() []byte

	// Consume drops the first n bytes of Input.
	Consume(n int)

	// Ended reports whether Input will never grow. The client may still be reading.
	// A connection whose client has gone is closed for the app, once a Serve consumes nothing.
	Ended() bool

	// Room returns how many bytes may be written now. Only Write lowers it within a call.
	Room() int

	// Backlog returns how many bytes for this client, on any of its connections, are waiting for the path.
	Backlog() int

	// Write sends a copy of p. It panics if p is longer than Room.
	Write(p []byte)

	// Close ends the connection after what has been written. The app does not see it again.
	Close()

	// State returns StateSize bytes that are the app's own, and are zeros on a new connection.
	State() []byte

	// RoundTrip returns the smoothed round trip to the client, or zero just after a move.
	RoundTrip() time.Duration
}
