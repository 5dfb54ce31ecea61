package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/users/access"
	client "github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A slowSocket delays all that it sends.
type slowSocket struct {
	net.Conn
	*slowPath
}

type slowPath struct {
	delay  atomic.Int64
	hellos atomic.Int32
}

func (p *slowPath) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return slowSocket{conn, p}, err
}

func (s slowSocket) Write(p []byte) (int, error) {
	if kind, _ := access.Peek(p); kind == access.Hello {
		s.hellos.Add(1)
	}
	datagram := append([]byte(nil), p...)
	time.AfterFunc(time.Duration(s.delay.Load()), func() { _, _ = s.Conn.Write(datagram) }) // the socket may have been closed
	return len(p), nil
}

// typist returns a client that has entered at another site than its desktop's, and a way to send a byte and wait for its arrival.
func typist(r *rig, path *slowPath) (c *client.Client, press func()) {
	s := r.sink()
	c, err := r.openWith(client.Config{Token: "good", Site: entry.Site(), Dial: path.dial})
	require.NoError(r, err)
	conn, err := c.Dial(r.Context(), "sink")
	require.NoError(r, err)
	return c, func() {
		before := s.total.Load()
		_, err := conn.Write([]byte{1})
		require.NoError(r, err)
		require.Eventually(r, func() bool { return s.total.Load() > before }, patience, time.Millisecond)
	}
}

func TestAnIdleUserCausesNoSearch(t *testing.T) {
	t.Parallel()
	r := newRig(t, spare)
	c := r.user()
	r.searches.Store(0)
	for range 2 * lookAfterPackets {
		c.say(access.Carry, "", "\x01\x00\x01\x01\x01\x01"+"\x01\x00\x00\x00\x00\x00\x00") // a header, and a bare acknowledgement
		time.Sleep(lookAfter / 2)
	}
	c.say(access.Login, "", "")
	m, err := c.channel.Open(c.read())
	require.NoError(t, err)
	require.Equal(t, access.Granted, m.Verb, "a ping is answered, and nothing before it was")
	require.Zero(t, r.searches.Load())
}

func TestAClientStaysWhenEveryGatewayIsSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t, spare)
	path := new(slowPath)
	c, press := typist(r, path)
	was, changed := c.Route()
	hellos := path.hellos.Load()
	const delay = 1200 * time.Millisecond
	path.delay.Store(int64(delay))
	due := time.Now().Add(delay)
	press()
	// Until the acknowledgement is back, a path that turns fast would let a new handshake win fairly.
	require.Eventually(t, func() bool { return c.Silence() < time.Since(due) }, patience, time.Millisecond)
	path.delay.Store(0)
	time.Sleep(time.Second) // for what is on its way
	press()
	require.Greater(t, path.hellos.Load(), hellos, "it began to look for another")
	select {
	case <-changed:
		now, _ := c.Route()
		t.Fatalf("it left %s for %s: %v", was.Gateway, now.Gateway, now.Failure)
	default:
	}
}
