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

	for _, node := range append(w.Nodes(north), w.Nodes(west)...) {
		w.restart(node)
	}
	shell = reboot()
	move(g.desktop, south)
	require.True(t, hasTablet(shell))
}
