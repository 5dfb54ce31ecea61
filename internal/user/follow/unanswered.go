package follow

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// unansweredAfter leaves a sleeping guest the time to be woken.
	unansweredAfter = 10 * time.Second

	unansweredEvery = time.Minute // at most, however many connections wait
)

// tellIfUnanswered tells the user of a connection to a port that is still waiting after a while, though the desktop itself answers.
func (s *Session) tellIfUnanswered(silence func() time.Duration) (stop func() bool) {
	return time.AfterFunc(unansweredAfter, func() {
		now, told := clock.Now(), s.unanswered.Load()
		if silence() < silentAfter && (told == 0 || now.Sub(clock.Time(told)) >= unansweredEvery) && s.unanswered.CompareAndSwap(told, int64(now)) {
			s.notify(Event{Kind: Unanswered})
		}
	}).Stop
}
