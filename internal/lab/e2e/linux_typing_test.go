//go:build external

package e2e

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestNoKeyOrClickIsLostWhileAGuestGetsNoCore(t *testing.T) {
	const enter, pointerEvent, clicks, stall = 0xff0d, 5, 30, time.Second
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	shell := g.login()
	_, err := shell.Run(`exec 3</dev/tty1 4</dev/input/$(grep -l Tablet /sys/class/input/event*/device/name | cut -d/ -f5); (cat <&4 >/tmp/tablet &)`)
	require.NoError(t, err)
	viewer := newVNC(g.user.connect(g.name, "--follow=false", "--service", "vnc").open())

	starved := g.qemusOn(g.host())[0]
	starve := func(input func()) {
		testbed.StopProcesses(starved.pid)
		input()
		time.Sleep(stall)
		require.NoError(t, syscall.Kill(starved.pid, syscall.SIGCONT))
	}
	text := strings.Repeat("the quick brown fox jumps over the lazy dog.", 3)
	starve(func() {
		for _, key := range append([]rune(text), enter) {
			viewer.press(key)
		}
	})
	line, err := shell.Run("head -n 1 <&3")
	require.NoError(t, err)
	require.Equal(t, text, strings.TrimSpace(line))

	starve(func() {
		for range clicks {
			viewer.send([6]byte{pointerEvent, 1}, [6]byte{pointerEvent})
		}
	})
	g.eventually(func(c *assert.CollectT) {
		presses, err := shell.Run("od -An -v -w24 -tu2 /tmp/tablet | grep -c ' 1 *272 *1 '") // of BTN_LEFT
		assert.NoError(c, err)
		assert.Equal(c, strconv.Itoa(clicks), strings.TrimSpace(presses))
	})
}
