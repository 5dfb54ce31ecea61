package lab

import (
	"runtime"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// The fine heartbeat costs a seventh of a core, so a move has it only while its pause may be near.
const (
	quickMove = time.Second // may be over before the lab hears of any stage

	// What is left counts before encoding, so both margins are wide.
	nearBytes = 32 << 20
	nearTime  = 5 * time.Second
)

// While this many desktops have it, a move is one of a crowd, and gets it only once its attempt has opened.
// More would slow the moves of a small machine, and so lengthen the queue that needs it.
var fewMoves = int64(max(runtime.NumCPU()/2, 2))

// tuneHeartbeat gives a desktop the heartbeat that its moves need. The caller holds its lock.
func (r *run) tuneHeartbeat(d *desktop) {
	fine := slices.ContainsFunc(d.open, func(m *move) bool {
		if d.paused != 0 || m.state.GetState() >= apiv1.MoveState_MOVE_STATE_CUTOVER {
			return true
		}
		return (r.now().Sub(m.due) < quickMove || m.nearPause()) && (d.fine || r.fine.Load() < fewMoves)
	})
	if fine != d.fine {
		if d.fine = fine; fine {
			r.fine.Add(1)
		} else {
			r.fine.Add(-1)
		}
		_ = r.observer.SetFine(d.ID, fine) // fails only for a desktop that was not expected
		if d.user != nil {
			signal(d.user.hurried)
		}
	}
}

func (m *move) nearPause() bool {
	s := m.state
	return s.GetState() == apiv1.MoveState_MOVE_STATE_COPYING && float64(s.GetBytesLeft()) <= max(nearBytes, nearTime.Seconds()*float64(s.GetLinkBytesPerSecond()))
}
