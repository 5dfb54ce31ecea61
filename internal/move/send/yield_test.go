package send

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestAnOvertakenMoveLeavesItsSessionOnlyToAnOverdueCopyAtThatSite(t *testing.T) {
	const never = 12 * time.Hour
	holdsFor := func(at cluster.Site, age time.Duration, rate int64) (held time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), never)
			defer cancel()
			began := time.Now()
			s := &sender{to: target{site: "b"}, cover: &cover{site: at, schedule: policy.Offsite{Goal: 4 * time.Hour, AsOf: began.Add(-age)}}}
			yields := s.yields(ctx, began, func() policy.Status { return policy.Status{Known: true, Rate: rate} })
			require.Equal(t, yields, s.yielded.Load())
			held = time.Since(began)
		})
		return held
	}
	require.InDelta(t, 3.25, holdsFor("b", 0, 0).Hours(), 0.5, "a younger copy gets only idle time, and there is none")
	require.Equal(t, 30*time.Minute, holdsFor("b", 5*time.Hour, 0), "until then the move can be on time")
	require.Equal(t, never, holdsFor("b", 5*time.Hour, 1))
	require.Equal(t, never, holdsFor("c", 5*time.Hour, 0))
}
