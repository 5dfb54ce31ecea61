//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAUsersConnectionWakesAGuestThatHasSuspendedItself(t *testing.T) {
	takeTurn(t)
	s := emptyWorld(t).bootServer(testbed.Options{Sites: threeSites(), Loopback: true})
	// It sleeps again if the end of this session wakes it.
	s.run(`(while :; do sleep 2; echo freeze >/sys/power/state; done) </dev/null >/dev/null 2>&1 &`)
	s.eventually(func(c *assert.CollectT) {
		require.NotEqual(c, "0", s.run("cat /sys/power/suspend_stats/success"))
	})
}
