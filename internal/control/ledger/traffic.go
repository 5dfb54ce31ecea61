package ledger

import (
	"slices"
	"time"
)

// keptTraffic is two days of a busy uplink's minutes.
const keptTraffic = 2880

// Traffic is what the site's uplink carried in one period. A period in which it was idle has none.
type Traffic struct {
	_       struct{} `cbor:",toarray"`
	Start   int64    // in Unix ms
	Length  time.Duration
	In, Out Carried
}

// Began returns the start of the period.
func (t Traffic) Began() time.Time { return time.UnixMilli(t.Start) }

// Carried is one direction's part of a Traffic.
type Carried struct {
	_                   struct{}      `cbor:",toarray"`
	Moves, Ahead, Users int64         // bytes
	Capacity            int64         // bytes a second, as last estimated
	Full                time.Duration // for how long it had no room left
	Queue               int           // the most moves that had bytes to send at once
}

// Add counts a later part of the period.
func (c *Carried) Add(more Carried) {
	c.Moves, c.Ahead, c.Users = c.Moves+more.Moves, c.Ahead+more.Ahead, c.Users+more.Users
	c.Capacity, c.Full, c.Queue = more.Capacity, c.Full+more.Full, max(c.Queue, more.Queue)
}

// RecordTraffic adds to a period's traffic. The node that schedules the uplink proposes it.
type RecordTraffic struct{ Traffic Traffic }

func (RecordTraffic) needs() int { return timelinesSince }

func (c RecordTraffic) apply(t *txn) error {
	if i := len(t.Traffic) - 1; i >= 0 && t.Traffic[i].Start == c.Traffic.Start {
		t.Traffic[i].In.Add(c.Traffic.In)
		t.Traffic[i].Out.Add(c.Traffic.Out)
	} else {
		t.Traffic = keepLast(append(t.Traffic, c.Traffic), keptTraffic)
	}
	return nil
}

// TrafficBetween returns a copy of the periods that overlap a span of time.
func (s *State) TrafficBetween(since, until time.Time) []Traffic {
	return slices.DeleteFunc(slices.Clone(s.Traffic), func(t Traffic) bool {
		return !t.Began().Add(t.Length).After(since) || !t.Began().Before(until)
	})
}
