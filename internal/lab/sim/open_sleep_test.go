package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestASleepersCancelledMoveLeavesNoSaveAtItsDestination(t *testing.T) {
	var left int
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: shortFailover, keepStandbys: true}, func(s stage) {
		copies := func() (count int) {
			for _, n := range s.site("b") {
				count += len(n.saves())
			}
			return count
		}
		s.sleeps()
		unheard := lose[converged](s) // so that no attempt begins
		s.d.move("b")
		s.until("the destination has the save", 2*soon, func() bool { return copies() == 2 })
		require.NoError(s, s.wait(s.d.cancel()))
		unheard.stop()
		s.wakes("a")
		s.d.idle = true
		s.run(2 * time.Minute)
		left = copies()
		require.NoError(s, s.wait(s.d.trash(0))) // since a world ends with no standby
	})(0, nil))
	openbug.Shows(t, "cancelled-move-leaves-save", func(t openbug.T) { require.Zero(t, left) })
}
