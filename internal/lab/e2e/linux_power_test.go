//go:build external

package e2e

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestALinuxGuestShutsDownAndStaysOff(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(shaped(1000))
	becomes := func(state apiv1.DesktopState) {
		g.eventually(func(c *assert.CollectT) { assert.Equal(c, state, g.show().GetState()) })
	}
	rebooted := func() bool { return slices.ContainsFunc(g.show().GetStalls(), (*apiv1.Stall).GetRebooted) }

	t.Log("a stop keeps what was only in the guest's cache, and its user cannot undo it")
	_, err := g.login().Run(`exec 3</dev/vda; echo cached | dd of=/dev/vda bs=4k seek=17000 conv=sync`)
	require.NoError(t, err)
	require.Contains(t, g.must("desktop", "stop", g.name), "is stopped")
	require.Contains(t, g.user.fails(refused, "desktop", "start", g.name), "only an operator")
	g.must("desktop", "start", g.name)
	shell := g.login()
	output, err := shell.Run(`dd if=/dev/vda bs=4k skip=17000 count=1 | head -n 1; kill $(cat /tmp/button.pid)`)
	require.NoError(t, err)
	require.Contains(t, output, "cached")

	t.Log("a guest that ignores its button runs on")
	require.Regexp(t, "still runs after 1s.*--force", g.fails(refused, "desktop", "stop", g.name, "--timeout", "1s"))

	t.Log("it powers off, and stays off through a move")
	require.NoError(t, shell.Type("poweroff -f"))
	becomes(apiv1.DesktopState_DESKTOP_STATE_STOPPED)
	move(g.desktop, south)
	g.console.says("it has powered off")
	require.True(t, g.show().GetPoweredOff())

	t.Log("a new connection starts it")
	g.login()
	require.False(t, rebooted())

	t.Log("a move across which it reboots says so")
	g.must("moves", "pause", "--reason", "to hold the move")
	id := request(g.desktop, north)
	for _, q := range g.qemusOn(g.host()) {
		require.NoError(t, syscall.Kill(q.pid, syscall.SIGKILL))
	}
	g.eventually(func(c *assert.CollectT) { assert.True(c, rebooted()) })
	g.must("moves", "resume")
	require.Contains(t, g.must("move", "watch", g.name, "--id", id), "rebooted during the move")
	require.Nil(t, move(g.desktop, south).GetReboot())

	require.Contains(t, g.must("desktop", "stop", g.name, "--force"), "is stopped")
}
