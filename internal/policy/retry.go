package policy

import (
	"cmp"
	"time"
)

// A Failure is how a transfer broke off.
type Failure uint8

// The failures.
const (
	Broken   Failure = iota // trying again may help
	Held                    // an operator holds transfers up at the receiver's site
	Declined                // for good
)

// Retries judges a run of failed transfers. Its zero value has seen none.
type Retries struct {
	since time.Time // with nothing sent
	sent  int64
	wait  time.Duration

	least     int // pages that the receiver has lacked as a session began, plus one
	fruitless int // transfers that have sent something since that fell
	barren    time.Time
}

func (r *Retries) note(now time.Time, failure Failure, sent int64) {
	if failure == Held {
		*r = Retries{}
	} else if sent > r.sent || r.Shuns() {
		r.fruitless, r.barren = r.fruitless+1, cmp.Or(r.barren, now)
	}
	if r.since.IsZero() || sent > r.sent {
		if r.since, r.sent = now, sent; r.fruitless <= shunAfter {
			r.wait = retryAtFirst / 2
		}
	}
	r.wait = min(2*r.wait, retryAtMost)
}

// Lacks says how many pages the receiver lacked as a move's session began. Only a fall in that shows that it keeps what it is sent.
func (r *Retries) Lacks(pages int) {
	if r.least == 0 || pages+1 < r.least-r.least/100 {
		r.least, r.fruitless, r.barren = pages+1, 0, time.Time{}
	}
}

// Failing reports whether a transfer has broken off.
func (r *Retries) Failing() bool { return !r.since.IsZero() }

// Shuns reports whether so many transfers have been fruitless that the next should go to another node.
func (r *Retries) Shuns() bool { return r.fruitless >= shunAfter }

// Queued says that the transfer has waited so long for its turn on a link that works. That is no time spent failing.
func (r *Retries) Queued(d time.Duration) {
	if !r.since.IsZero() {
		r.since = r.since.Add(d)
	}
}

// Unheard says how long the source has heard from no other site. A move waits for as long as it has no WAN, and then has all its time again.
func (r *Retries) Unheard(now time.Time, silence time.Duration) {
	if silence > cutOffAfter {
		r.since, r.fruitless, r.barren = now, 0, time.Time{}
	}
}

// Move returns when to try a move again that has sent so many bytes in all, or that it should be given up.
func (r *Retries) Move(now time.Time, failure Failure, sent int64) (wait time.Duration, giveUp bool) {
	if r.note(now, failure, sent); failure == Held {
		return retryAtMost, false
	}
	return r.wait, failure == Declined || now.Sub(r.since) > giveUpAfter || r.fruitless >= mostFruitless && now.Sub(r.barren) > fruitlessFor
}

// Refresh returns when to try a copy ahead again.
func (r *Retries) Refresh(now time.Time, failure Failure, sent int64) time.Duration {
	r.fruitless = 0 // a copy ahead is never given up
	switch r.note(now, failure, sent); failure {
	case Held:
		return heldFor
	case Declined:
		return declinedFor
	}
	return min(now.Sub(r.since)/4, declinedFor) + retryAtMost
}

// Waited returns how much of the wait that a request claims should count. No claim makes a move starved.
func (s Scale) Waited(claimed time.Duration) time.Duration {
	return min(max(claimed, 0), s.Clock(overdueAfter))
}
