package policy

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// checkpointPart keeps checkpoints to so small a part of the guest's time.
	checkpointPart = 10

	// mostLongStops is how many checkpoints may outlast a freeze. One may be a fault's doing.
	mostLongStops = 2
)

// saves is what a move knows of the stops in which an emulator saves its devices.
type saves struct {
	next      time.Time // the earliest for another
	long      int
	put       error     // why the last was put off, if it was
	obstacle  error     // why no pause would fit, if that is the devices' doing
	since, at time.Time // when that was first and last found
}

// WantsCheckpoint reports whether an emulator should save its devices before the next scan, so that their state
// travels in rounds and counts in the forecast. That is once early in a move, and then while a pause is near.
func (m *Move) WantsCheckpoint(now time.Time) bool {
	return m.saves.next.IsZero() || m.nearlyFits() && !now.Before(m.saves.next)
}

// Checkpointed says for how long that stopped the guest. A restore takes about as long.
func (m *Move) Checkpointed(now time.Time, took time.Duration) {
	m.devices = min(2*took, cmp.Or(m.devices, 2*took))
	var obstacle error
	if took > 2*ReadyDeadline {
		m.saves.long++
	}
	if m.saves.long >= mostLongStops || m.Path.MinRTT+fixedWork+m.devices > readyBudget {
		obstacle = fmt.Errorf("no pause would fit: saving the virtual machine's devices stops it for %v, loading them takes about as long, "+
			"and with a round trip of %v the most that leaves slack is %v", took.Round(time.Millisecond), m.Path.MinRTT.Round(time.Millisecond), readyBudget)
	}
	m.saves.note(now, max(checkpointEvery, min(checkpointPart*took, patience/4)), obstacle)
	m.saves.put = nil
}

// CheckpointPutOff says why the guest could not be stopped just now. No attempt is opened until it has been.
func (m *Move) CheckpointPutOff(now time.Time, why error) {
	m.saves.note(now, checkpointEvery, fmt.Errorf("no pause has fitted for %v: %w", patience, why))
	m.saves.put = why
}

func (s *saves) note(now time.Time, rest time.Duration, obstacle error) {
	if s.obstacle == nil || now.Sub(s.at) > patience/2 { // while no pause was near, it may have come and gone
		s.since = now
	}
	s.next, s.obstacle, s.at = now.Add(rest), obstacle, now
}

// hopeless returns why a move whose stops cannot fit is refused.
func (s *saves) hopeless() error {
	if s.long >= mostLongStops || s.at.Sub(s.since) >= patience {
		return s.obstacle
	}
	return nil
}
