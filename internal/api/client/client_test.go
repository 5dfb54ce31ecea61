package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A named node answers Status with its name, once it has failed some number of times.
type named struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	name     string
	failures int32
	calls    atomic.Int32
}

func (n *named) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	if n.calls.Add(1) <= n.failures {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	}
	return &apiv1.StatusResponse{Node: n.name}, nil
}

func answerer(t *testing.T, api *client.Client) string {
	status, err := api.Status(t.Context(), &apiv1.StatusRequest{Site: "a"})
	require.NoError(t, err)
	return status.GetNode()
}

func failure(t *testing.T, api *client.Client) connect.Code {
	_, err := api.Status(t.Context(), &apiv1.StatusRequest{})
	require.Error(t, err)
	return connect.CodeOf(err)
}

func TestACrowdOfCallsSharesOneHandshake(t *testing.T) {
	c := apitest.NewCluster(t)
	c.Add("a/n1", &named{})
	const waitsToShare = 500 * time.Millisecond // after which a call rightly dials for itself
	var dials, needless atomic.Int32
	began := time.Now()
	connectedIn := sync.OnceValue(func() time.Duration { return time.Since(began) }) // at the latest
	api := client.New(c.Settings, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if dials.Add(1) > 1 && time.Since(began) < waitsToShare {
			needless.Add(1)
		}
		time.Sleep(50 * time.Millisecond)
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	defer api.Close()
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() {
			answerer(t, api)
			connectedIn()
		})
	}
	calls.Wait()
	require.Zero(t, needless.Load())
	if connectedIn() < waitsToShare {
		require.EqualValues(t, 1, dials.Load())
	}
}

func TestACallMovesOnFromADeadNodeAndStaysAway(t *testing.T) {
	c := apitest.NewCluster(t)
	c.Add("a/n1", &named{}).Close()
	last := c.Add("a/n2", &named{name: "second"})
	var dials int
	api := client.New(c.Settings, client.WithPatience(0), client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		dials++
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	require.Equal(t, "second", answerer(t, api))
	require.Equal(t, "second", answerer(t, api))
	require.Equal(t, 2, dials)
	last.Close()
	require.Equal(t, connect.CodeUnavailable, failure(t, api))
}

// A muted connection loses what is written to it, as if the node at the other end were paused.
type muted struct {
	net.Conn
	on *atomic.Bool
}

func (c muted) Write(p []byte) (int, error) {
	if c.on.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestACallMovesOnFromASilentNode(t *testing.T) {
	for name, connected := range map[string]bool{"before connecting": false, "once connected": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := apitest.NewCluster(t)
			c.Add("a/n1", &named{name: "first"})
			c.Add("a/n2", &named{name: "second"})
			var paused atomic.Bool
			api := client.New(c.Settings, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if address == c.Settings.API[0] {
					conn = muted{conn, &paused}
				}
				return conn, err
			}))
			if connected {
				require.Equal(t, "first", answerer(t, api))
			}
			paused.Store(true)
			require.Equal(t, "second", answerer(t, api))
		})
	}
}

func TestASilentSiteIsWaitedForOnceAndNotNodeByNode(t *testing.T) {
	t.Parallel()
	c := apitest.NewCluster(t)
	for _, node := range []cluster.Node{"a/n1", "a/n2", "a/n3", "b/n1"} {
		c.Add(node, &named{name: string(node)})
	}
	var waitedOut atomic.Int32
	api := client.New(c.Settings, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == c.Settings.API[3] {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		if <-ctx.Done(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			waitedOut.Add(1)
		}
		return nil, ctx.Err()
	}))
	require.Equal(t, "b/n1", answerer(t, api))
	require.Equal(t, "b/n1", answerer(t, api))
	require.EqualValues(t, 1, waitedOut.Load())
}

func TestOnlyUnavailableIsRepeatedAndNotForEver(t *testing.T) {
	c := apitest.NewCluster(t)
	c.Add("a/n1", &named{name: "n1", failures: 3})
	require.Equal(t, "n1", answerer(t, client.New(c.Settings)))
	_, err := client.New(c.Settings, client.WithPatience(time.Hour)).ListImages(t.Context(), &apiv1.ListImagesRequest{})
	require.True(t, client.Refused(err))

	c = apitest.NewCluster(t)
	c.Add("a/n1", &named{failures: 1 << 30})
	require.Equal(t, connect.CodeUnavailable, failure(t, client.New(c.Settings, client.WithPatience(30*time.Millisecond))))
}

func TestASharedTransportKeepsTokensApartAndRepeatsNothing(t *testing.T) {
	c, node := apitest.NewCluster(t), &named{name: "n1", failures: 1}
	c.Add("a/n1", node)
	transport := client.NewTransport(c.Settings.Authority, new(net.Dialer).DialContext)
	defer transport.Close()
	good := transport.Client(c.Settings.Token, "a/n1", c.Settings.API[0])
	require.Equal(t, connect.CodeUnavailable, failure(t, good))
	require.Equal(t, connect.CodeUnauthenticated, failure(t, transport.Client("other", "a/n1", c.Settings.API[0])))
	require.Equal(t, "n1", answerer(t, good))
}

func TestAnotherClustersNodeIsNeverCalled(t *testing.T) {
	c, node := apitest.NewCluster(t), &named{}
	c.Add("a/n1", node)
	c.Settings.Authority = apitest.NewCluster(t).Settings.Authority
	require.Equal(t, connect.CodeUnauthenticated, failure(t, client.New(c.Settings)))
	require.Zero(t, node.calls.Load())
}

func TestAt(t *testing.T) {
	c := apitest.NewCluster(t)
	for _, name := range []string{"a/n1", "b/n1", "b/n2"} {
		c.Add(cluster.Node(name), &named{name: name})
	}
	_, _, err := client.New(c.Settings).At(t.Context(), "c")
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))

	c.Add("c/n1", &named{}).Close()
	api := client.New(c.Settings, client.WithPatience(0))
	for target, want := range map[string]string{"": "a/n1", "b": "b/n1", "b/n2": "b/n2"} {
		pinned, node, err := api.At(t.Context(), target)
		require.NoError(t, err)
		require.EqualValues(t, want, node)
		require.Equal(t, want, answerer(t, pinned))
	}
	_, _, err = api.At(t.Context(), "c")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

// GetDesktop says that a desktop's host is the node with its name.
func (*named) GetDesktop(_ context.Context, q *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	return &apiv1.GetDesktopResponse{Desktop: &apiv1.Desktop{Host: "a/" + q.GetName()}}, nil
}

func TestNearPrefersTheHostAndOutlivesIt(t *testing.T) {
	c := apitest.NewCluster(t)
	c.Add("a/n1", &named{name: "first"})
	host := c.Add("a/n2", &named{name: "host"})
	api := client.New(c.Settings)
	require.Equal(t, "first", answerer(t, api.Near(t.Context(), "unlisted")))
	near := api.Near(t.Context(), "n2")
	require.Equal(t, "host", answerer(t, near))
	host.Close()
	require.Equal(t, "first", answerer(t, near))
}
