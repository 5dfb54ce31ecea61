package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestANodeWhoseClockIsBehindTakesNoExpiredToken(t *testing.T) {
	play(t, func(s stage) {
		s.node("b/1").skew, s.node("c/2").skew = -week, week
		_, expired := pki.NewUserToken(wall(s.now))
		_, live := pki.NewUserToken(wall(s.now).Add(time.Hour))
		s.run(3 * time.Second)
		for _, n := range []*node{s.node("b/1"), s.node("c/1")} {
			require.ErrorIs(s, n.daemon.agent.Access().CheckToken("", expired, 0), pki.ErrExpired)
			require.NoError(s, n.daemon.agent.Access().CheckToken("", live, 0), "one clock that is ahead ends no token at other nodes")
		}
	})
}
