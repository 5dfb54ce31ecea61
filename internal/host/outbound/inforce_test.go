package outbound

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A ruler changes the policy of a server that runs.
type ruler struct{ now atomic.Pointer[rule] }

type rule struct {
	Policy
	replaced chan struct{}
}

func (r *ruler) allow(targets ...config.Target) {
	if was := r.now.Swap(&rule{Policy{Allow: targets}, make(chan struct{})}); was != nil {
		close(was.replaced)
	}
}

func (r *ruler) inForce(context.Context) (Policy, <-chan struct{}, error) {
	now := r.now.Load()
	return now.Policy, now.replaced, nil
}

var (
	firstServer, secondServer = netip.MustParseAddrPort("10.5.0.1:80"), netip.MustParseAddrPort("10.5.0.2:80")
	first, second             = config.Target{Range: netip.PrefixFrom(firstServer.Addr(), 32)}, config.Target{Range: netip.PrefixFrom(secondServer.Addr(), 32)}
)

func TestANewPolicyCutsOnlyTheConnectionsThatItForbids(t *testing.T) {
	echo, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer echo.Close()
	go func() {
		for conn, err := echo.Accept(); err == nil; conn, err = echo.Accept() {
			go func() { _, _ = io.Copy(conn, conn); conn.Close() }()
		}
	}()
	var r ruler
	r.allow(first)
	ask := serving(t, Config{InForce: r.inForce, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return Dialer.DialContext(ctx, network, echo.Addr().String())
	}})
	open := func(to netip.AddrPort) flow {
		f := ask(false, to)
		require.Empty(t, f.receive())
		return f
	}
	ends := func(f flow) {
		_, err := guestnet.ReadChunk(f.stream, make([]byte, guestnet.MaxChunk))
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	old := open(firstServer)
	ends(ask(false, secondServer))

	r.allow(first, second)
	later := open(secondServer)
	old.send([]byte("still"))
	require.Equal(t, "still", old.receive())

	r.allow(second)
	ends(old)
	ends(ask(false, firstServer))
	later.send([]byte("on"))
	require.Equal(t, "on", later.receive())
}
