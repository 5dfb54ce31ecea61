package outbound

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// The guest's lease never ends, as on a node whose clock has stood still.
func TestNothingGoesOutUntilAnotherNodeHasConfirmedTheLease(t *testing.T) {
	far := netip.MustParseAddrPort("192.0.2.1:80")
	ours, theirs := net.Pipe()
	var dialed atomic.Bool
	verdicts := make(chan bool)
	answer := func(confirmed bool) {
		select {
		case verdicts <- confirmed:
		case <-time.After(patience):
			t.Fatal("the daemon has not asked")
		}
	}
	f := serving(t, Config{
		Policy: Policy{Allow: []config.Target{{Range: netip.PrefixFrom(far.Addr(), 32)}}},
		Dial:   func(context.Context, string, string) (net.Conn, error) { dialed.Store(true); return theirs, nil },
		Confirm: func(ctx context.Context) bool {
			select {
			case confirmed := <-verdicts:
				return confirmed
			case <-ctx.Done():
				return false
			}
		},
	})(false, far)
	answer(false)
	answer(false)
	require.False(t, dialed.Load())
	answer(true)
	require.Empty(t, f.receive())

	// A write to the pipe would wait for its reader, so the daemon has made none while it asks again.
	burst := slices.Repeat([][]byte{bytes.Repeat([]byte("x"), 1000)}, 20)
	for range 2 {
		f.send(burst...)
		answer(false)
		answer(true)
		_, err := io.ReadFull(ours, make([]byte, 20_000)) // for which one confirmation does
		require.NoError(t, err)
	}
}
