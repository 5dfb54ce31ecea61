//go:build long || external

package e2e

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/user/follow"
)

// A picky socket loses the datagrams that it is told to.
type picky struct {
	net.Conn
	loses func(access.Kind) bool
}

func (p picky) Write(datagram []byte) (int, error) {
	if kind, _ := access.Peek(datagram); p.loses(kind) {
		return len(datagram), nil
	}
	return p.Conn.Write(datagram)
}

func (p picky) Read(buffer []byte) (int, error) {
	for {
		n, err := p.Conn.Read(buffer)
		if kind, _ := access.Peek(buffer[:n]); err != nil || !p.loses(kind) {
			return n, err
		}
	}
}

// fromWest dials for a user to whom west is nearest, since only its gateways get probes.
func (w *world) fromWest(loses func(atWest bool, kind access.Kind) bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err != nil || protocol == "tcp" {
			return conn, err
		}
		atWest := slices.ContainsFunc(w.Nodes(west), func(n cluster.Node) bool { return w.nodes[n].APIListen == address })
		return picky{conn, func(kind access.Kind) bool { return !atWest && kind == access.Probe || loses(atWest, kind) }}, nil
	}
}

func TestConnectAndItsNearestSite(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	user, _, err := w.api.NewUserToken(w.soon(), "ann", time.Hour)
	require.NoError(t, err)
	works := func(session *follow.Session) net.Conn {
		conn, err := session.Dial(w.soon(), "echo")
		require.NoError(t, err)
		w.works(conn)
		return conn
	}

	// No probe of another site is answered, so the policy cannot help in these.
	cfg := follow.Config{Desktop: "anns", Settings: user, Stay: true}
	cfg.Dial = w.fromWest(func(atWest bool, kind access.Kind) bool { return atWest && kind == access.Hello })
	session, err := follow.Open(w.soon(), cfg)
	require.NoError(t, err, "west answers probes, and lets nobody in")
	works(session)
	require.NoError(t, session.Close())

	cfg.Dial = w.fromWest(func(bool, access.Kind) bool { return true })
	_, err = follow.Open(w.soon(), cfg)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	var dead atomic.Bool
	cfg.Dial = w.fromWest(func(atWest bool, _ access.Kind) bool { return atWest && dead.Load() })
	session, err = follow.Open(w.soon(), cfg)
	require.NoError(t, err)
	conn := works(session)
	dead.Store(true)
	w.works(conn)
	require.NoError(t, session.Close())

	w.must("desktop", "pin", "anns")
	var mu sync.Mutex
	var asked []follow.Kind
	session, err = follow.Open(w.soon(), follow.Config{
		Desktop: "anns", Settings: w.admin, Interval: 20 * time.Millisecond, Dial: w.fromWest(func(bool, access.Kind) bool { return false }),
		Notify: func(e follow.Event) {
			mu.Lock()
			defer mu.Unlock()
			if e.Kind == follow.Requested || e.Kind == follow.Refused {
				asked = append(asked, e.Kind)
			}
		},
	})
	require.NoError(t, err)
	defer session.Close()
	w.eventually(func(c *assert.CollectT) {
		mu.Lock()
		defer mu.Unlock()
		assert.Contains(c, asked, follow.Refused, "a pin holds against an admin's following too")
		assert.NotContains(c, asked, follow.Requested)
	})
}

func TestConnectTellsOfASilenceBeforeTheAPIHasFailed(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	var offline atomic.Bool
	told := make(chan error, 1)
	session, err := follow.Open(w.soon(), follow.Config{
		Desktop: "anns", Settings: w.admin, Stay: true, Interval: 100 * time.Millisecond,
		Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
			return picky{conn, func(access.Kind) bool { return offline.Load() }}, err
		},
		Notify: func(e follow.Event) {
			if e.Kind == follow.Silent && offline.Load() && len(told) == 0 {
				told <- e.Err
			}
		},
	})
	require.NoError(t, err)
	defer session.Close()
	offline.Store(true)
	require.ErrorContains(t, <-told, "yet to say why")
}

func TestASessionThatBeganOnAStoppedDesktopReachesNoNamesake(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "desk", north)
	w.must("desktop", "stop", "desk")
	session, err := follow.Open(w.soon(), follow.Config{Desktop: "desk", Settings: w.admin, Stay: true, Interval: time.Hour})
	require.NoError(t, err)
	defer session.Close()
	w.must("desktop", "delete", "desk", "--keep", "0")
	w.give("bob", "desk", north)
	_, err = session.Dial(w.soon(), "echo")
	require.Error(t, err)
	require.Error(t, session.Err())
}
