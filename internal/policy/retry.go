package policy

import "time"

// A Failure is how a transfer broke off.
type Failure uint8

// The failures.
const (
	Broken   Failure = iota // trying again may help
	Held                    // an operator holds transfers up at the receiver's site
	Declined                // for good
)

// Retries times a run of failed transfers in which nothing was sent. Its zero value has seen none.
type Retries struct {
	since time.Time
	sent  int64
	wait  time.Duration
}

func (r *Retries) note(now time.Time, failure Failure, sent int64) {
	if r.since.IsZero() || sent > r.sent || failure == Held {
		*r = Retries{since: now, sent: sent, wait: retryAtFirst / 2}
	}
	r.wait = min(2*r.wait, retryAtMost)
}

// Queued says that the transfer has waited so long for its turn on a link that works. That is no time spent failing.
func (r *Retries) Queued(d time.Duration) {
	if !r.since.IsZero() {
		r.since = r.since.Add(d)
	}
}

// Move returns when to try a move again that has sent so many bytes in all, or that it should be given up.
func (r *Retries) Move(now time.Time, failure Failure, sent int64) (wait time.Duration, giveUp bool) {
	if r.note(now, failure, sent); failure == Held {
		return retryAtMost, false
	}
	return r.wait, failure == Declined || now.Sub(r.since) > giveUpAfter
}

// Refresh returns when to try a copy ahead again.
func (r *Retries) Refresh(now time.Time, failure Failure, sent int64) time.Duration {
	switch r.note(now, failure, sent); failure {
	case Held:
		return heldFor
	case Declined:
		return declinedFor
	}
	return min(now.Sub(r.since)/4, declinedFor) + retryAtMost
}
