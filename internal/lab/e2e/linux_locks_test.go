//go:build external

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestARestartInPlaceTurnsOffACapsLockThatHasNoLight(t *testing.T) {
	const capsLock, enter = 0xffe5, 0xff0d
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	console := g.console.open()
	types := func(keys ...rune) (*smallguest.Shell, string) {
		shell, err := smallguest.Login(console)
		require.NoError(t, err)
		_, err = shell.Run(`for light in /sys/class/leds/*capslock/trigger; do echo none >$light; done; exec 3</dev/tty1`) // as on Debian's text console
		require.NoError(t, err)
		viewer := newVNC(g.user.connect(g.name, "--follow=false", "--service", "vnc").open())
		for _, key := range append(keys, enter) {
			viewer.press(key)
		}
		line, err := shell.Run("head -n 1 <&3")
		require.NoError(t, err)
		return shell, strings.TrimSpace(line)
	}
	shell, typed := types(capsLock, 'A')
	require.Equal(t, "A", typed)
	require.NoError(t, shell.Type("reboot -f"))
	_, typed = types('a')
	require.Equal(t, "a", typed)
}
