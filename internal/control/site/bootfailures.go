package site

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A boot that keeps failing, for whatever reason, raises an alarm and goes to another node (D6).
const (
	// A process that ends within bootedAfter is a failed boot, and crashLoop of those in a row are no accident.
	bootedAfter = 10 * time.Second
	crashLoop   = 4

	// A node tries for bootsFor. The last that can tries for lastBootsFor, before the others have another turn.
	bootsFor     = 10 * time.Second
	lastBootsFor = time.Minute
)

// bootFailures are those of a desktop in a row, at this node.
type bootFailures struct {
	count int
	ended bool // one of them was a process that had begun
	since clock.Time
	began clock.Time // when the last boot did, until its process has ended
}

func (f *bootFailures) add(now clock.Time) {
	if f.count++; f.count == 1 {
		f.since = now
	}
}

// noteExit follows the end of the desktop's process.
func (d *desktop) noteExit() {
	switch f, now := &d.failures, d.agent.now(); {
	case f.began == 0:
	case now.Sub(f.began) >= bootedAfter:
		*f = bootFailures{}
	default:
		f.began, f.ended = 0, true
		if f.add(now); d.bootsFail() {
			d.createAt = now.Add(2 * heldAfter) // so that the alarm shows
		}
	}
}

func (d *desktop) bootsFail() bool {
	return d.failures.count >= crashLoop || d.failures.count > 1 && d.trouble != nil
}

func (d *desktop) failingBoots() string {
	return fmt.Sprintf("its boots keep failing on %s, whose log says why", d.agent.cfg.Self.Node)
}

// crashLoop returns the ledger.Holdup's Loop. Once it has begun, only a process that lasts ends it, at whichever node.
func (d *desktop) crashLoop() string {
	switch f := d.failures; {
	case d.record.Stopped:
		return ""
	case d.machine != nil && (f.began == 0 || d.agent.now().Sub(f.began) >= bootedAfter):
		return ""
	case d.bootsFail() && f.ended && d.machine == nil && d.blank == nil:
		return d.failingBoots()
	}
	return d.record.CrashLoop()
}

// bootHangs reports whether a boot waits for its process or its replica while this node's disk does not answer. X8 then applies, as to a request.
func (d *desktop) bootHangs() bool {
	return !d.record.Started && d.record.HostedBy(d.agent.cfg.Self) && (d.creating || d.writer() == nil) && d.agent.vitals.monitor.DiskHangs()
}

func (d *desktop) givesUpBooting() bool {
	state, self, tried := d.agent.ledger, d.agent.cfg.Self.Node, d.agent.now().Sub(d.failures.since)
	if !d.bootsFail() || tried < bootsFor {
		return false
	}
	failed := []cluster.Node{self}
	if tried < lastBootsFor {
		failed = append(failed, d.record.Unbootable...)
	}
	return state.BootsElsewhere(d.record, failed...)
}
