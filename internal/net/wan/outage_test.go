//go:build external

// These tests need root, to attach filters to TCP sockets.

package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// deafen makes the kernel drop every packet that comes to a socket, without a word to the sender.
func deafen(fd int) error {
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
}

func hear(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }

func TestSilentPeerIsNoticed(t *testing.T) {
	t.Parallel()
	dialled, _ := streamPair(t, func(t *Transport) { t.silence = 2 * time.Second })
	require.NoError(t, control(dialled.tcp, deafen))
	require.ErrorIs(t, await(t, write(dialled, make([]byte, 32<<20))), ErrSilent)
}

// startTapped starts a node that also reports each connection of its Control lane.
func startTapped(bed *testbed) (*testNode, chan *Conn) {
	conns := make(chan *Conn, 100)
	return bed.start("a/2", func(t *Transport) {
		t.silence = time.Hour
		name := orderedLanes[Control].purpose
		read := t.handlers[name]
		t.handlers[name] = func(from *peer, conn *Conn, serial uint64) {
			conns <- conn
			read(from, conn, serial)
		}
	}), conns
}

func TestStalledConnectionIsReplaced(t *testing.T) {
	bed := newTestbed(t, "a")
	a := bed.start("a/1", func(t *Transport) { t.silence, t.stall = time.Hour, bed.nodes["a/1"].usualStall })
	b, conns := startTapped(bed)
	repeat(a, b, Control, "before")
	stalled := await(t, conns)
	require.NoError(t, stalled.tcp.SetKeepAlive(false))
	require.NoError(t, control(stalled.tcp, deafen))
	repeat(a, b, Control, "after")
	require.NotEmpty(t, conns)
}

// BenchmarkOutage reports how long the Control lane takes to work again after a silent outage.
func BenchmarkOutage(b *testing.B) {
	for _, length := range []time.Duration{10 * time.Millisecond, 250 * time.Millisecond, 700 * time.Millisecond, 3500 * time.Millisecond, 9 * time.Second} {
		b.Run(length.String(), func(b *testing.B) {
			var worst time.Duration
			for b.Loop() {
				bed := newTestbed(b, "a")
				from := bed.start("a/1", func(t *Transport) { t.stall = stallAfter })
				to, conns := startTapped(bed)
				repeat(from, to, Control, "before")
				conn := await(b, conns)
				require.NoError(b, control(conn.tcp, deafen))
				require.NoError(b, control(to.listener, deafen))
				for start := time.Now(); time.Since(start) < length; _ = clock.Sleep(b.Context(), 5*time.Millisecond) {
					from.Send("a/2", Control, []byte("during"))
				}
				_ = control(conn.tcp, hear) // a long outage has closed it
				require.NoError(b, control(to.listener, hear))
				ended := time.Now()
				repeat(from, to, Control, "after")
				worst = max(worst, time.Since(ended))
			}
			b.ReportMetric(worst.Seconds()*1e3, "ms-worst-recovery")
		})
	}
}
