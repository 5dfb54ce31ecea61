package consensus

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// This file says when a voter stands for election.

func (m *Member) postponeElection() {
	m.heard = m.cfg.Loop.Now()
	m.campaignAfter(patience)
}

func (m *Member) campaignAfter(least time.Duration) {
	m.campaign = m.cfg.Loop.Now().Add(least + time.Duration(m.cfg.Rand.Int64N(int64(spread))))
}

// turnAfter returns how long this voter waits once a leader has resigned. All hear that at one moment, and random waits would often split their votes.
func (m *Member) turnAfter(resigned uint64) (wait time.Duration) {
	for _, id := range m.conf.GetVoters() {
		if id < m.id && id != resigned {
			wait += spread - tick
		}
	}
	return wait
}

// discountAbsence keeps the time for which this node was starved or stopped from counting as its leader's silence.
// The leader's messages are most likely waiting to be read, and an election would only add to the load.
func (m *Member) discountAbsence(now clock.Time) {
	if late := now.Sub(m.ticked) - tick; m.ticked != 0 && late > tick {
		m.heard, m.campaign = min(m.heard.Add(late), now), min(m.campaign.Add(late), max(m.campaign, now.Add(patience)))
	}
	m.ticked = now
}
