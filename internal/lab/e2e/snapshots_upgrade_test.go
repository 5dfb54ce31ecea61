//go:build external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotsAreReadWhileTheirDesktopIsAtASiteOfTheLastRelease(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	install()
	for _, node := range w.Nodes(north) {
		w.restart(node)
	}
	w.whole()
	here, out := w.on("north/1"), filepath.Join(w.dir, "out.raw")
	bob := w.idle("bob")
	here.must("snapshot", "take", "bob", "before")
	move(bob, south)

	require.Contains(t, here.must("snapshot", "list", "bob"), "before")
	here.must("desktop", "export", "bob@before", out)
	require.Equal(t, baseImage(baseKey), w.read(out))
	w.on("south/1").must("desktop", "export", "bob@before", out+".2")
	require.Equal(t, baseImage(baseKey), w.read(out+".2"))
}
