//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestAUsersDiskIsNotPublishedByItsHash(t *testing.T) {
	w := onLoopback(t)
	disk := w.write("own.raw", noise(mib/16))
	d := decode(w.on(desk), new(apiv1.Desktop), "desktop", "import", "alice", disk, "--format", "raw", "--site", "north", "--memory", "1MiB")
	for _, site := range []string{"north", "south"} {
		require.Contains(t, w.fails(refused, "image", "stack", "--name", "leak", "--site", site, d.GetLayers()[0]), "is a user's disk")
	}
	_, err := w.api.RecordImage(w.soon(), &apiv1.RecordImageRequest{Image: &apiv1.Image{Name: "leak", Site: "south", Layers: d.GetLayers(), SizeBytes: d.GetDiskBytes()}})
	require.ErrorContains(t, err, "is a user's disk")

	w.must("image", "import", disk, "--format", "raw", "--name", "shared", "--site", "west")
	w.must("image", "stack", "--name", "again", "--site", "south", d.GetLayers()[0])
}
