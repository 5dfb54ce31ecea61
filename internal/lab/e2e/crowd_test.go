//go:build long || external

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// This is scenarios/stampede.toml at a size that two cores can take.
func TestACrowdOfRequestsArrivesAndRebootsNobody(t *testing.T) {
	const crowd, watchersEach = 60, 8
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Env: []string{standin.ShareVariable + "=1"}})
	quiet := light()
	quiet.DirtyMiBS, quiet.DiskWriteKiBS, quiet.DiskReadKiBS = 0.02, 4, 1
	var desktops []*desktop
	for i := range crowd {
		desktops = append(desktops, w.boot(fmt.Sprint("commuter-", i), quiet))
	}

	api, ctx := w.at("north/1"), t.Context()
	var users errgroup.Group
	for _, d := range desktops {
		id := client.NewID()
		for range watchersEach { // each repeats the request, as an impatient client does
			users.Go(func() error {
				if _, err := api.RequestMove(ctx, &apiv1.RequestMoveRequest{Id: id, Name: d.name, To: string(south)}); err != nil {
					return err
				}
				m, err := api.FollowMove(ctx, d.name, id, nil)
				if err == nil && m.GetState() != arrived {
					err = fmt.Errorf("the move of %s ended as %v: %s", d.name, m.GetState(), m.GetReason())
				}
				return err
			})
		}
	}
	require.NoError(t, users.Wait())
	for _, d := range desktops {
		require.Zero(t, d.reboots(), d.name)
		d.judge()
	}
}
