//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASleeperPassesBetweenTheReleases(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	install()
	d, operator := w.boot("ann", light()), w.on("north/1")
	operator.must("desktop", "sleep", d.name)
	for _, node := range w.Nodes(north) {
		w.hit(w.KillDaemon, node)()
		w.whole()
	}
	for _, to := range []string{"south", "north"} {
		operator.must("desktop", "wake", d.name)
		d.writes()
		operator.must("desktop", "sleep", d.name)
		operator.must("move", d.name, to)
	}
	operator.must("desktop", "wake", d.name)
	d.writes()
	require.Zero(t, d.reboots())
}
