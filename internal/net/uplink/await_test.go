package uplink

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestAFlowDoesNotWaitForEverForAScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := (&Flow{link: New(Config{Self: "a/1"})}).Await(ctx)
		require.ErrorIs(t, err, ErrNoScheduler)
		require.Greater(t, time.Since(began), policy.UnscheduledFor)
	})
}
