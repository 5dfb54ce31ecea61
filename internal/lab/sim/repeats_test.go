package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// RELEASE is repeated every 10 ms until a verdict comes, and each answer takes three ways.
func TestAFloodOfReleasesIsAnsweredWithFewVerdicts(t *testing.T) {
	play(t, func(s stage) {
		const length = 300 * time.Millisecond
		releases := see[handoff.Release](s, to("b"))
		_, verdicts := s.leavesInDoubt()
		releases.packets, verdicts.packets = nil, nil
		s.run(length)
		pushed := int(length/port.Repeat) + 1 // by the ledger's leader, unasked
		require.Greater(s, len(verdicts.packets), pushed)
		require.Less(s, len(verdicts.packets)-pushed, len(releases.packets)/2)
	})
}
