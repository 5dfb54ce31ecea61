package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestTheIdealLinkLetsASmallMovePassALargeOne(t *testing.T) {
	at := func(second int64, bytes uint64) trip {
		return trip{Move: &apiv1.Move{Requested: timestamppb.New(time.Unix(second, 0)), BytesSent: bytes}}
	}
	path := link{bytesPerSecond: 1, roundTrip: 2 * time.Second}
	took := path.ideal([]trip{at(100, 1), at(0, 10), at(4, 2)})
	require.Equal(t, []time.Duration{4 * time.Second, 15 * time.Second, 5 * time.Second}, took)
}
