package probe

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/hashicorp/yamux"
)

// Over TCP, the desktops of one process share a connection, with a stream each. A fleet has more of them than the observer may have open files.
var sessions = struct {
	sync.Mutex
	to map[string]*yamux.Session
}{to: map[string]*yamux.Session{}}

// streamConfig has no timeouts, since a node may be paused for any time. TCP's keepalives find a machine that is gone.
func streamConfig() *yamux.Config {
	c := yamux.DefaultConfig()
	c.EnableKeepAlive, c.StreamOpenTimeout, c.ConnectionWriteTimeout, c.LogOutput = false, 0, 24*time.Hour, io.Discard
	return c
}

// A stream's Close ends a Read that is waiting, as a socket's does.
type stream struct{ *yamux.Stream }

func (s stream) Close() error {
	_ = s.SetReadDeadline(time.Now()) // which never fails
	return s.Stream.Close()
}

func dialStream(ctx context.Context, address, boot string) (net.Conn, error) {
	sessions.Lock()
	defer sessions.Unlock()
	if s := sessions.to[address]; s == nil || s.IsClosed() {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		if err = sound(conn, boot); !stop() || err != nil {
			conn.Close()
			return nil, cmp.Or(ctx.Err(), err)
		}
		sessions.to[address], _ = yamux.Client(conn, streamConfig()) // fails only for a bad configuration
	}
	s, err := sessions.to[address].OpenStream()
	return stream{s}, err
}

// serveStreams hears each stream of a connection, until that ends.
func (o *Observer) serveStreams(ctx context.Context, conn net.Conn) {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if o.clocks.listen(conn) != nil {
		return
	}
	session, _ := yamux.Server(conn, streamConfig()) // likewise
	defer session.Close()
	for {
		s, err := session.AcceptStreamWithContext(ctx)
		if err != nil {
			return
		}
		wg.Go(func() { o.serve(ctx, stream{s}) })
	}
}
