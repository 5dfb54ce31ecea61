package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheComparingTrackerHalvesWhatANodeOffers(t *testing.T) {
	require.EqualValues(t, 4<<30, Capacity(8<<30, TrackCompare))
}
