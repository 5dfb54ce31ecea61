package demo

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// measure meters for a second, across a round trip of 60 ms, a counter that answers its nth request with answer(n).
func measure(t *testing.T, answer func(n int) int) (readings, error) {
	near, far := net.Pipe()
	conn := delay(near, func([]byte) time.Duration { return 60 * time.Millisecond })
	defer conn.Close()
	defer far.Close()
	go func() {
		for n, requests := 1, bufio.NewScanner(far); requests.Scan(); n++ {
			fmt.Fprintf(far, ":%d\r\n", answer(n))
		}
	}()
	return newMeter(conn).during(t.Context(), func(ctx context.Context) error { return clock.Sleep(ctx, time.Second) })
}

func TestAMeterSeesTheRoundTripAndAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		all, err := measure(t, func(n int) int {
			if n == 50 {
				time.Sleep(200 * time.Millisecond)
			}
			return n
		})
		require.NoError(t, err)
		require.Equal(t, 60*time.Millisecond, all.roundTrip())
		require.Equal(t, meterInterval, all.within(began, began.Add(400*time.Millisecond)).silence())
		require.Equal(t, 200*time.Millisecond+meterInterval, all.silence())
	})
}

func TestAMeterFailsIfARequestIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := measure(t, func(n int) int { return n + n/50 })
		require.ErrorContains(t, err, `increment 50 of the counter was answered with ":51\r\n"`)
	})
}

func TestOnLoopbackOnlyTheDesktopsTrafficGoesOnFromTheGateway(t *testing.T) {
	d := newLoopbackDevice(nil, func() cluster.Site { return suburb })
	require.NoError(t, d.place(along(suburb, downtown, 0.75)))
	sealed := append(access.Note(access.Sealed, 1), make([]byte, 100)...)
	require.Equal(t, 19*time.Millisecond, d.roundTrip(downtown, access.Note(access.Probe, 1)))
	require.Equal(t, 79*time.Millisecond, d.roundTrip(downtown, sealed))
	require.Equal(t, 49*time.Millisecond, d.roundTrip(suburb, sealed))
}

func TestOnlyTripsWhoseChecksumsMatchAreShown(t *testing.T) {
	with := func(source, destination string) trip {
		return trip{freeze: 80 * time.Millisecond, move: &apiv1.Move{
			BytesSent: 3 * mib, Source: &apiv1.Checksums{Memory: source}, Destination: &apiv1.Checksums{Memory: destination},
		}}
	}
	good := with("a", "a")
	table, err := compare(good, good)
	require.NoError(t, err)
	require.Regexp(t, `freeze that the client saw +80 ms +80 ms\nsent +3.0 MiB`, table)
	for _, bad := range []trip{with("a", "b"), with("", "")} {
		_, err = compare(good, bad)
		require.ErrorContains(t, err, "checksums")
	}
}
