package gateway

import (
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const (
	// A gateway that is late with an answer is pinged, and is silent once it has answered none of the pings.
	// That takes 400 ms and two round trips.
	pingEvery = 100 * time.Millisecond
	mostPings = 3

	// A handshake that takes longer has met a fault, and says nothing of the path.
	longestRoundTrip = 200 * time.Millisecond

	// A gateway that answers, while the desktop does not, may itself be cut off, and is replaced after this long.
	// The wait doubles for each that does no better, since then the desktop is most likely down.
	leastPatience = time.Second
	mostPatience  = 16 * time.Second
)

// Why a Client leaves a gateway, besides the errors of its socket.
var (
	errSilent    = errors.New("it does not answer")
	errStranded  = errors.New("it cannot reach the desktop")
	errForgotten = errors.New("it has restarted, or sees this machine at a new address")
)

// A liveness judges a channel by how it answers. It has timers of its own, because the stream's slow down when the desktop is silent.
type liveness struct {
	roundTrip time.Duration // to the gateway
	patience  time.Duration

	broken error      // what the gateway or the socket has said
	due    clock.Time // of the next ping, or after the last of the verdict; zero if the gateway owes no answer
	pings  int        // since it was last heard
	asking clock.Time // when the desktop was first sent a packet that it has yet to answer, or zero
}

func newLiveness(handshake time.Duration) liveness {
	return liveness{roundTrip: min(handshake, longestRoundTrip), patience: leastPatience}
}

// nextPatience returns that of the channel which replaces this one for not reaching the desktop.
func (l *liveness) nextPatience() time.Duration { return min(2*l.patience, mostPatience) }

// ask notes a packet that the desktop must answer.
func (l *liveness) ask(now clock.Time) {
	if l.due == 0 {
		l.due = now.Add(l.roundTrip + pingEvery)
	}
	if l.asking == 0 {
		l.asking = now
	}
}

func (l *liveness) heardGateway() { l.due, l.pings = 0, 0 }
func (l *liveness) heardDesktop() { l.asking, l.patience = 0, leastPatience }

// ping reports whether one is to be sent now. Each gets its full time, however long this process was stopped.
func (l *liveness) ping(now clock.Time) bool {
	if l.due == 0 || now < l.due || l.pings == mostPings {
		return false
	}
	l.due = now.Add(pingEvery)
	if l.pings++; l.pings == mostPings {
		l.due = l.due.Add(l.roundTrip)
	}
	return true
}

// failure says why the channel should be replaced, if it should.
func (l *liveness) failure(now clock.Time) error {
	switch {
	case l.broken != nil:
		return l.broken
	case l.pings == mostPings && now >= l.due:
		return errSilent
	case l.asking != 0 && now.Sub(l.asking) >= l.patience:
		return errStranded
	}
	return nil
}

// deadline returns when ping or failure may next answer differently.
func (l *liveness) deadline(now clock.Time) clock.Time {
	deadline := stream.Never
	if l.due > now {
		deadline = l.due
	}
	if stranded := l.asking.Add(l.patience); l.asking != 0 && stranded > now {
		deadline = min(deadline, stranded)
	}
	return deadline
}
