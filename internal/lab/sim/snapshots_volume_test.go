package sim

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestARollbackWhoseUndoCannotFitItsVolumeIsRefused(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.spoilt()
		s.historyIsSafe()
		full := s.failsAlbums(s.d.last.node, memfs.OpWrite, syscall.ENOSPC)
		var refusal error
		done := false
		s.d.atHost(func(shelf *snapshots.Shelf) {
			shelf.CheckRoom(s.d.name, first.ID, true, func(err error) { done, refusal = true, err })
		})
		s.until("it is answered", soon, func() bool { return done })
		openbug.Shows(t, "snapshot-volume-unmeasured", func(t openbug.T) { require.Error(t, refusal) })
		full.heal()
		s.d.idle = false
	})
}
