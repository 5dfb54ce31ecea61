package process

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const hangs = "hang"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == hangs {
		time.Sleep(time.Minute)
		return
	}
	m.Run()
}

func TestAGuestThatHangsAsItStartsIsGivenUp(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := Start(ctx, t.TempDir(), hangs, nil, 50*time.Millisecond, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "did not answer within 50ms")
	require.NoError(t, ctx.Err())
}

func TestTheComparingTrackerHalvesWhatANodeOffers(t *testing.T) {
	require.EqualValues(t, 4<<30, Capacity(8<<30, TrackCompare))
}
