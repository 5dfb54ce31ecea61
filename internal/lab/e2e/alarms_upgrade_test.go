//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAlarmsOfBothReleasesShowThroughEither(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	install()
	for _, node := range w.Nodes(north) {
		w.hit(w.KillDaemon, node)()
		w.whole()
	}
	for _, site := range []string{"north", "south"} {
		w.must("moves", "pause", "--site", site)
	}
	for _, through := range []shell{w.on("north/1"), w.on("south/1")} {
		require.Regexp(t, "ALARM north: moves are paused.*\nALARM south: moves are paused.*\n +moves-left-paused ", through.must("status"))
	}
}
