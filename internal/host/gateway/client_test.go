package gateway

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
	client "github.com/driftdesk/driftdesk/internal/user/gateway"
)

// listing is the API as a client uses it. Each site also has a gateway that never answers.
type listing struct {
	apiv1.DriftdeskServiceClient
	gateways []*apiv1.Gateway
}

func (l listing) ListGateways(context.Context, *apiv1.ListGatewaysRequest) (*apiv1.ListGatewaysResponse, error) {
	return &apiv1.ListGatewaysResponse{Gateways: l.gateways}, nil
}

func (r *rig) open(token string) (*client.Client, error) {
	return r.openWith(client.Config{Token: token})
}

func (r *rig) openWith(cfg client.Config) (*client.Client, error) {
	mute, err := Listen("127.0.0.1:0")
	require.NoError(r, err)
	r.Cleanup(func() { mute.Close() })
	var api listing
	for node, g := range r.nodes {
		key := g.cfg.Identity.DatagramKey()
		api.gateways = append(api.gateways,
			&apiv1.Gateway{Node: string(node), Address: g.cfg.Socket.LocalAddr().String(), Key: key[:]},
			&apiv1.Gateway{Node: string(node.Site()) + "/mute", Address: mute.LocalAddr().String(), Key: key[:]})
	}
	cfg.Desktop, cfg.API = "alice", api
	c, err := client.Open(r.Context(), cfg)
	if err == nil {
		r.Cleanup(func() { c.Close() })
	}
	return c, err
}

// A sink is a desktop whose service "sink" counts its input, and whose others take none.
type sink struct{ total atomic.Int64 }

func (*sink) Accept(name string) (uint8, error) { return uint8(len(name)), nil }

func (s *sink) Serve(c *session.Conn) {
	if n := len(c.Input()); int(c.Service()) == len("sink") {
		s.total.Add(int64(n))
		c.Consume(n)
	}
}

func (r *rig) sink() *sink {
	s := new(sink)
	s.run(r.guest(source, 4), make([]byte, sinkPlan.Size()))
	return s
}

var sinkPlan = session.NewPlan(4 << 20)

// run returns a function that pauses the desktop for good, after which its memory stands still.
func (s *sink) run(p *puppet, memory []byte) (pause func()) {
	var turn sync.Mutex
	server := session.NewServer(clock.Now(), session.ServerConfig{Plan: sinkPlan, Memory: memory, Boot: 4, Epoch: p.epoch, Handler: s, Send: p.inside.Send})
	server.Step(clock.Now(), 0)
	p.workers.Go(func() {
		for buffer := new([port.BufferSize]byte); ; {
			route, packet, err := p.inside.Receive(buffer)
			if err != nil {
				return
			}
			if turn.Lock(); !p.Paused() {
				server.Receive(clock.Now(), route, packet)
				server.Step(clock.Now(), 0)
			}
			turn.Unlock()
		}
	})
	return func() {
		turn.Lock()
		defer turn.Unlock()
		p.paused.Store(true)
	}
}

func TestAClientPassesMuteGatewaysOverAndFlushesAsItCloses(t *testing.T) {
	r := newRig(t)
	s := r.sink()
	_, err := r.open("bad")
	require.ErrorIs(t, err, client.ErrRevoked)
	require.ErrorContains(t, err, "not yours")

	c, err := r.open("good")
	require.NoError(t, err)
	conn, err := c.Dial(t.Context(), "sink")
	require.NoError(t, err)
	place, _ := c.Place()
	require.Equal(t, client.Place{Site: source.Site(), Epoch: 4}, place)
	for _, site := range c.Sites() {
		_, err := c.Probe(t.Context(), site)
		require.NoError(t, err)
		require.NoError(t, c.Use(t.Context(), site))
		require.EqualValues(t, site+"/1", c.Gateway())
		_, err = conn.Write(make([]byte, 100_000))
		require.NoError(t, err)
	}
	require.NoError(t, c.Close())
	require.Eventually(t, func() bool { return s.total.Load() == 300_000 }, patience, time.Millisecond)
	require.Equal(t, net.ErrClosed, c.Err())
	_, err = c.Dial(t.Context(), "sink")
	require.ErrorIs(t, err, net.ErrClosed)
	require.Error(t, c.Use(t.Context(), entry.Site()))
}

func TestAClientLeavesAGatewayThatCannotReachItsDesktop(t *testing.T) {
	r := newRig(t, spare)
	s := r.sink()
	c, err := r.open("good")
	require.NoError(t, err)
	require.NoError(t, c.Use(t.Context(), entry.Site()))
	conn, err := c.Dial(t.Context(), "sink")
	require.NoError(t, err)
	r.advice.Store(1 << 20) // which the gateway goes on giving
	r.cutOff.Store(c.Gateway(), true)
	_, err = conn.Write(make([]byte, 1000))
	require.NoError(t, err)
	const adviceLasts = 5 * time.Second // at least; it stops as the client's probes slow down
	require.Eventually(t, func() bool { return s.total.Load() == 1000 }, adviceLasts, time.Millisecond)
}

func TestWaitsEndWithTheirDeadlineTheirContextOrAClose(t *testing.T) {
	r := newRig(t)
	c, err := r.open("good")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = c.Dial(ctx, "stuck")
	require.ErrorIs(t, err, context.DeadlineExceeded, "the desktop is not running")

	r.sink()
	conn, err := c.Dial(t.Context(), "stuck")
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Millisecond)))
	n, err := conn.Write(make([]byte, 1<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, n, 1<<20)
	for want, interrupt := range []func() error{func() error { return conn.SetReadDeadline(time.Now()) }, conn.Close} {
		require.NoError(t, conn.SetDeadline(time.Time{}))
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_, err := io.ReadAll(conn)
			assert.ErrorIs(t, err, []error{os.ErrDeadlineExceeded, net.ErrClosed}[want])
		}()
		require.NoError(t, interrupt())
		<-ended
	}
}

// relisting lists other gateways once they are set.
type relisting struct {
	apiv1.DriftdeskServiceClient
	now *atomic.Pointer[listing]
}

func (l relisting) ListGateways(ctx context.Context, q *apiv1.ListGatewaysRequest) (*apiv1.ListGatewaysResponse, error) {
	return l.now.Load().ListGateways(ctx, q)
}

func TestAClientLearnsOfGatewaysThatHaveJoined(t *testing.T) {
	r := newRig(t, spare)
	r.sink()
	api := relisting{now: new(atomic.Pointer[listing])}
	only := func(node cluster.Node) {
		key := r.nodes[node].cfg.Identity.DatagramKey()
		api.now.Store(&listing{gateways: []*apiv1.Gateway{{Node: string(node), Address: r.nodes[node].cfg.Socket.LocalAddr().String(), Key: key[:]}}})
	}
	only(entry)
	r.cutOff.Store(entry, true)
	c, err := client.Open(t.Context(), client.Config{Desktop: "alice", Token: "good", API: api})
	require.NoError(t, err)
	defer c.Close()
	only(spare)
	require.Eventually(t, func() bool { return c.Gateway() == spare }, patience, 10*time.Millisecond)
}
