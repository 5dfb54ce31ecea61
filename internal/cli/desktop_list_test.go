package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

type fleet struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	list apiv1.ListDesktopsResponse
}

func (f *fleet) ListDesktops(context.Context, *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	return &f.list, nil
}

func BenchmarkListOf50000Desktops(b *testing.B) {
	f, nodes, file := new(fleet), apitest.NewCluster(b), filepath.Join(b.TempDir(), "client.toml")
	for i := range 50_000 {
		name, site := fmt.Sprint("desktop-", i), fmt.Sprint("site-", i%100)
		f.list.Desktops = append(f.list.Desktops, &apiv1.Desktop{
			Name: name, State: apiv1.DesktopState_DESKTOP_STATE_RUNNING, User: name, Epoch: 3, Site: site, Host: site + "/1", MemoryBytes: 8 << 30, Image: "office", Guest: "qemu",
		})
	}
	nodes.Add("site-0/1", f)
	settings, err := toml.Marshal(nodes.Settings)
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(file, settings, 0o600))
	out, err := os.Create(os.DevNull)
	require.NoError(b, err)
	defer out.Close()
	for b.Loop() {
		require.Zero(b, Run(b.Context(), []string{"desktop", "list", "--client", file}, out, os.Stderr))
	}
}
