package ledger

import (
	"maps"
	"slices"
	"time"
)

// Tokens, revocations and barred credentials are forgotten once they have expired. A site's nodes usually share a time server,
// so all their dates can be ahead together. The ledger therefore keeps a date of its own, which moves only as fast as their monotonic clocks.

// CountTimeEvery is how often that date moves.
const CountTimeEvery = countEvery

// catchUp is the part by which it may outrun those clocks, to make up for time in which nobody counted.
const catchUp = 16

// Counted is that date, and the entry that last moved it.
type Counted struct {
	Date  time.Time
	Index uint64
}

func (t *txn) beginCounting() {
	if t.Version >= Version7 && t.Revoked.Counted.Index == 0 {
		t.Revoked.Counted = Counted{t.now, t.Index}
	}
}

// CountTime is a node's word that so much time has passed since it first saw the date of an entry.
type CountTime struct {
	Seen   uint64
	Passed time.Duration
}

func (CountTime) needs() int { return Version7 }

func (c CountTime) apply(t *txn) error {
	counted := &t.Revoked.Counted
	if counted.Index != c.Seen {
		return ErrStale
	}
	t.beginCounting()
	step := min(c.Passed+c.Passed/catchUp, t.now.Sub(counted.Date))
	*counted = Counted{counted.Date.Add(max(step, 0)), t.Index}
	return nil
}

// surelyPast returns a date that two nodes' clocks have reached, and the ledger's own. Only that lets anything be forgotten.
func (t *txn) surelyPast() time.Time {
	if t.Version < Version5 {
		return t.now
	}
	t.beginCounting()
	t.Revoked.Dates = with(t.Revoked.Dates, t.by.Node, t.now)
	dates := slices.SortedFunc(maps.Values(t.Revoked.Dates), time.Time.Compare)
	if len(dates) < 2 {
		return time.Time{}
	}
	past := dates[len(dates)-2]
	if counted := t.Revoked.Counted.Date; t.Version >= Version7 && counted.Before(past) {
		return counted
	}
	return past
}
