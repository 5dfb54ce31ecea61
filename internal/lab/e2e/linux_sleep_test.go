//go:build external

package e2e

import (
	"bufio"
	"context"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAUsersConnectionWakesAGuestThatHasSuspendedItself(t *testing.T) {
	takeTurn(t)
	s := emptyWorld(t).bootServer(testbed.Options{Sites: threeSites(), Loopback: true})
	require.Equal(t, "1", s.run("sleep 1; echo freeze >/sys/power/state; cat /sys/power/suspend_stats/success"), "a client that only waits")

	// This time no connection is open. The card is down meanwhile, since Linux 6.1 may crash if it sends just as it suspends.
	console := s.user.connect(s.name, "--follow=false", "--service", "console").open()
	_, err := io.WriteString(console, "ip link set eth0 down; echo aslee''p; echo freeze >/sys/power/state; touch /tmp/woken; ip link set eth0 up\n")
	require.NoError(t, err)
	for lines := bufio.NewScanner(console); !strings.Contains(lines.Text(), "asleep"); {
		require.True(t, lines.Scan(), lines.Err())
	}
	s.eventually(func(c *assert.CollectT) { assert.Contains(c, s.run("ls /tmp"), "woken") })
}

func TestTypingAtItsConsoleWakesAGuest(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	shell := g.login()
	require.NoError(t, shell.Type("until echo freeze >/sys/power/state; do :; done; echo has slept"))
	var typing sync.WaitGroup
	defer typing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	typing.Go(func() {
		for clock.Sleep(ctx, poll) == nil {
			_ = shell.Type("") // the reader fails too
		}
	})
	for line := ""; !strings.HasSuffix(line, "has slept"); {
		var err error
		line, err = shell.Line()
		require.NoError(t, err)
	}
}
