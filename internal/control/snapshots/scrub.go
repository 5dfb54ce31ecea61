package snapshots

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

const (
	// A scrub reads so many blocks, and then rests, which makes 16 MiB a second at most.
	scrubBlocks = 1024
	scrubRest   = time.Second / 4

	// rescrubPart is the part of the usual wait after which an album that was damaged is read again. Its new copies may share a block with a rotten replica.
	rescrubPart = 168
)

// scrub reads the album through for rot, if that is due and the node is reading no other.
func (a *album) scrub() {
	every, now := a.cfg.ScrubEvery, a.node.Now()
	if every == 0 || a.scrubbing || len(a.held) == 0 || a.space.cramped() {
		return
	}
	if a.scrubAt == 0 { // at any time of the period, so that a daemon which restarts more often still scrubs
		a.scrubAt = now.Add(time.Duration(a.node.Rand.Int64N(int64(every))))
	}
	if now < a.scrubAt {
		return
	}
	a.scrubbing, a.scrubAt = true, now.Add(every)
	var p *archive.Patrol
	a.work(func(ar *archive.Archive) (err error) {
		p, err = ar.Patrol()
		return err
	}, func(err error) {
		if a.scrubbing = err == nil; a.scrubbing {
			a.patrol(p)
		} else {
			a.node.Log.Error("cannot scrub a desktop's snapshots", "desktop", a.Name, "error", err)
		}
	})
}

// patrol holds up none of the album's jobs. It keeps files open, so it ends early when their space is wanted, or their desktop has been erased.
func (a *album) patrol(p *archive.Patrol) {
	var more bool
	var err error
	stop := a.ending || a.space.cramped()
	a.node.Loop.Go(func() {
		if !stop {
			more, err = p.Advance(scrubBlocks)
		}
		if !more {
			p.Close()
		}
	}, func() {
		if more {
			a.node.Loop.After(scrubRest, func() { a.patrol(p) })
			return
		}
		if a.scrubbing = false; a.ending {
			return
		}
		a.failed(0, err)
		if news := without(p.Damaged, a.suspect); len(news) > 0 {
			a.distrust(p.Rot[0], news, p.Rot...)
		}
		a.alarm.In(scrubRest)
	})
}
