package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Mbit is a megabit a second, in bytes.
const Mbit = 1e6 / 8

// An Uplink is what an operator has said about a site's link.
type Uplink struct {
	Rate      int64 // bytes a second that it may carry outwards, headers included. A Schedule shares out this one
	DownRate  int64 // and inwards; zero if that is the same
	CopyAhead bool

	// Reverse is no setting, but what the other direction's schedule has in use. This one carries its acknowledgements.
	Reverse int64

	// Nor are these, which are that schedule's Pressure and Rushes.
	Back   time.Duration
	Rushes Rushes

	OnTime time.Duration // from a request until its move is late
	Scale  Scale
}

// Inwards returns the link as the schedule of what enters the site sees it.
func (u Uplink) Inwards() Uplink {
	if u.DownRate > 0 {
		u.Rate = u.DownRate
	}
	return u
}

// Goodput returns the most that flows are granted.
func (u Uplink) Goodput() int64 { return goodput(u.Rate) }

func goodput(rate int64) int64 { return max(rate*goodputPerMille/1000, 1) }

// A Class is a kind of traffic.
type Class uint8

// The classes. Their numbers are part of the protocol between nodes.
const (
	CutoverClass Class = iota
	UserClass          // between a desktop and a user at another site
	MoveClass
	AheadClass
	classes
)

// A Need is what a flow has to send.
type Need struct {
	Class Class
	Bytes int64   // on the link, before it is done
	Floor int64   // bytes a second that it will go on needing once those are sent
	Worth float64 // for a copy ahead: how much use each byte is likely to be

	// Spare says that a copy ahead should go only if the link has nothing better to do.
	Spare bool `cbor:",omitempty"`

	// Screen is the bytes a second that a move's user takes of the same links, until it arrives.
	Screen int64 `cbor:",omitempty"`

	// Session says that the flow, once granted, opens a session that costs both its nodes work.
	Session bool `cbor:",omitempty"`

	// Replaces is the number of its node's copy ahead that a forecast move would take over, and so would not wait for. It changes no grant's rate.
	Replaces uint64 `cbor:",omitempty"`

	// Unasked says that a move is ahead of its user. It goes after those that were asked for, and is due a journey later.
	Unasked bool `cbor:",omitempty"`

	// Blocks says that moves or boots, whose deadlines it does not know, are waiting for the flow, or that it undoes a wrong guess. It then never waits for copying ahead.
	Blocks bool `cbor:",omitempty"`
}

// worthUnit is the bytes for which a Need gives its Worth, in trips that they should make on time.
const worthUnit = 1 << 20

// A FlowID names a flow.
type FlowID struct {
	Node   cluster.Node
	Number uint64
}

// A Demand is a flow's state, as it tells the scheduler of one of its two uplinks.
type Demand struct {
	Flow FlowID
	Down bool         // the flow enters the scheduler's site
	Peer cluster.Site // at its other end
	To   cluster.Node `cbor:",omitempty"` // its receiver, if it enters
	Seq  uint64
	Done bool

	Need
	Waited time.Duration
	Limit  int64 // the most that it can use, for reasons that lie elsewhere
	Sent   int64 // bytes that it has written so far

	// Sessions, unless it is zero, is how many its sender can serve at once while that has too much to do.
	Sessions int64 `cbor:",omitempty"`

	// Sample is set if the flow has been sending.
	Sample *Sample
}

// sane reports whether the demand's figures can be shared out and added up.
func (d *Demand) sane() bool {
	amount := func(n int64) bool { return n >= 0 && n < 1<<48 }
	return amount(d.Bytes) && amount(d.Sent) && amount(d.Floor) && amount(d.Screen) && d.Limit >= 0 && d.Worth >= 0 && d.Waited >= 0 && d.Class < classes &&
		(d.Sample == nil || amount(d.Sample.Delivered))
}

// SessionsAt returns Demand.Sessions for a node whose bulk work may keep so many goroutines busy.
func SessionsAt(share float64) int64 {
	if sessions := share * sessionsPerWorker; sessions < mostSessions {
		return max(int64(sessions), 1)
	}
	return 0
}

// sessionsPerWorker is how many sessions one goroutine's time serves, since each mostly waits for its link.
const sessionsPerWorker = 4

// weight returns how many of its node's mostSessions the flow takes.
func (d *Demand) weight() int64 {
	if d.Sessions <= 0 {
		return 1
	}
	return max(mostSessions/d.Sessions, 1)
}

// node returns the flow's end at the scheduler's site.
func (d *Demand) node() cluster.Node {
	if d.Down {
		return d.To
	}
	return d.Flow.Node
}

// A Grant is a scheduler's answer. The flow may send at the lower of its two grants' rates.
type Grant struct {
	Flow FlowID
	Down bool
	Seq  uint64 // rises with time, for one scheduler

	Rate     int64         // bytes a second
	Capacity int64         // of the uplink, as it is now thought to be
	Ceiling  int64         // and as the operator has it
	Place    int           // how many moves are ahead
	Wait     time.Duration // for those. A copy ahead is told of all the useful copies too, and of nothing unless the link is full

	// Quiet is how much longer than usual the flow may stay silent while it waits. The scheduler tells it when its turn comes.
	Quiet time.Duration `cbor:",omitempty"`

	// Only a copy ahead is told this direction's Schedule.Pressure, the other's, and this one's on average.
	Pressure, Back, Usual time.Duration `cbor:",omitempty"`

	// And the other's Schedule.Rushes.
	Rushes Rushes `cbor:",omitempty"`
}
