package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestCoresThatCannotCheckAUsualDesktopAreAWarning(t *testing.T) {
	const gib = 1 << 30
	require.Equal(t, OK, judgeReach(9*gib, config.Node{Memory: 64 * gib}).Level)
	require.Equal(t, OK, judgeReach(3*gib, config.Node{Memory: 2 * gib}).Level, "none so large fits the node")
	few := judgeReach(3*gib, config.Node{Memory: 64 * gib})
	require.Equal(t, Warn, few.Level)
	require.Regexp(t, "3.0 GiB .* cannot move", few.Detail)
	require.Contains(t, judgeReach(3*gib, config.Node{Memory: 64 * gib, MoveUnverified: true}).Detail, "moves unverified")
}
