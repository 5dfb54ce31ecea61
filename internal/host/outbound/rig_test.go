package outbound

import (
	"context"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const patience = 30 * time.Second

type alwaysLeased struct{}

func (alwaysLeased) Config() guest.Config  { return guest.Config{Desktop: "anns"} }
func (alwaysLeased) Paused() bool          { return false }
func (alwaysLeased) LeaseEnd() clock.Time  { return math.MaxInt64 }
func (alwaysLeased) Done() <-chan struct{} { return nil }

// serving starts a daemon, whose Dial must lead to the test, and returns how a supervisor asks it for a flow.
func serving(t *testing.T, cfg Config) (ask func(udp bool, to netip.AddrPort) flow) {
	path := filepath.Join(t.TempDir(), "s")
	listener, err := socket.Listen(path)
	require.NoError(t, err)
	cfg.Log, cfg.Uplink = slog.New(slog.DiscardHandler), func(string, bool, int) bool { return true }
	if cfg.Find == nil {
		cfg.Find = func(string) (Guest, bool) { return alwaysLeased{}, true }
	}
	cfg.Nodes = func(context.Context) (Nodes, error) { return Nodes{}, nil }
	var daemon sync.WaitGroup
	t.Cleanup(daemon.Wait)
	daemon.Go(func() { _ = Serve(t.Context(), listener, cfg) })
	return func(udp bool, to netip.AddrPort) flow {
		stream, err := socket.Dial(t.Context(), path)
		require.NoError(t, err)
		t.Cleanup(func() { stream.Close() })
		require.NoError(t, stream.SetDeadline(time.Now().Add(patience)))
		f := flow{t, stream}
		f.send(wire.Append(nil, guestnet.Request{UDP: udp, To: to}))
		return f
	}
}

type flow struct {
	t      *testing.T
	stream net.Conn
}

func (f flow) send(chunks ...[]byte) {
	var all []byte
	for _, chunk := range chunks {
		all = guestnet.AppendChunk(all, chunk)
	}
	_, err := f.stream.Write(all)
	require.NoError(f.t, err)
}

func (f flow) receive() string {
	chunk, err := guestnet.ReadChunk(f.stream, make([]byte, guestnet.MaxChunk))
	require.NoError(f.t, err)
	return string(chunk)
}
