package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestTheWaitForAFenceCountsASurvivorOfAnEarlierRelease(t *testing.T) {
	require.Contains(t, describeFence("c", 66*time.Second, nil), "up to 1m6s")
	require.Contains(t, describeFence("c", 66*time.Second, []cluster.Site{"b"}), "up to 2m12s")
}
