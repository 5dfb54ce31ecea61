package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

func TestAPowerCutLeavesEveryAcknowledgedWriteBeforeTheWatermark(t *testing.T) {
	play(t, func(s stage) {
		s.tour("b")
		s.d.idle = true
		s.run(soon)
		for _, n := range s.site("b") {
			name, content := n.segment(s.d)
			for range 8 {
				left, err := vfs.ReadFile(n.backup(), name)
				require.NoError(s, err)
				require.Equal(s, content[:record.Start], left[:record.Start])
			}
		}
	})
}
