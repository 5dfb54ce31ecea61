//go:build long || external

package e2e

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/user/follow"
)

func TestConnectServesOrdinaryClients(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	require.Contains(t, user.fails(2, "connect", "anns", "--listen", "0.0.0.0:0"), "not a loopback address")
	c := user.connect("anns", "--follow=false")
	conn := c.dial()
	w.must("move", "anns", "south")
	c.says("the desktop is at north.*the desktop is at south")
	require.NoError(t, echoed(conn, bytes.Repeat([]byte("0123456789abcde"), 100_000)))

	_, err := io.WriteString(conn, "last words")
	require.NoError(t, err)
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	rest, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "last words", string(rest))
	require.NotContains(t, c.said(), "rebooted")

	conn = c.dial()
	w.must("desktop", "stop", "anns")
	early := user.connect("anns", "--follow=false")
	early.says("does not answer.*: it is stopped")
	w.must("desktop", "start", "anns")
	w.cut(conn)
	c.says("the desktop has rebooted")
	c.dial()
	early.says("answers again")
	early.dial()
	require.Equal(t, 1, strings.Count(c.said(), "rebooted"))

	w.must("desktop", "delete", "anns")
	c.quits("has been deleted")
	early.quits("has been deleted")
}

// A distant socket holds back all that it receives, unless the user is at its site.
type distant struct {
	net.Conn
	isNear func() bool
}

func (d distant) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	if !d.isNear() {
		<-time.After(60 * time.Millisecond)
	}
	return n, err
}

func TestASessionFollowsThroughTheDialerThatItIsGiven(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	settings, _, err := w.api.NewUserToken(w.soon(), "ann", time.Hour)
	require.NoError(t, err)
	var at atomic.Value
	at.Store(north)
	dial := func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err != nil || protocol == "tcp" {
			return conn, err
		}
		return distant{conn, func() bool {
			return slices.ContainsFunc(w.Nodes(at.Load().(cluster.Site)), func(n cluster.Node) bool { return w.nodes[n].APIListen == address })
		}}, nil
	}
	var mu sync.Mutex
	latest := map[follow.Kind]cluster.Site{}
	hears := func(site cluster.Site, kinds ...follow.Kind) {
		w.eventually(func(c *assert.CollectT) {
			mu.Lock()
			defer mu.Unlock()
			for _, kind := range kinds {
				assert.Equal(c, site, latest[kind], kind)
			}
		})
	}
	session, err := follow.Open(w.soon(), follow.Config{Desktop: "anns", Settings: settings, Dial: dial, Interval: 20 * time.Millisecond, Notify: func(e follow.Event) {
		mu.Lock()
		defer mu.Unlock()
		latest[e.Kind] = e.Site
	}})
	require.NoError(t, err)
	defer session.Close()
	conn, err := session.Dial(w.soon(), "echo")
	require.NoError(t, err)
	hears(north, follow.Located, follow.Entered, follow.Measured)

	at.Store(west)
	hears(west, follow.Entered, follow.Requested, follow.Arrived, follow.Located, follow.Measured)
	w.works(conn)

	require.NoError(t, session.Close())
	require.ErrorIs(t, session.Err(), net.ErrClosed)
	w.eventually(func(c *assert.CollectT) {
		var stacks strings.Builder
		assert.NoError(c, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		assert.NotContains(c, stacks.String(), "internal/user/follow")
	})
}
