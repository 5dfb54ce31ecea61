package ledger

import (
	"maps"
	"slices"
	"time"
)

// The nodes of a site usually share a time server, so two of them can be wrong about the date together.
// A deleted desktop's time is therefore also counted down by their monotonic clocks, which no one sets.

// countEvery is the most time that goes uncounted when all of a site's daemons restart.
const countEvery = time.Hour

// A Count is what is left of a deleted desktop's time.
type Count struct {
	Since uint64 // the entry with which it began; zero for a deletion from before GuardedSince
	Left  time.Duration
}

// Due reports whether a node that has seen the count unchanged for so long should say so.
func (c Count) Due(passed time.Duration) bool {
	return c.Since == 0 || c.Left > 0 && passed >= min(c.Left, countEvery)
}

// beginCount returns a count that has the given time left.
func (t *txn) beginCount(left time.Duration) Count {
	if t.Version < GuardedSince {
		return Count{}
	}
	return Count{t.Index, max(left, 0)}
}

// Counting returns the deleted desktops, sorted, if the site counts their time.
func (s *State) Counting() []string {
	if s.Version < GuardedSince {
		return nil
	}
	return slices.Sorted(maps.Keys(s.deleted))
}

// CountDown is a node's word that so much time has passed since it first saw a deleted desktop's count.
type CountDown struct {
	Name   string
	Seen   Count
	Passed time.Duration
}

func (CountDown) needs() int { return GuardedSince }

func (c CountDown) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		if d.Deletion == nil || d.Deletion.Count != c.Seen {
			return ErrStale
		}
		if d.Deletion = new(*d.Deletion); c.Seen.Since == 0 {
			d.Deletion.Count = t.beginCount(min(d.Deletion.Until.Sub(t.now), d.Deletion.For))
		} else {
			d.Deletion.Count.Left = max(c.Seen.Left-c.Passed, 0)
		}
		return nil
	})
}

// Ends returns when the desktop will be erased, as well as a node whose clock shows now can tell.
func (d *Deletion) Ends(now time.Time) time.Time {
	if soonest := now.Add(d.Count.Left - countEvery); d.Count.Left > countEvery && soonest.Sub(d.Until) > dateSlack {
		return soonest
	}
	return d.Until
}
