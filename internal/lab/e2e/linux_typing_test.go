//go:build external

package e2e

import (
	"fmt"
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

	const left, right = 0, 1
	click := func(button, times int) {
		for range times {
			viewer.send([6]byte{pointerEvent, 1 << (2 * button)}, [6]byte{pointerEvent})
		}
	}
	presses := func(c require.TestingT, button int) int {
		said, err := shell.Run(fmt.Sprintf("od -An -v -w24 -tu2 /tmp/tablet | grep ' 1 *%d *1 ' | wc -l", 272+button)) // from BTN_LEFT
		require.NoError(c, err)
		count, err := strconv.Atoi(strings.TrimSpace(said))
		require.NoError(c, err)
		return count
	}
	starve(func() { click(left, clicks) })
	g.eventually(func(c *assert.CollectT) { assert.Equal(c, clicks, presses(c, left)) })

	// Masking the tablet's interrupts stands for processors that stall while the rest of QEMU runs. Motion alone would fill its queue too.
	const setMSIX = `printf '\%o' | dd of=/sys/bus/pci/devices/0000:00:0a.0/config bs=1 seek=155`
	_, err = shell.Run(fmt.Sprintf(setMSIX, 0xc0))
	require.NoError(t, err)
	for x := range byte(clicks) {
		viewer.send([6]byte{pointerEvent, 0, 0, x})
		time.Sleep(stall / clicks)
	}
	click(left, clicks)
	click(right, 1) // which marks the end
	time.Sleep(2 * stall)
	_, err = shell.Run(fmt.Sprintf(setMSIX, 0x80))
	require.NoError(t, err)
	g.eventually(func(c *assert.CollectT) { assert.Equal(c, 1, presses(c, right)) })
	require.Equal(t, 2*clicks, presses(t, left))
}
