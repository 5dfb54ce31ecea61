package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// The power goes at each phase of the nodes' probes of their disks.
func TestARebootAfterAPowerCutIsListedWithItsWholeLength(t *testing.T) {
	var missed time.Duration
	for phase := range 4 {
		require.NoError(t, simulate(1, nil, func(w *world) {
			w.build(config{sites: []int{3}, failoverAfter: time.Minute, think: 60 * time.Millisecond})
			w.rest()
			s := stage{w, w.create("ann", "a")}
			s.rest()
			s.stormy = true
			s.run(soon + time.Duration(phase)*500*time.Millisecond)
			for _, n := range s.site("a") {
				n.crash()
			}
			s.run(soon)
			s.rest()
			missed = max(missed, s.d.longest-s.d.record.Stalls[len(s.d.record.Stalls)-1].Length)
		}))
	}
	openbug.Shows(t, "reboot-length-is-rough", func(t openbug.T) { require.Less(t, missed, 500*time.Millisecond) })
}
