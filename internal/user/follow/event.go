package follow

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
)

// A Kind says what an Event is about, and which of its fields are set.
type Kind uint8

// The kinds of event.
const (
	Located    Kind = iota + 1 // the desktop is at Site: first of all, and whenever that changes
	Entered                    // connections now go through Site's gateways
	Measured                   // once an Interval: the desktop, at Site, is RoundTrip away through the gateway
	Hinted                     // the desktop is being copied ahead to Site, which is RoundTrip away
	Requested                  // the cluster has taken on a move to Site, which is RoundTrip away
	Arrived                    // that Move has ended at Site
	Refused                    // a move to Site came to nothing because of Err, and is not asked for again before Retry
	Silent                     // the desktop has stopped answering, because of Err; connections wait
	Answering                  // it answers again
	Rebooted                   // the desktop has lost its memory, and with it every connection
	Dropped                    // a connection that Serve took has failed with Err
	Started                    // the desktop had powered off, and has been started unless Err is set
	Routed                     // connections go through Gateway: at the start, and whenever that changes. Err is set if the one before failed
	Crowded                    // Serve cannot take connections because of Err, and goes on trying
	Unanswered                 // the desktop answers, but its guest leaves a connection to a port waiting
	Expiring                   // the token ends soon, at Expires
	Watched                    // Operators are connected to the desktop, or if that is empty, no longer are
	Unreached                  // Open has yet to reach any node, because of Err, and goes on trying
	Chosen                     // the Session was given no name, and found this Desktop
)

// An Event is something that a user might be shown.
type Event struct {
	Kind      Kind
	Site      cluster.Site
	Gateway   cluster.Node
	Desktop   string
	Operators string
	RoundTrip time.Duration
	Move      *apiv1.Move
	Err       error
	Retry     time.Duration
	Expires   time.Time
	TCP       bool // with Routed: the gateway is reached by WebSocket
	Halted    bool // with Silent: the cluster says that the desktop does not run, so no other gateway would do better
}

// String returns a sentence for the user.
func (e Event) String() string {
	away := fmt.Sprintf("%d ms away", max(e.RoundTrip.Round(time.Millisecond).Milliseconds(), 1))
	switch e.Kind {
	case Chosen:
		return fmt.Sprintf("your desktop is %s", e.Desktop)
	case Located:
		return fmt.Sprintf("the desktop is at %s", e.Site)
	case Entered:
		return fmt.Sprintf("connected through %s", e.Site)
	case Routed:
		text := fmt.Sprintf("the gateway is %s", e.Gateway)
		if e.TCP {
			text += " (by TCP, since UDP gets no answer)"
		}
		if e.Err != nil {
			text += fmt.Sprintf(", in place of %s", e.Err)
		}
		return text
	case Measured:
		return fmt.Sprintf("the desktop is %s", away)
	case Hinted:
		return fmt.Sprintf("%s is getting closer (%s), so the desktop is being copied ahead", e.Site, away)
	case Requested:
		return fmt.Sprintf("asked for the desktop to move to %s, %s", e.Site, away)
	case Arrived:
		return fmt.Sprintf("the move to %s is done, with a freeze of %d ms", e.Site, e.Move.GetFreeze().AsDuration().Milliseconds())
	case Refused:
		return fmt.Sprintf("the desktop cannot move to %s: %s; trying again in %v", e.Site, client.Message(e.Err), max(e.Retry.Round(time.Second), time.Second))
	case Silent:
		return fmt.Sprintf("the desktop does not answer, and connections are waiting: %s", client.Message(e.Err))
	case Crowded:
		return fmt.Sprintf("new connections are waiting, since they cannot be taken: %s", e.Err)
	case Unanswered:
		return "the guest's network does not answer, and connections are waiting: it may be starting, hung, or behind a firewall of its own"
	case Expiring:
		return fmt.Sprintf("your token ends in %s, at %s, and your connections end with it: ask an operator for a new one",
			prose.Length(time.Until(e.Expires)), e.Expires.Local().Format("2006-01-02 15:04"))
	case Unreached:
		return fmt.Sprintf("no node can be reached yet, and this goes on trying: %s", e.Err)
	case Watched:
		if e.Operators == "" {
			return "no operator is connected to the desktop any more"
		}
		return "an operator is connected to the desktop, and can see its screen: " + e.Operators
	case Answering:
		return "the desktop answers again"
	case Rebooted:
		return "the desktop has rebooted: what it had not saved to its disk is lost, and its connections have ended; new ones will work"
	case Started:
		if e.Err != nil {
			return fmt.Sprintf("the desktop has powered off, and cannot be started: %s", client.Message(e.Err))
		}
		return "the desktop had powered off, and has been started"
	default:
		return fmt.Sprintf("a connection has failed: %s", client.Message(e.Err))
	}
}
