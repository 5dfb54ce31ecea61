package lab

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// The fine heartbeat costs a hundredth of a core, and its user's keys more, so a move has it only while its pause may be near.
// None of these depends on the machine.
const (
	quickMove = time.Second // may be over before the lab hears of any stage

	// Of a crowd of requests, only this many a second are taken for quick moves. That is more than a site can carry out.
	mostQuickMoves = 200

	// What is left counts before encoding, so both margins are wide.
	nearBytes = 32 << 20
	nearTime  = 5 * time.Second

	// A small move can go from this place in the queue to its pause in under half a second.
	nearPlace = 8
)

// tuneHeartbeat gives a desktop the heartbeat that its moves need. The caller holds its lock.
func (r *run) tuneHeartbeat(d *desktop) {
	fine := slices.ContainsFunc(d.open, func(m *move) bool {
		return d.paused != 0 || m.mayBeQuick && r.now().Sub(m.due) < quickMove || m.nearPause()
	})
	if fine != d.fine {
		d.fine = fine
		_ = r.observer.SetFine(d.ID, fine) // fails only for a desktop that was not expected
		if d.user != nil {
			signal(d.user.hurried)
		}
	}
}

func (m *move) nearPause() bool {
	switch s := m.state; s.GetState() {
	case apiv1.MoveState_MOVE_STATE_UNSPECIFIED, apiv1.MoveState_MOVE_STATE_WAITING:
		return s.GetForecastArrival() != nil && s.GetForecastArrival().AsDuration() <= quickMove && s.GetMovesAhead() <= nearPlace
	case apiv1.MoveState_MOVE_STATE_COPYING:
		return float64(s.GetBytesLeft()) <= max(nearBytes, nearTime.Seconds()*float64(s.GetLinkBytesPerSecond()))
	}
	return true
}
