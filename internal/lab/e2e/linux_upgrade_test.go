//go:build external

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

func TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	g := w.createLinux()
	hasTablet := func(shell *smallguest.Shell) bool {
		devices, err := shell.Run("cat /sys/class/input/event*/device/name")
		require.NoError(t, err)
		return strings.Contains(devices, "Virtio Tablet")
	}
	hasAgentsPort := func(shell *smallguest.Shell) bool {
		said, err := shell.Run("[ -e /sys/bus/pci/devices/0000:00:0b.0 ] && echo found || true")
		require.NoError(t, err)
		return strings.TrimSpace(said) == "found"
	}
	reboot := func() *smallguest.Shell {
		w.must("desktop", "stop", g.name)
		w.must("desktop", "start", g.name)
		return g.login()
	}
	shell := g.login()
	viewer := newVNC(g.user.connect(g.name, "--follow=false", "--service", "vnc").open())
	viewer.send([]byte{2, 0, 0, 1}, int32(keyPositions))
	install()
	for _, node := range w.Nodes(south) {
		w.restart(node)
	}
	for _, to := range []string{"south", "west", "south"} {
		move(g.desktop, to)
		require.True(t, hasTablet(shell))
		viewer.press('x')
		_, err := viewer.frame()
		require.NoError(t, err)
	}

	shell = reboot()
	move(g.desktop, north)
	require.True(t, hasTablet(shell))
	require.True(t, hasAgentsPort(shell))
	created := func(name string) string {
		w.on("south/1").must("desktop", "create", name, "--image", "small", "--site", "south", "--memory", "160MiB")
		return w.desktop(name).show().GetProcessor()
	}
	w.on("south/1").must("image", "push", "small", "--site", "south")
	require.Equal(t, "x86-64-v3", created("early"))
	w.must("move", "early", "west")
	w.must("desktop", "stop", "early", "--force")

	for _, node := range append(w.Nodes(north), w.Nodes(west)...) {
		w.restart(node)
	}
	w.upgraded()
	w.must("desktop", "set", "early", "--processor", "x86-64-v2")
	move(g.desktop, south)
	shell = reboot()
	move(g.desktop, north)
	require.True(t, hasTablet(shell))
	require.True(t, hasAgentsPort(shell))
	require.Equal(t, "x86-64-v3", created("late"))
}
