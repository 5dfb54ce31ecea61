package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestALateNodeRevivesNoTokenFromBeforeAnUpgrade(t *testing.T) {
	standing := func(copiesFoundAfter cluster.Node) Standing {
		f := annsFixture(t)
		f.Version, f.Directory.Sites = Version4, []cluster.Site{f.Site}
		old := f.issue(0)
		f.coldStart()
		for _, node := range []cluster.Node{"a/1", "a/2", "a/3"} {
			by := cluster.Member{Node: node, Incarnation: cluster.Incarnation(f.Index + 1)}
			f.commit(batch{By: by, Daemon: f.Index + 1, After: f.Nodes[node].Joined, Memory: f.memory, Version: Version5})
			if node == copiesFoundAfter {
				_ = f.at(0, Assign{Name: "ann", Copied: true})
			}
		}
		require.Equal(t, Version5, f.Version)
		return f.Desktop("ann").Standing(old)
	}
	require.Equal(t, Banned, standing("a/3"))
	late := standing("a/2")
	openbug.Shows(t, "pre-upgrade-backup-revives-tokens", func(t openbug.T) { require.Equal(t, Banned, late) })
}
