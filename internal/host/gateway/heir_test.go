package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	client "github.com/driftdesk/driftdesk/internal/user/gateway"
)

func TestAClientHearsTheNewHostDirectlyAndTurnsToItWithNoHandshake(t *testing.T) {
	r := newRig(t)
	s, memory, path := new(sink), make([]byte, sinkPlan.Size()), new(slowPath)
	pause := s.run(r.guest(source, 4), memory)
	path.delay.Store(int64(20 * time.Millisecond))
	c, err := r.openWith(client.Config{Token: "good", Site: source.Site(), Dial: path.dial})
	require.NoError(t, err)
	conn, err := c.Dial(t.Context(), "sink")
	require.NoError(t, err)

	pause()
	r.nodes[source].Leaving("alice", heir)
	r.nodes[heir].Arriving("alice", source)
	_, err = conn.Write([]byte("typed in the freeze"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		next := r.nodes[heir]
		next.mu.Lock()
		defer next.mu.Unlock()
		return len(next.awaiters) == 1
	}, patience, time.Millisecond)
	r.cutOff.Store(heir, true) // so that nothing can come by way of the old host
	s.run(r.guest(heir, 5), memory)
	require.Eventually(t, func() bool { place, _ := c.Place(); return place.Epoch == 5 }, patience, time.Millisecond)

	hellos := path.hellos.Load()
	require.NoError(t, c.Use(t.Context(), heir.Site()))
	require.Equal(t, heir, c.Gateway())
	require.Equal(t, hellos, path.hellos.Load())
	_, err = conn.Write([]byte("!"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s.total.Load() == int64(len("typed in the freeze!")) }, patience, time.Millisecond)
}

func TestAnAttemptThatIsAbandonedLeavesTheClientWhereItWas(t *testing.T) {
	r := newRig(t)
	s, path := r.sink(), new(slowPath)
	path.delay.Store(int64(20 * time.Millisecond))
	c, err := r.openWith(client.Config{Token: "good", Site: source.Site(), Dial: path.dial})
	require.NoError(t, err)
	r.nodes[source].Leaving("alice", heir)
	r.nodes[heir].Arriving("alice", source)
	conn, err := c.Dial(t.Context(), "sink")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return r.nodes[heir].Clients() == 1 }, patience, time.Millisecond)
	r.nodes[source].Leaving("alice", "")
	_, err = conn.Write([]byte("!"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s.total.Load() == 1 }, patience, time.Millisecond)
	require.Equal(t, source, c.Gateway())
}

func TestAClientWhoseGatewayIsBesideTheHostHearsOfTheHeir(t *testing.T) {
	const host = "south/2"
	r, path := newRig(t, host), new(slowPath)
	r.found.Store(cluster.Node(host))
	new(sink).run(r.guest(host, 4), make([]byte, sinkPlan.Size()))
	path.delay.Store(int64(20 * time.Millisecond))
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == r.nodes[host].cfg.Socket.LocalAddr().String() {
			return nil, net.ErrClosed
		}
		return path.dial(ctx, network, address)
	}
	c, err := r.openWith(client.Config{Token: "good", Site: source.Site(), Dial: dial})
	require.NoError(t, err)
	r.nodes[host].Leaving("alice", heir)
	_, err = c.Dial(t.Context(), "sink")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return r.nodes[heir].Clients() == 1 }, patience, time.Millisecond)
	require.Equal(t, source, c.Gateway())
}

func TestAClientThatTurnsToTheOldHostDuringAMoveHearsTheDesktopByItsFormerGateway(t *testing.T) {
	r := newRig(t)
	s, memory := new(sink), make([]byte, sinkPlan.Size())
	pause := s.run(r.guest(source, 4), memory)
	c, err := r.openWith(client.Config{Token: "good", Site: entry.Site()})
	require.NoError(t, err)
	_, err = c.Dial(t.Context(), "sink")
	require.NoError(t, err)

	pause()
	require.NoError(t, c.Use(t.Context(), source.Site()))
	s.run(r.guest(heir, 5), memory) // the directory goes on naming the source
	require.Eventually(t, func() bool { place, _ := c.Place(); return place.Epoch == 5 }, patience, time.Millisecond)
}
