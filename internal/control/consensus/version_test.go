package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestNoEntryOfAnOldVersionStaysInTheFile(t *testing.T) {
	g := newGroup(t, founded("a", "b", "c"))
	g.nodes["a"].stand()
	for _, entry := range []string{"old", "upgrade", "new"} {
		g.nodes["a"].Submit([]byte(entry))
		g.run(time.Second)
	}
	for _, n := range g.nodes {
		_, log, err := readLog(n.fs, "ledger")
		require.NoError(t, err)
		require.Equal(t, "old upgrade", string(log.snapshot.GetData()))
		require.Len(t, log.entries, 1)
	}
}

func TestACensusTellsWhetherTheFoundersAreAlike(t *testing.T) {
	for third, alike := range map[int]bool{4: true, 0: false, 5: false} {
		g := &group{t: t, site: founded("a", "b", "c"), now: clock.Time(time.Hour), nodes: map[cluster.Node]*testNode{}}
		g.newest = map[cluster.Node]int{"a": 4, "b": 4, "c": third}
		for _, name := range g.site.Nodes {
			g.start(name, memfs.New())
		}
		g.run(time.Second)
		require.NotEmpty(t, g.nodes["a"].Leader())
		require.Equal(t, alike, g.nodes["a"].Alike(), third)
	}
}
