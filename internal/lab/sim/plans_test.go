package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// The replica that is left lags, so the desktop does lose writes. The world allows that only after a plan has named it.
func TestAPlanNamesTheDesktopThatLosesWrites(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy, s.doubtful = true, true
		nodes := ledger.NodesOf(s.d.record.Replicas)
		lagging := lose[replica.Append](s, to(string(nodes[2])))
		s.keepsWriting(time.Second)
		s.writeOff(nodes[0], nodes[1])
		s.faults, s.d.exposed = nil, true // they stay off
		lagging.stop()
		for end := s.now + restWithin; s.d.boots == 1 && s.now < end; s.run(time.Second) {
			s.recoverWithout(s.node(nodes[0]), s.node(nodes[1]))
		}
		s.keepsWriting(time.Second)
		require.False(s, s.d.exposed)
	})
}
