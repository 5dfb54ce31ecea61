package source

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestTheNextEpochKnowsWhichPagesKeepChanging(t *testing.T) {
	var before, next Source
	now := time.Unix(1e9, 0)
	for range 3 {
		now = now.Add(time.Second)
		before.heat[protocol.Memory].Note(now, 1, slices.Values([]page.Number{2}))
	}
	hot := func(s *Source) []page.Number {
		return s.Select(protocol.Memory, []page.Number{1, 2}, func(w policy.Warmth) bool { return w.Hot(now) })
	}
	for range 2 { // once for each of its senders
		next.TakeHeat(&before)
		require.Equal(t, []page.Number{2}, hot(&next))
	}
	require.Empty(t, hot(&before), "the two have locks of their own, and so may share nothing")
}
