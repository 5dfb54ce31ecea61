package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStrainedDaemonPutsOffCollectionsOnlyWithMemoryToSpare(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct{ memory, available, want uint64 }{
		"a large node":                    {800 * gib, 50 * gib, strainedRoom},
		"one that is nearly full":         {800 * gib, 10 * gib, 2 * busyRoom},
		"one that is full":                {800 * gib, gib, busyRoom},
		"a small node on a large machine": {2 * gib, 500 * gib, busyRoom},
		"a machine that cannot be read":   {800 * gib, 0, busyRoom},
	} {
		require.Equal(t, c.want, roomUnderStrain(c.memory, c.available), name)
	}
	require.Positive(t, available())
}
