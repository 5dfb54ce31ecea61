package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestAFlowDoesNotWaitForEverForAScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := (&Flow{link: New(Config{Self: "a/1"})}).Await(t.Context())
		require.ErrorIs(t, err, ErrNoScheduler)
		require.Greater(t, time.Since(began), policy.UnscheduledFor)
	})
}
