// Package handoff passes a desktop's ownership from one host to another, by the
// rules of docs/dev/ownership.md, whose labels (M5, S2, ...) the comments use.
//
// Each party to an attempt is a state machine with no clock, socket or goroutine.
// It is given messages and the time, and acts through a port. Tick does what is due,
// and returns when it must be called next. Every message is repeated until answered.
package handoff

import (
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// MaxFreeze is the promise.
	MaxFreeze = 500 * time.Millisecond

	// ReadyDeadline is how long after the pause the source may still release (M5).
	ReadyDeadline = policy.ReadyDeadline

	// LongestRescue takes its place for a patient pause.
	LongestRescue = policy.LongestRescue

	// OpenDeadline is how long a peer waits for OPEN after RELEASE (M7).
	OpenDeadline = 50 * time.Millisecond

	// releaseTime allows for a relayed RELEASE's journey, and for resuming.
	releaseTime = 90 * time.Millisecond

	// warmUpSlack allows for a warm-up that outlasts its forecast, as it has by up to 90 ms. A RELEASE that needs no relay leaves the rest.
	warmUpSlack = 40 * time.Millisecond

	// withdrawTime allows for the commit in which a source withdraws from a pair (P2).
	withdrawTime = 50 * time.Millisecond

	// SettleAfter is how long an attempt is open before the ledgers step in (S1, S3).
	SettleAfter = 2 * time.Second

	// MinLease is the lease that must remain for READY (M4).
	MinLease = time.Second

	// A message is repeated quickly while the freeze can still be kept short, and slowly after.
	// PREPARE is always slow: no desktop is paused for it, and it carries a history of kilobytes.
	quickRepeat = 10 * time.Millisecond
	slowRepeat  = 100 * time.Millisecond

	// datingRepeat is the most by which a stop of the source's daemon lengthens the freeze that is reported.
	datingRepeat = 50 * time.Millisecond
)

// Never is what Tick returns when only a message or a call can bring more to do.
const Never = clock.Time(math.MaxInt64)

// A Sender sends messages, which may be lost, repeated and reordered.
type Sender interface {
	Send(to cluster.Node, msg any)
}

// An ID names an attempt. Every message has one, so none can act on another attempt.
type ID struct {
	Desktop string
	Epoch   cluster.Epoch
}

// Attempt returns the ID, and makes every message a Message.
func (id ID) Attempt() ID { return id }

// A Message is any of the types below.
type Message interface{ Attempt() ID }

// Between the two hosts and the destination's peers.
type (
	// Prepare asks the destination to open the attempt (M2).
	Prepare struct {
		ID
		DesktopID string
		Stopped   bool
		History   ledger.History
		Pairs     bool `cbor:",omitempty"` // the source's ledger knows P2 and P3
	}

	// Prepared lists the destination's host and then its peers.
	Prepared struct {
		ID
		Replicas []cluster.Member
		Paired   bool `cbor:",omitempty"`
		Records  bool `cbor:",omitempty"` // the destination's ledger keeps STAYED too (S3)

		// Since is how long ago the destination took the attempt up. The message is repeated until the last delta has come,
		// so that a source which stood still as the first arrived can date its pause from a later one.
		Since time.Duration `cbor:",omitempty"`
	}

	// Decline says that READY will not come.
	Decline struct {
		ID
		Reason  string
		Highest cluster.Epoch
	}

	// Seal asks a peer to confirm that it has synced the disk of the pause point.
	Seal struct {
		ID
		Root page.Hash
	}

	// Sealed confirms it.
	Sealed struct{ ID }

	// Ready says that the destination holds the desktop as it was at the pause (M4).
	Ready struct {
		ID
		Syncs time.Duration // what the two of M6 would take, going by those of M4, and any slow start of the guest

		WarmUp time.Duration `cbor:",omitempty"` // that start
	}

	// Release gives the desktop up (M5).
	Release struct {
		ID
		Paused time.Duration // so far

		// Lead is the most that the desktop had been paused when the first READY left.
		Lead time.Duration

		// Notice is the least time by which the destination took the attempt up before the pause.
		Notice time.Duration
	}

	// Open asks a peer to log OPEN (M6).
	Open struct{ ID }

	// Opened says that it has.
	Opened struct{ ID }

	// No is a peer's promise never to log OPEN (M7), or that of a pair's host (P1).
	No struct{ ID }
)

// To and from the ledgers.
type (
	// Poll asks a replica for its Vote (S1).
	Poll struct{ ID }

	// Vote is a replica's OPEN or NO.
	Vote struct {
		ID
		Open bool

		// Unlisted means that the replica may have lost its OPEN, which the poller's ledger may not show yet.
		Unlisted bool

		// Ran means that one of a pair knows the new host to have run the desktop.
		Ran bool `cbor:",omitempty"`
	}

	// Doubt asks the source's site to Cede, since a pair reports OPEN and no run (P3).
	Doubt struct{ ID }

	// Cede answers it: the source has closed the attempt as STAYED, or never will by itself.
	Cede struct {
		ID
		Stayed bool
	}

	// Inquiry asks the destination's site for its Verdict, and to hurry (S3).
	Inquiry struct{ ID }

	// Verdict is MOVED or STAYED, as committed.
	Verdict struct {
		ID
		Moved   bool
		Highest cluster.Epoch

		// Unknown means that the ledger has neither (S5), and GivenUp that an operator has accepted that there.
		Unknown, GivenUp bool `cbor:",omitempty"`

		Handed ledger.Handed `cbor:",omitzero"`
	}

	// Closed lets the destination forget a verdict.
	Closed struct{ ID }
)

// A repeater paces the repeats of one message.
type repeater struct{ first, next clock.Time }

func (r *repeater) start(now clock.Time) { r.first, r.next = now, now }

func (r *repeater) due(now clock.Time, quick time.Duration) bool {
	if now < r.next {
		return false
	}
	if now.Sub(r.first) > MaxFreeze {
		quick = slowRepeat
	}
	r.next = now.Add(quick)
	return true
}
