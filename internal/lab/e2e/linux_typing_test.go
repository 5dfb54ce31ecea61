//go:build external

package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestNoKeyIsLostWhileAGuestGetsNoCore(t *testing.T) {
	const enter, stall = 0xff0d, time.Second
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	shell := g.login()
	_, err := shell.Run("exec 3</dev/tty1")
	require.NoError(t, err)
	viewer := newVNC(g.user.connect(g.name, "--follow=false", "--service", "vnc").open())

	starved := g.qemusOn(g.host())[0]
	testbed.StopProcesses(starved.pid)
	text := strings.Repeat("the quick brown fox jumps over the lazy dog.", 3)
	for _, key := range append([]rune(text), enter) {
		viewer.press(key)
	}
	time.Sleep(stall)
	require.NoError(t, syscall.Kill(starved.pid, syscall.SIGCONT))

	line, err := shell.Run("head -n 1 <&3")
	require.NoError(t, err)
	require.Equal(t, text, strings.TrimSpace(line))
}
