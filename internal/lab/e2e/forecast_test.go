//go:build long || external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// foresee forecasts a move and then makes it. The log has both, side by side.
func foresee[Target ~string](d *desktop, to Target) (*apiv1.ForecastMoveResponse, *apiv1.Move) {
	d.t.Helper()
	f := decode(d.on(desk), new(apiv1.ForecastMoveResponse), "move", d.name, string(to), "--dry-run")
	m := move(d, to)
	d.t.Logf("to %s, forecast and real: %d and %d bytes, %v and %v, freeze %v and %v", to, f.GetBytes(), m.GetBytesSent(),
		f.GetDuration().AsDuration(), m.GetEnded().AsTime().Sub(m.GetRequested().AsTime()), f.GetFreeze().AsDuration(), m.GetFreeze().AsDuration())
	return f, m
}

func TestADryRunForecastsAMoveAndChangesNothing(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, north, south)
	d := w.boot("alice", dense(8))
	before := d.show()
	require.Regexp(t, `(?s)to send +8\.\d MiB.*layers to fetch.*freeze`, w.must("move", "alice", "south", "--dry-run"))
	require.Contains(t, w.must("move", "alice", "north", "--dry-run"), "already at north")
	require.Empty(t, d.show().GetMoves())
	require.Equal(t, before.GetEpoch(), d.show().GetEpoch())
	require.Len(t, d.runs(), 1)
	for _, node := range w.Nodes(south) {
		require.Empty(t, w.list(node, "desktops", "standbys", "layers"))
	}

	f, m := foresee(d, south)
	require.InEpsilon(t, m.GetBytesSent(), f.GetBytes(), 0.1)
	d.standsBy(north)
	f, _ = foresee(d, north)
	require.Less(t, f.GetBytes(), little)
	require.Zero(t, f.GetLayerBytes())
	require.Equal(t, cluster.Node(f.GetHost()), d.host())

	w.must("moves", "pause", "--site", "west")
	w.must("desktop", "stop", "alice")
	require.Regexp(t, "would wait +moves are paused at site west", w.must("move", "alice", "west", "--dry-run"))
	w.must("site", "drain", "west", "--detach")
	require.Contains(t, w.fails(refused, "move", "alice", "west", "--dry-run"), "would be refused: site west is being drained")
}

func TestADryRunRefusesARunaway(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "south", "--mbit", "2")
	p := dense(8)
	p.DirtyMiBS, p.HotPercent, p.RewritePercent, p.RewriteMix = 4, 0, 100, workload.Mix{Random: 100}
	d := w.boot("builder", p)
	require.Regexp(t, "would be refused: it (cannot|would not) converge", w.fails(refused, "move", "builder", "south", "--dry-run"))
	require.Empty(t, d.show().GetMoves())
}

// list returns what lies in some folders of a node's data.
func (w *world) list(node cluster.Node, folders ...string) (paths []string) {
	for _, folder := range folders {
		found, err := filepath.Glob(filepath.Join(w.nodes[node].DataDir, folder, "*"))
		require.NoError(w.t, err)
		paths = append(paths, found...)
	}
	return paths
}
