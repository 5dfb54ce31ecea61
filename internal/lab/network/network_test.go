//go:build external

package network

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var plain = Conditions{Mbit: 100, Queue: 50 * time.Millisecond, Delay: time.Millisecond}

func nodeOf(site, node int) cluster.Node { return cluster.Node(fmt.Sprint("s", site, "/", node)) }

// build makes sites s0, s1, ... with nodes 0 to 2.
func build(t testing.TB, links ...Conditions) *Network {
	var sites []Site
	for i, link := range links {
		sites = append(sites, Site{Name: nodeOf(i, 0).Site(), Nodes: []cluster.Node{nodeOf(i, 0), nodeOf(i, 1), nodeOf(i, 2)}, Link: link})
	}
	n, err := New(sites, 1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	return n
}

func setOption(t testing.TB, conn syscall.Conn, set func(fd int) error) {
	socket, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { require.NoError(t, set(int(fd))) }))
}

func tcpPair(t testing.TB, n *Network, from, to cluster.Node) (near, far net.Conn) {
	var listener net.Listener
	require.NoError(t, n.Do(to, func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(n.Addr(to), 0).String())
		return err
	}))
	defer listener.Close()
	near, err := n.Dial(t.Context(), from, "tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	setOption(t, near.(*net.TCPConn), func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	return near, far
}

// udpPair's near end is connected, so it would see any ICMP error.
func udpPair(t testing.TB, n *Network, from, to cluster.Node) (near net.Conn, far *net.UDPConn) {
	require.NoError(t, n.Do(to, func() (err error) {
		far, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(n.Addr(to), 0)))
		return err
	}))
	setOption(t, far, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20) })
	near, err := n.Dial(t.Context(), from, "udp", far.LocalAddr().String())
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// blast sends numbered datagrams in IP packets of the given size, and returns the numbers that arrive.
func blast(t testing.TB, n *Network, from, to cluster.Node, count, size int) (arrived []uint32) {
	near, far := udpPair(t, n, from, to)
	datagram := make([]byte, size-28)
	for i := range count {
		binary.BigEndian.PutUint32(datagram, uint32(i))
		_, err := near.Write(datagram)
		require.NoError(t, err)
	}
	for len(arrived) < count {
		require.NoError(t, far.SetReadDeadline(time.Now().Add(200*time.Millisecond+time.Duration(count)*100*time.Microsecond)))
		if _, err := far.Read(datagram); err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			break
		}
		arrived = append(arrived, binary.BigEndian.Uint32(datagram))
	}
	_, err := near.Write(datagram)
	require.NoError(t, err, "the sender was told of a drop")
	return arrived
}

// push sends size bytes, and returns once they have arrived.
func push(near, far net.Conn, size int64) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for chunk, left := make([]byte, 1<<20), size; left > 0; left -= 1 << 20 {
			if _, err := near.Write(chunk[:min(left, 1<<20)]); err != nil {
				far.Close()
			}
		}
	})
	_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.LimitReader(far, size), make([]byte, 1<<20))
	return err
}

func roundTrip(t testing.TB, near, far net.Conn) time.Duration {
	began, b := time.Now(), []byte{0}
	for _, step := range []func([]byte) (int, error){near.Write, far.Read, far.Write, near.Read} {
		_, err := step(b)
		require.NoError(t, err)
	}
	return time.Since(began)
}

func traffic(t testing.TB, n *Network) map[cluster.Site]Traffic {
	stats, err := n.Stats()
	require.NoError(t, err)
	return stats.Traffic
}

func TestRoundTripCrossesBothUplinksTwice(t *testing.T) {
	a, b := plain, plain
	a.Delay, b.Delay = 5*time.Millisecond, 35*time.Millisecond
	near, far := tcpPair(t, build(t, a, b), "s0/0", "s1/0")
	best := min(roundTrip(t, near, far), roundTrip(t, near, far), roundTrip(t, near, far))
	require.GreaterOrEqual(t, best, 80*time.Millisecond)
	require.Less(t, best, 120*time.Millisecond)
}

func TestSitesShareTheirUplink(t *testing.T) {
	n := build(t, plain, plain, plain)
	for name, flows := range map[string][][2]cluster.Node{
		"out": {{"s0/0", "s1/0"}, {"s0/1", "s2/0"}},
		"in":  {{"s1/0", "s0/0"}, {"s2/0", "s0/1"}},
	} {
		began := time.Now()
		var group sync.WaitGroup
		for _, flow := range flows {
			near, far := tcpPair(t, n, flow[0], flow[1])
			group.Go(func() { require.NoError(t, push(near, far, 2_500_000)) })
		}
		group.Wait()
		require.Greater(t, time.Since(began), 400*time.Millisecond, name)
	}
}

func TestQueueDropsItsTailAndSlowLinkShortensIt(t *testing.T) {
	link := plain
	link.Mbit = 12 // a packet a millisecond
	n := build(t, link, plain)
	require.InDelta(t, 100, len(blast(t, n, "s0/0", "s1/0", 300, 1500)), 50)
	undo, err := n.SlowLink("s0", 1.2)
	require.NoError(t, err)
	require.Less(t, len(blast(t, n, "s1/0", "s0/0", 40, 1500)), 15)
	require.NoError(t, undo())
	require.Len(t, blast(t, n, "s1/0", "s0/0", 40, 1500), 40)
}

func TestLossComesInBurstsAndJitterKeepsOrder(t *testing.T) {
	const blasts, count = 4, 15000 // so many that netem, which has no seed, stays within the bounds
	roomy := Conditions{Mbit: 100, Queue: time.Second, Delay: 3 * time.Millisecond, Jitter: 2 * time.Millisecond}
	lossy := roomy
	lossy.LossPercent, lossy.LossBurst = 5, 4
	n := build(t, lossy, roomy)
	for _, way := range [][2]cluster.Node{{"s0/0", "s1/0"}, {"s1/0", "s0/0"}} {
		var lost, bursts float64
		for range blasts {
			arrived := blast(t, n, way[0], way[1], count, 200)
			require.True(t, slices.IsSorted(arrived))
			lost += float64(count - len(arrived))
			for i := 1; i < len(arrived); i++ {
				if arrived[i] != arrived[i-1]+1 {
					bursts++
				}
			}
		}
		t.Logf("%v: %.2f%% lost in bursts of %.2f", way, 100*lost/(blasts*count), lost/bursts)
		require.InEpsilon(t, 0.05, lost/(blasts*count), 0.25)
		require.InEpsilon(t, 4, lost/bursts, 0.25)
	}
}

func TestCountersSeeOnlyTheWAN(t *testing.T) {
	n := build(t, plain, plain, plain)
	require.Len(t, blast(t, n, "s0/0", "s0/1", 100, 1000), 100)
	var want uint64
	for _, shaped := range []bool{true, false, false, true, false} {
		require.NoError(t, n.SetShaped(shaped))
		near, far := udpPair(t, n, "s0/0", "s1/0")
		_, err := near.Write(make([]byte, 1000))
		require.NoError(t, err)
		_, err = far.Read(make([]byte, 1000))
		require.NoError(t, err)
		want += 1028
		require.Equal(t, map[cluster.Site]Traffic{"s0": {Up: want}, "s1": {Down: want}, "s2": {}}, traffic(t, n))
	}
}

func TestConnectionSurvivesLifting(t *testing.T) {
	n := build(t, plain, plain)
	near, far := tcpPair(t, n, "s0/0", "s1/0")
	var pusher sync.WaitGroup
	pusher.Go(func() { require.NoError(t, push(near, far, 64<<20)) })
	defer pusher.Wait()
	pingNear, pingFar := tcpPair(t, n, "s0/1", "s1/1")
	for range 5 {
		require.NoError(t, n.SetShaped(true))
		require.GreaterOrEqual(t, roundTrip(t, pingNear, pingFar), 4*plain.Delay)
		require.NoError(t, n.SetShaped(false))
	}
}

func TestFaultsDropSilently(t *testing.T) {
	ways := [][2]cluster.Node{{"s0/0", "s0/1"}, {"s0/1", "s0/0"}, {"s0/0", "s1/0"}, {"s1/0", "s0/0"}, {"s0/1", "s2/0"}, {"s2/0", "s0/1"}, {"s1/0", "s2/0"}, {"s0/0", "s0/0"}}
	for name, c := range map[string]struct {
		begin func(*Network) (Undo, error)
		open  string // for each way
	}{
		"isolate-node": {func(n *Network) (Undo, error) { return n.IsolateNode("s0/0") }, "00001111"},
		"isolate-site": {func(n *Network) (Undo, error) { return n.IsolateSite("s0") }, "11000011"},
		"cut":          {func(n *Network) (Undo, error) { return n.Cut("s0", "s1") }, "11001111"},
		"cut-one-way":  {func(n *Network) (Undo, error) { return n.CutOneWay("s0", "s1") }, "11011111"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := build(t, plain, plain, plain)
			open := func() (s string) {
				for _, way := range ways {
					s += fmt.Sprint(len(blast(t, n, way[0], way[1], 1, 100)))
				}
				return s
			}
			for _, shaped := range []bool{true, false} {
				require.NoError(t, n.SetShaped(shaped))
				first, err := c.begin(n)
				require.NoError(t, err)
				second, err := c.begin(n)
				require.NoError(t, err)
				require.NoError(t, first())
				require.NoError(t, first())
				require.Equal(t, c.open, open())
				require.NoError(t, second())
				require.Equal(t, "11111111", open())
			}
		})
	}
}

func TestBadInput(t *testing.T) {
	_, err := New([]Site{{Name: "north"}}, 1)
	require.ErrorContains(t, err, "uplink of site north: a rate of 0")
	n := build(t, plain)
	_, err = n.IsolateNode("s0/9")
	require.ErrorContains(t, err, `no node "s0/9"`)
	_, err = n.Cut("s0", "south")
	require.ErrorContains(t, err, `no site "south"`)
	_, err = n.SlowLink("s0", 0)
	require.ErrorContains(t, err, "rate of 0")
}
