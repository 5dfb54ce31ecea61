//go:build external

package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

var measureGateway = flag.Bool("measure-gateway", false, "print the gateway's figures, which takes a few minutes")

// seat is where the user sits.
const seat cluster.Node = "south/1"

// farAndLossy returns three sites that are 80 ms of round trip apart, and lose 1% each way.
func farAndLossy() testbed.Options {
	sites := threeSites()
	for i := range sites {
		sites[i].Link = network.Conditions{Mbit: 100, Delay: 20 * time.Millisecond, Queue: 50 * time.Millisecond, LossPercent: 0.5}
	}
	return testbed.Options{Sites: sites}
}

func (d *desktop) visitFromSeat() visitor {
	return d.visit(gateway.Config{Site: seat.Site(), Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		return d.links().Dial(ctx, seat, protocol, address)
	}})
}

// waits are the times that requests took.
type waits []time.Duration

func (s waits) at(share float64) time.Duration {
	return slices.Sorted(slices.Values(s))[int(share*float64(len(s)-1))]
}

func (s waits) String() string {
	at := func(share float64) time.Duration { return s.at(share).Round(time.Microsecond) }
	return fmt.Sprintf("n=%d p50=%v p90=%v p99=%v max=%v", len(s), at(0.5), at(0.9), at(0.99), at(1))
}

// requestWhile makes one small request after another on each connection, for as long as during takes.
func requestWhile(t *testing.T, conns []net.Conn, gap time.Duration, during func()) waits {
	each := make([]waits, len(conns))
	var askers errgroup.Group
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i, conn := range conns {
		askers.Go(func() error {
			for back := make([]byte, 32); ctx.Err() == nil; <-time.After(gap) {
				request, began := fmt.Sprintf("%16d%16d", i, len(each[i])), time.Now()
				if _, err := io.WriteString(conn, request); err != nil {
					return err
				}
				if _, err := io.ReadFull(conn, back); err != nil {
					return err
				}
				if each[i] = append(each[i], time.Since(began)); string(back) != request {
					return fmt.Errorf("sent %q and got back %q", request, back)
				}
			}
			return nil
		})
	}
	during()
	stop()
	require.NoError(t, askers.Wait())
	return slices.Concat(each...)
}

func lasting(d time.Duration) func() { return func() { <-time.After(d) } }

func TestTwentyMovesAddLittleToAClientsWait(t *testing.T) {
	w := newWorld(t, farAndLossy())
	d := w.boot("alice", light())
	conns := []net.Conn{d.visitFromSeat().echo()}
	var added waits
	for i := range 20 {
		to := []cluster.Site{south, north, west, south, west, north}[i%6]
		usual := requestWhile(t, conns, time.Millisecond, lasting(300*time.Millisecond)).at(0.5)
		added = append(added, requestWhile(t, conns, time.Millisecond, func() { move(d, to) }).at(1)-usual)
		t.Logf("to %s: usually %v, and the move added %v", to, usual.Round(time.Microsecond), added[i].Round(time.Millisecond))
	}
	t.Log(added)
	require.LessOrEqual(t, added.at(1), check.Limit)
	require.Equal(t, 20, d.judge().CutoversCompared)
}

// plainEcho returns a TCP connection from the seat to an echo server on a node.
func (w *world) plainEcho(node cluster.Node, control string) net.Conn {
	var listener net.Listener
	var conn net.Conn
	set := func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			assert.NoError(w.t, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, control))
		})
	}
	config := net.ListenConfig{Control: set}
	config.SetMultipathTCP(false)
	require.NoError(w.t, w.links().Do(node, func() (err error) {
		listener, err = config.Listen(w.t.Context(), "tcp", w.links().Addr(node).String()+":0")
		return err
	}))
	defer listener.Close()
	require.NoError(w.t, w.links().Do(seat, func() (err error) {
		conn, err = (&net.Dialer{Control: set}).Dial("tcp", listener.Addr().String())
		return err
	}))
	server, err := listener.Accept()
	require.NoError(w.t, err)
	var echo sync.WaitGroup
	echo.Go(func() { _, _ = io.Copy(server, server) }) // until it is closed
	w.t.Cleanup(echo.Wait)
	w.t.Cleanup(func() { conn.Close(); server.Close() })
	return conn
}

// flood keeps a connection full both ways for a while, and returns how many Mbit/s came back. It closes the connection.
func flood(conn net.Conn, length time.Duration) float64 {
	var writer sync.WaitGroup
	defer writer.Wait()
	defer conn.Close()
	writer.Go(func() {
		for block, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = conn.Write(block)
		}
	})
	_ = conn.SetReadDeadline(time.Now().Add(length)) // which ends the copy
	n, _ := io.Copy(io.Discard, conn)
	return float64(n) * 8 / 1e6 / length.Seconds()
}

// toMeasure returns a desktop of true size, with no fine heartbeat.
func toMeasure(t *testing.T) *desktop {
	if !*measureGateway {
		t.Skip("needs -measure-gateway")
	}
	profile := light()
	profile.MemoryMiB, profile.MemoryMix = 256, workload.Mix{Zero: 100}
	d := newWorld(t, farAndLossy()).boot("alice", profile)
	require.NoError(t, d.observer.SetFine(d.name, false))
	return d
}

func measure(t *testing.T, name string, length time.Duration, open func() net.Conn) {
	conns := make([]net.Conn, 10)
	for i := range conns {
		conns[i] = open()
		defer conns[i].Close()
	}
	t.Logf("%s, one asking: %v", name, requestWhile(t, conns[:1], time.Millisecond, lasting(length)))
	t.Logf("%s, ten asking: %v", name, requestWhile(t, conns, time.Millisecond, lasting(length)))
	var mbit float64
	beside := requestWhile(t, conns[:1], time.Millisecond, func() { mbit = flood(conns[1], length) })
	t.Logf("%s, bulk: %.1f Mbit/s each way, and one asking beside it: %v", name, mbit, beside)
}

func TestMeasureTheGatewayOnAWAN(t *testing.T) {
	d := toMeasure(t)
	measure(t, "gateway", 20*time.Second, d.visitFromSeat().echo)
	for _, control := range []string{"bbr", "cubic"} {
		measure(t, "TCP "+control, 20*time.Second, func() net.Conn { return d.plainEcho(d.host(), control) })
	}
}

func TestMeasureTheGatewayOnALAN(t *testing.T) {
	d := toMeasure(t)
	move(d, d.others(seat)[0])
	measure(t, "TCP", 5*time.Second, func() net.Conn { return d.plainEcho(d.host(), "cubic") })
	v := d.visitFromSeat()
	measure(t, "gateway", 5*time.Second, v.echo)
	conns := make([]net.Conn, 1000)
	for i := range conns {
		conns[i] = v.echo()
	}
	t.Logf("1,000 asking ten times a second: %v", requestWhile(t, conns, 100*time.Millisecond, lasting(5*time.Second)))
	t.Logf("1,000 asking flat out: %v", requestWhile(t, conns, 0, lasting(5*time.Second)))
	t.Logf("1,000 asking through a move: %v", requestWhile(t, conns, 100*time.Millisecond, func() { move(d, north) }))
}
