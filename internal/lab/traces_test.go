package lab

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestATraceGivesTheSizesAndTheBaseImage(t *testing.T) {
	s, err := scenario.Parse([]byte(`site = [{name = "a"}, {name = "b", images = "stale"}]
group = [{name = "user", site = "a", profile = "p"}]
profile.p.trace = "t"`))
	require.NoError(t, err)
	plan, dir := s.Plan(), t.TempDir()
	_, err = openTraces(plan, "")
	require.ErrorContains(t, err, "--traces")
	_, err = openTraces(plan, dir)
	require.ErrorIs(t, err, os.ErrNotExist)

	const recorded = 8 << 20
	folder, raw := filepath.Join(dir, "t"), bytes.Repeat([]byte("recorded disk"), 1000)
	require.NoError(t, os.Mkdir(folder, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(folder, trace.BaseFile), raw, 0o600))
	w, err := trace.Create(folder, make([]byte, recorded), true)
	require.NoError(t, err)
	require.NoError(t, w.Close())
	traces, err := openTraces(plan, dir)
	require.NoError(t, err)
	defer traces.close()
	p := plan.Desktops[0].Profile
	require.EqualValues(t, page.Size+recorded, p.MemoryBytes()-int64(service.Size(apps.All(), p.MemoryBytes())))
	require.EqualValues(t, 4*page.Size, p.DiskBytes())
	require.Zero(t, p.OverlayMiB+p.DiskWriteKiBS)

	built, err := buildImages(t.Context(), plan, traces, t.TempDir())
	require.NoError(t, err)
	current, old := traces.baseOf(plan, s.Sites[0], p), traces.baseOf(plan, s.Sites[1], p)
	require.Equal(t, current.name(), old.name())
	require.NotEqual(t, built.layers[current], built.layers[old])
	library, err := image.OpenLibrary(t.TempDir(), built.folders[scenario.AllImages]...)
	require.NoError(t, err)
	disk, err := library.Open([]page.Hash{built.layers[current]})
	require.NoError(t, err)
	raw, block := append(raw, make([]byte, page.Size)...), make([]byte, page.Size)
	for n := range page.Number(4) {
		require.NoError(t, disk.Read(n, block))
		require.Equal(t, page.At(raw, int(n)), block)
		require.Equal(t, current.print(n), probe.Fingerprint(block))
	}
}
