// Package probe links stand-in desktops to an outside observer, which gives them their
// orders and hears what they saw. Nodes know nothing of it.
//
// The observer calls Listen, then Observer.Expect for each desktop before creating it, and
// starts each daemon with Observer.Env in its environment, which the stand-ins inherit.
// Every stand-in process then connects as it starts. A desktop has several processes over
// its life, and two at once during a move. A move looks like this:
//
//	source       Started ... Beat, Stopped                      Departed, Gone
//	destination  Came                      Started, Beat ...    Arrived
//
// The freeze is from the source's Stopped to the next Started: the destination's, or the
// source's own if the attempt was abandoned.
//
// Events of one process come in the order in which it sent them. Those of different
// processes may not, so order them by Event.At, which is on the observer's clock.
// A process hands each event to the kernel before it goes on, so SIGKILL loses none.
package probe

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// A Process is one stand-in process.
type Process struct {
	Desktop string
	Guest   string       // its guest ID, which no other process has
	Node    cluster.Node // from NodeVariable
	PID     int
	Boot    string // its machine's boot ID, which Dial sets
}

// A Kind says what an Event reports, and so which of its fields are set besides At and Epoch.
type Kind uint8

// The kinds of event.
const (
	// Started begins a run interval, at the exact instant. It sets Progress, Booted and From.
	Started Kind = iota + 1

	// Stopped ends a run interval: At is the exact instant of the last heartbeat, and no
	// memory is touched after it. It sets Progress and LeaseExpired. Requests that had been
	// issued by then may still be reported as Sent and Answered.
	Stopped

	// Ready follows a boot, once memory is filled and the disk is formatted. It sets Progress.
	// It comes from a later process if the desktop moves first.
	Ready

	// Beat shows that the desktop was running at At. It sets Progress. It comes every
	// second, and every 20 ms while the fine heartbeat is on.
	Beat

	// Stalled is a gap in the heartbeat inside a run interval, as when the process is starved or
	// gets SIGSTOP: a heartbeat due at Since came at At, at least 20 ms late. A gap from which
	// the process wakes paused or with no lease is reported as Stopped, dated before the gap.
	Stalled

	// Sent comes before a disk request goes out. It sets Request, with Prints for a write.
	// A process never has two requests in flight that overlap.
	Sent

	// Answered comes after a disk request has returned. It sets Request, with Prints for a read
	// that succeeded. A write with Err, or that is never Answered, may or may not take effect.
	// A desktop waits for its disk from Sent to Answered.
	Answered

	// Departed is the source's hash of memory and disk at the pause point. It sets Digest. It
	// comes after the desktop has moved away, unless the process is killed before it has finished.
	Departed

	// Arrived is the destination's hash of the memory and disk that it continued from. It sets
	// Digest. It comes some time after the first Started of a process that did not boot, unless
	// the process is killed first.
	Arrived

	// Finished says that a churn or a read-back is complete. It sets Job.
	Finished

	// Gone is the last event of every process that connected, whether or not it ever ran. At is when
	// the observer noticed. If a run interval was open, the process was killed in it: the interval
	// surely lasted until the At of the event before, and surely ended by this one's.
	Gone

	// Came is the first event of every process. At is when the observer heard from it.
	Came
)

// An Event is one thing that a desktop saw.
type Event struct {
	Kind  Kind          `cbor:"1,keyasint"`
	At    clock.Time    `cbor:"2,keyasint"`
	Epoch cluster.Epoch `cbor:"3,keyasint"` // in which the process last started; zero if it never ran

	Progress     Progress      `cbor:"4,keyasint,omitzero"`
	Booted       bool          `cbor:"5,keyasint,omitzero"` // memory was all zeros; otherwise the desktop continued
	From         cluster.Epoch `cbor:"6,keyasint,omitzero"` // in which this memory last ran; zero when it booted
	LeaseExpired bool          `cbor:"7,keyasint,omitzero"` // otherwise the desktop was paused
	Since        clock.Time    `cbor:"8,keyasint,omitzero"`
	Request      Request       `cbor:"9,keyasint,omitzero"`
	Digest       Digest        `cbor:"10,keyasint,omitzero"`
	Job          uint64        `cbor:"11,keyasint,omitzero"`
}

// Progress holds counters that move with the desktop's memory, and start at zero when it boots.
type Progress struct {
	// Steps counts heartbeats, of which every run interval has at least one. A Started that did not
	// boot must have the Steps of the desktop's latest Stopped: otherwise it runs a stale image.
	Steps uint64

	// Scheduled counts the touches of memory that fell due while the desktop ran, and Done those
	// that it made. Between two events, Done's growth over Scheduled's is its speed, pauses
	// aside. If Scheduled did not grow, it kept up.
	Scheduled, Done uint64
}

// A Request is a read or a write of whole blocks. The reads behind a Digest are not reported.
type Request struct {
	ID     uint64 // pairs Sent with Answered, within one process
	Write  bool
	First  page.Number
	Count  int
	Prints []Print `cbor:",omitempty"` // one for each block
	Err    string  `cbor:",omitempty"`
}

// A Print is the fingerprint of a block's content. A block that was never written has the
// base image's: that of workload.Key.Base below workload.Profile.BaseBlocks, and of zeros beyond.
// A write may repeat earlier content.
type Print uint64

// Fingerprint returns the print of one block.
func Fingerprint(block []byte) Print { return Print(xxh3.Hash(block)) }

// A Digest is a desktop's own full hash of itself at a pause point. Pair an Arrived with the
// Departed that has the same desktop, Epoch and Steps: their Memory and Disk must be equal.
type Digest struct {
	Epoch  cluster.Epoch // in which the desktop ran up to the pause
	Steps  uint64        // at the pause
	Memory [16]byte      // of every page
	Disk   [16]byte      // of every block that the desktop has ever written
	Err    string        // why hashing failed, in which case the hashes mean nothing

	Overlay Overlay
}

// An Overlay describes the blocks that Digest.Disk covers in a way that can be checked against the desktop's writes.
type Overlay struct {
	Layout workload.Layout
	Slots  int
	Sum    PrintSum
}

// A PrintSum is a hash of slots' prints, which may be added in any order.
type PrintSum uint64

// Add counts one slot.
func (s *PrintSum) Add(slot int, p Print) {
	var placed [16]byte
	binary.BigEndian.PutUint64(placed[:], uint64(slot))
	binary.BigEndian.PutUint64(placed[8:], uint64(p))
	*s += PrintSum(xxh3.Hash(placed[:]))
}
