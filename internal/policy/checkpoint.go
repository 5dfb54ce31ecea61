package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Checkpoints decides when to bring a standby's disk level with the desktop's, so that it can be recovered from.
// The blocks that this takes are those that a refresh leaves, because they will not last. So they get only idle link time and a trickle.
type Checkpoints struct {
	made  time.Time // the last, or else when the desktop began to run here
	tried time.Time // the last that was made or had the link to itself
	next  bool      // it bids at the next look
}

// NewCheckpoints begins at a desktop's start or arrival. The site that it has just left has one already.
func NewCheckpoints(now time.Time, justLeft bool) Checkpoints {
	if justLeft {
		return Checkpoints{made: now, tried: now}
	}
	return Checkpoints{made: now}
}

// Due reports whether a standby that lacks so many blocks should ask for idle link time. The more they are, the longer they wait.
func (c *Checkpoints) Due(now time.Time, blocks int) bool {
	return blocks > 0 && now.Sub(c.tried) >= min(max(OnLink(int64(blocks)*page.Size, checkpointRate), soonestCheckpoint), latestCheckpoint)
}

// Refreshed says that a refresh has left so many blocks. If a checkpoint is due it bids next, since a refresh may be due at every look.
func (c *Checkpoints) Refreshed(now time.Time, blocks int) { c.next = c.Due(now, blocks) }

// Wait returns how long to wait for the next look, given how long a refresh would.
func (c *Checkpoints) Wait(refresh time.Duration) time.Duration {
	if c.next {
		return ShortestLook
	}
	return refresh
}

// TakeTurn reports whether this look is the one at which it bids before a refresh.
func (c *Checkpoints) TakeTurn() (turn bool) {
	turn, c.next = c.next, false
	return turn
}

// Need returns what to ask for. Every other copy ahead is worth more.
func (*Checkpoints) Need(blocks int) Need {
	return Need{Class: AheadClass, Bytes: int64(blocks) * page.Size, Session: true, Spare: true}
}

// Granted says that the link has been given for one. If it comes to nothing, the next waits as long again.
func (c *Checkpoints) Granted(now time.Time) { c.tried = now }

// Spare returns how many blocks may follow a refresh on any link, if that makes a checkpoint.
func (c *Checkpoints) Spare(now time.Time) int {
	return int(min(carried(checkpointTrickle, now.Sub(c.made))/page.Size, CheckpointBatch-1))
}

// Made says that the standby has been brought level.
func (c *Checkpoints) Made(now time.Time) { c.made, c.tried = now, now }
