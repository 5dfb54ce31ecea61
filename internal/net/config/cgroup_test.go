package config

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheLeastLimitOfTheCgroupsAboveCounts(t *testing.T) {
	require.EqualValues(t, math.MaxInt64, cgroupLimit(fstest.MapFS{}))
	require.EqualValues(t, 1<<30, cgroupLimit(fstest.MapFS{
		"proc/self/cgroup":                          {Data: []byte("0::/system/driftdesk\n")},
		"sys/fs/cgroup/system/driftdesk/memory.max": {Data: []byte("max\n")},
		"sys/fs/cgroup/system/memory.max":           {Data: []byte("1073741824\n")},
		"sys/fs/cgroup/memory.max":                  {Data: []byte("4294967296\n")},
	}))
}
