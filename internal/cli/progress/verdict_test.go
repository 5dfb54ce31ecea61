package progress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestChecksumsMatchOnlyOnceAllOfTheMemoryHasBeenRead(t *testing.T) {
	sums := &apiv1.Checksums{Memory: "aa", Disk: "bb"}
	require.Contains(t, verdict(&apiv1.Move{Source: sums, Destination: sums}), "has not confirmed")
	require.Equal(t, "match", verdict(&apiv1.Move{Source: sums, Destination: sums, FullyHashed: true}))
}
