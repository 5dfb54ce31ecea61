package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARefreshThatHasTimeIsDense(t *testing.T) {
	const refresh, firstVisit = 20 << 20, 200 << 20
	require.True(t, HasTime(refresh, time.Hour, 1))
	require.False(t, HasTime(refresh, time.Minute, 1), "the desktop may be about to leave")
	require.False(t, HasTime(firstVisit, 10*time.Hour, 1), "it would be stale before it was done")
	require.False(t, HasTime(refresh, time.Hour, 32), "cores are no faster in a day that is")
	require.False(t, HasTime(100, time.Hour, 1))
}
