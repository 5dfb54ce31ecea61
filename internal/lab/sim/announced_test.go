package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestASnapshotOfTheOnlySiteRevivesATokenOnlyIfItIsUnannounced(t *testing.T) {
	for name, restore := range map[string]func(*node, *memfs.FS){"announced": fromAnnounced, "unannounced": fromSnapshot} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, *plays, func(s stage) {
				token := s.issueAtA()
				s.run(time.Second)
				snapshots, disk := s.snapshots(), s.d.disk.clone()
				s.command("a", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}})
				s.run(time.Second)
				require.False(s, s.opens(token))
				s.goesBack(func(n *node) {
					restore(n, snapshots[n])
					s.d.disk = disk
				})
				require.Equal(s, name == "unannounced", s.opens(token))
			})
		})
	}
}
