package follow

import (
	"context"
	"errors"
	"net"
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

func TestAUserWhoReachesNoNodeIsToldWhyOnceAndSoon(t *testing.T) {
	refusal := errors.New("the proxy answers 407")
	told := func(results ...error) (events []Event) {
		synctest.Test(t, func(t *testing.T) {
			var result error
			s := &Session{cfg: Config{Notify: func(e Event) { events = append(events, e) }}}
			dial := s.tellIfUnreached(func(context.Context, string, string) (net.Conn, error) {
				time.Sleep(3 * time.Second)
				return nil, result
			})
			for _, result = range results {
				_, err := dial(t.Context(), "tcp", "")
				require.Equal(t, result, err)
			}
		})
		return events
	}
	require.Equal(t, []Event{{Kind: Unreached, Err: refusal}}, told(refusal, refusal, refusal))
	require.Empty(t, told(refusal, nil, refusal))
}
