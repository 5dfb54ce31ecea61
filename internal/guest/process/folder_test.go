package process

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

const hangs, waits = "hang", "wait"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == hangs {
		time.Sleep(time.Minute)
		return
	}
	if len(os.Args) == 2 && os.Args[1] == waits {
		if _, err := Inherit(waits, new(any)); err == nil {
			for listener := StayFindable(); ; {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				conn.Close()
			}
		}
		return
	}
	m.Run()
}

func TestAProcessWithNoLeaseListensAgainOnceItsFolderHasGone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "holders", "one")
	require.NoError(t, os.MkdirAll(dir, 0o700))
	child, err := Spawn(dir, waits, nil)
	require.NoError(t, err)
	defer func() {
		_ = child.Kill()
		_, _ = child.Wait()
	}()
	greeted := func() bool {
		conn, err := socket.Dial(t.Context(), filepath.Join(dir, SocketName))
		if err == nil {
			defer conn.Close()
			_, err = conn.Read(make([]byte, 1))
		}
		return errors.Is(err, io.EOF)
	}
	require.True(t, greeted())
	require.NoError(t, os.Rename(filepath.Dir(dir), filepath.Join(t.TempDir(), "gone")))
	require.Eventually(t, greeted, time.Minute, 10*time.Millisecond)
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
