//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASleeperDoesNotMoveToASiteOfTheLastRelease(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	install()
	d, operator := w.boot("ann", light()), w.on("north/1")
	for i, node := range w.Nodes(north) {
		if i == 1 {
			operator.fails(refused, "desktop", "sleep", d.name)
		}
		w.hit(w.KillDaemon, node)()
		w.whole()
	}
	operator.must("desktop", "sleep", d.name) // its process is the last release's
	require.Contains(t, operator.run("move", d.name, "south").stderr, "wake it first")
	operator.must("desktop", "wake", d.name)
	operator.must("move", d.name, "south")
	d.writes()
	require.Zero(t, d.reboots())
}
