package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

func TestANewHostsVisitorsDoNotHideThoseOfTheLast(t *testing.T) {
	w := watchers{}
	w.note("ana, cy", 1)
	w.note("bea", 2)
	require.Equal(t, "ana, bea, cy", w.at(3))
	require.Equal(t, "bea", w.at(clock.Time(2).Add(access.WordHolds)))
	require.Empty(t, w.at(clock.Time(3).Add(access.WordHolds)))
}
