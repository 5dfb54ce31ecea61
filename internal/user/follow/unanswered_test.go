package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAUserIsToldOnceOfAGuestThatAnswersNoConnection(t *testing.T) {
	told := func(silence, waited time.Duration) (events int) {
		synctest.Test(t, func(*testing.T) {
			s := &Session{cfg: Config{Notify: func(Event) { events++ }}}
			for range 3 {
				defer s.tellIfUnanswered(func() time.Duration { return silence })()
			}
			time.Sleep(waited)
			synctest.Wait()
		})
		return events
	}
	require.Equal(t, 1, told(0, unansweredAfter))
	require.Zero(t, told(0, unansweredAfter-1))
	require.Zero(t, told(silentAfter, unansweredAfter), "a desktop's own silence has its own reason")
}
