package wan

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/cork"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// maxSilence is how long a connection may go without any segment from its peer.
const maxSilence = 6 * time.Second

// ErrSilent is the error of a connection that was closed because its peer could no longer be heard.
var ErrSilent = errors.New("the peer has gone silent")

// A Conn is a TLS 1.3 stream to another node. It breaks within seconds of the path
// doing so, but not because the path or the reader is slow. It closes with its Transport.
type Conn struct {
	net.Conn // the TLS connection
	tcp      *net.TCPConn
	eager    *eagerConn      // nil in a tunnel
	way      *way            // nil unless this end dialled a node
	leg      *leg            // of the way, that it took
	ctx      context.Context // ends, with the reason, when the connection is closed
	cancel   context.CancelCauseFunc
	peer     atomic.Pointer[cluster.Node] // once it has proved itself
	width    atomic.Pointer[width]        // see crosses
	narrow   bool                         // as in pipe
	version  int
	resting  atomic.Bool
}

// Stats is the kernel's view of what a connection has sent. Bytes include TLS's framing.
type Stats struct {
	Delivered   int64 // in all, with what has arrived beyond a loss; a short packet counts as a whole one
	RTT, MinRTT time.Duration

	Unsent int64 // bytes that wait in the kernel
}

// watched takes charge of a pipe, which is read and written through conn.
func (t *Transport) watched(p pipe, conn net.Conn) (*Conn, error) {
	_ = control(p.tcp, useBBR) // Listen has reported the failure
	c := &Conn{Conn: conn, tcp: p.tcp, way: p.way, leg: p.leg, narrow: p.narrow}
	if outer, tunnelled := p.Conn.(*Conn); tunnelled {
		c.ctx, c.cancel = outer.ctx, outer.cancel
	} else {
		c.ctx, c.cancel = context.WithCancelCause(t.ctx)
	}
	c.crosses(p.width)
	if !t.spawn(func() { c.watch(t.silence, t.config.Roster) }) {
		c.Close()
		return nil, net.ErrClosed
	}
	return c, nil
}

// astray reports whether the connection takes a way that has since been left, or has since widened.
func (c *Conn) astray() bool {
	return c.leg != nil && c.leg.ctx.Err() != nil || c.narrow && !c.width.Load().isNarrow()
}

// adopt takes charge of a pipe, and shakes hands as the side that wrap makes it.
// It closes the connection if that fails.
func (t *Transport) adopt(ctx context.Context, p pipe, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*Conn, tls.ConnectionState, error) {
	config.DynamicRecordSizingDisabled = true
	var eager *eagerConn
	socket := p.Conn
	if tcp, direct := socket.(*net.TCPConn); direct {
		eager = newEagerConn(tcp)
		socket = eager
	}
	below := cork.Wrap(socket)
	secure := wrap(below, config)
	c, err := t.watched(p, corked{secure, below})
	if err != nil {
		return nil, tls.ConnectionState{}, err
	}
	c.eager = eager
	if err := secure.HandshakeContext(ctx); err != nil {
		c.Close()
		return nil, tls.ConnectionState{}, err
	}
	state := secure.ConnectionState()
	c.peer.Store(new(pki.Peer(state)))
	return c, state, nil
}

// corked is a TLS connection whose records share system calls, and have all been written when Write returns.
type corked struct {
	net.Conn
	below *cork.Conn
}

func (c corked) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err == nil {
		err = c.below.Flush()
	}
	return n, err
}

// watch closes the connection when its Transport stops or its peer is removed or goes silent. It does the job of
// TCP_USER_TIMEOUT, which would also end a connection whose peer is alive and has stopped reading.
func (c *Conn) watch(silence time.Duration, roster *cluster.Roster) {
	defer c.Close()
	var segments uint32
	var acked uint64
	heard := time.Now()
	for clock.Sleep(c.ctx, clock.UntilBeat(silence/6)) == nil {
		if peer := c.peer.Load(); peer != nil && roster.Removed(*peer) {
			c.abort(removedError(*peer))
		}
		info, err := c.info()
		if err != nil {
			return
		}
		if stuck(info, acked) && info.Retransmits > 0 {
			c.stalled()
		}
		acked = info.Bytes_acked
		// Keepalives stop while data is waiting, so two ends that wait for each other are rightly quiet.
		bothWaiting := info.Snd_wnd == 0 && info.Rcv_wnd == 0 && info.Probes == 0
		switch {
		case info.Segs_in != segments || bothWaiting:
			segments, heard = info.Segs_in, time.Now()
		case c.resting.Load(): // see Wake
			heard = time.Now().Add(-silence / 2)
		case time.Since(heard) >= silence:
			c.abort(ErrSilent)
		}
	}
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	return n, c.explain(err)
}

func (c *Conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	return n, c.explain(err)
}

func (c *Conn) explain(err error) error {
	if errors.Is(err, net.ErrClosed) && errors.Is(context.Cause(c.ctx), ErrSilent) {
		return ErrSilent
	}
	return err
}

// Close never blocks, and may be called more than once. The kernel goes on sending what was written.
func (c *Conn) Close() error {
	c.cancel(net.ErrClosed)
	if err := c.tcp.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// abort closes the connection and discards what it has not delivered.
func (c *Conn) abort(cause error) {
	_ = c.tcp.SetLinger(0) // fails only if it is closed already
	c.cancel(cause)
	c.Close()
}

// Pace limits the rate at which the kernel sends, not counting TCP's and IP's headers. Zero lifts the limit.
func (c *Conn) Pace(bytesPerSecond int) error {
	if bytesPerSecond < 0 {
		return fmt.Errorf("cannot pace at %d bytes a second", bytesPerSecond)
	}
	if bytesPerSecond == 0 || bytesPerSecond > math.MaxInt32 {
		bytesPerSecond = -1
	}
	return c.setOption(unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
}

// Reprobe makes BBR forget the rate that it has found, and search for it as fast as on a new connection.
func (c *Conn) Reprobe() error {
	return c.explain(control(c.tcp, func(fd int) error {
		if now, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || now != "bbr" {
			return err
		}
		return errors.Join(unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"), useBBR(fd))
	}))
}

// Stats returns the connection's figures as they are now.
func (c *Conn) Stats() (Stats, error) {
	info, err := c.info()
	if err != nil {
		return Stats{}, err
	}
	stats := Stats{
		Delivered: int64(info.Delivered) * int64(info.Snd_mss),
		RTT:       time.Duration(info.Rtt) * time.Microsecond,
		MinRTT:    time.Duration(info.Min_rtt) * time.Microsecond,
		Unsent:    int64(info.Notsent_bytes),
	}
	if c.leg != nil && c.leg.via != nil { // the kernel sees only as far as the third node
		latest, least := c.way.roundTrips()
		stats.RTT, stats.MinRTT = max(stats.RTT, latest), max(stats.MinRTT, least)
	}
	return stats, nil
}

// DeliveryRate returns the kernel's latest sample, in bytes a second. It is zero once the connection is closed.
func (c *Conn) DeliveryRate() int64 {
	info, err := c.info()
	if err != nil {
		return 0
	}
	return int64(info.Delivery_rate)
}

func (c *Conn) info() (info *unix.TCPInfo, err error) {
	err = control(c.tcp, func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, c.explain(err)
}

func (c *Conn) setOption(level, option, value int) error {
	return c.explain(control(c.tcp, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) }))
}
