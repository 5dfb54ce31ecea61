package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestARestoreEndsAnOpenDiskAndAPowerCutDoesNot(t *testing.T) {
	play(t, func(s stage) {
		opened := &ledger.Seen{At: wall(s.now)}
		s.reboots(func(*node) {})
		require.False(s, s.d.record.DoubtedSince(opened, wall(s.now)))

		backups, disk := s.backups(), s.d.disk.clone()
		s.keepsWriting(time.Second)
		s.reboots(func(n *node) { n.fs, s.d.disk = backups[n], disk })
		require.True(s, s.d.record.DoubtedSince(opened, wall(s.now)))
	})
}
