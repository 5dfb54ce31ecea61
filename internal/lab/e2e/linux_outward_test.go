//go:build external

package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// The outside is a machine in the lab's own namespaces, which have no route to anything else. It comes after the three sites.
var (
	outside        = network.Roamer{Name: "outside", Link: network.Conditions{Mbit: 100, Delay: time.Millisecond, Queue: 50 * time.Millisecond}}
	outsideAddress = netip.MustParseAddr("10.201.3.1")
)

const openPort, shutPort, namePort = 7000, 7001, 7053

// listenAt starts a TCP server on a machine, and returns a count of its connections.
func (w *world) listenAt(machine cluster.Node, port int, serve func(net.Conn)) *atomic.Int32 {
	var listener net.Listener
	require.NoError(w.t, w.links().Do(machine, func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprint(":", port))
		return err
	}))
	w.t.Cleanup(func() { listener.Close() })
	count := new(atomic.Int32)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			count.Add(1)
			w.t.Cleanup(func() { conn.Close() })
			go serve(conn)
		}
	}()
	return count
}

// serveNames answers each question for an IPv4 address with the outside's, and any other with nothing.
func (w *world) serveNames() {
	var socket net.PacketConn
	require.NoError(w.t, w.links().Do(outside.Node(), func() (err error) {
		socket, err = net.ListenPacket("udp4", fmt.Sprint(":", namePort))
		return err
	}))
	w.t.Cleanup(func() { socket.Close() })
	go func() {
		for buffer := make([]byte, 512); ; {
			n, from, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			answer := buffer[:n]
			if answer[2], answer[3] = 0x81, 0x80; answer[n-3] == 1 {
				answer[7] = 1
				answer = append(append(answer, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x01\x00\x04"...), outsideAddress.AsSlice()...)
			}
			_, _ = socket.WriteTo(answer, from) // the guest asks again
		}
	}()
}

// captureFrom counts the bytes of TCP data that a node's network card sends to the outside, and its attempts to connect there, until end is called.
func (w *world) captureFrom(node cluster.Node) (end func() int) {
	const everything = unix.ETH_P_ALL << 8 // in network order
	var fd int
	require.NoError(w.t, w.links().Do(node, func() (err error) {
		fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, everything)
		return err
	}))
	require.NoError(w.t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
	capture := os.NewFile(uintptr(fd), "capture")
	var bytes atomic.Int64
	var reader sync.WaitGroup
	w.t.Cleanup(func() { capture.Close() })
	reader.Go(func() {
		for buffer := make([]byte, 1<<16); ; {
			n, err := capture.Read(buffer)
			if err != nil {
				return
			}
			ip := header.IPv4(buffer[:n])
			if ip.IsValid(n) && guestnet.Addr(ip.DestinationAddress()) == outsideAddress && ip.TransportProtocol() == header.TCPProtocolNumber {
				segment := header.TCP(ip.Payload())
				bytes.Add(int64(len(segment.Payload())) + int64(segment.Flags()&header.TCPFlagSyn))
			}
		}
	})
	return func() int {
		require.NoError(w.t, capture.SetReadDeadline(time.Now().Add(100*time.Millisecond))) // in which it reads what is queued
		reader.Wait()
		capture.Close()
		return int(bytes.Load())
	}
}

// wakesSilent ends a fault of the node that has a stale copy, and checks that this sends nothing outward before it has gone.
func (w *world) wakesSilent(stale cluster.Node, heal heal) {
	w.t.Helper()
	copies, sent := w.qemusOn(stale), w.captureFrom(stale)
	require.NotEmpty(w.t, copies)
	heal()
	w.eventually(func(c *assert.CollectT) {
		assert.False(c, slices.ContainsFunc(w.qemusOn(stale), func(q qemu) bool { return q.pid == copies[0].pid }))
	})
	w.whole()
	require.Zero(w.t, sent(), "the stale copy sent something")
}

// withOutside adds that machine to a cluster, whose guests may reach its open port and its name server.
func withOutside(options testbed.Options) testbed.Options {
	options.Roamers, options.GuestDNS = []network.Roamer{outside}, []netip.AddrPort{netip.AddrPortFrom(outsideAddress, namePort)}
	options.GuestAllow = []config.Target{{Range: netip.PrefixFrom(outsideAddress, 32), Port: openPort}}
	return options
}

func TestAGuestReachesOnlyWhatItMayAndOnlyWhileItIsTheOwner(t *testing.T) {
	options := withOutside(shaped(100))
	options.FailoverAfter = 8 * time.Second
	options.GuestAllow = append(options.GuestAllow, config.Target{Range: netip.MustParsePrefix("10.201.0.0/23")}) // north's and south's LANs
	takeTurn(t)
	g := emptyWorld(t).bootLinux(options)
	require.Equal(t, outsideAddress, g.links().Addr(outside.Node()))
	g.serveNames()
	var heard atomic.Int64
	ended := make(chan error, 1000)
	g.listenAt(outside.Node(), openPort, func(conn net.Conn) {
		_, err := io.Copy(conn, io.TeeReader(conn, counter{&heard}))
		conn.Close()
		ended <- err
	})
	shell := g.login()
	run := func(command string) string {
		output, err := shell.Run(command)
		require.NoError(t, err, output)
		return strings.TrimSpace(output)
	}
	run("online")
	out := fmt.Sprint("nc ", outsideAddress, " ", openPort)

	t.Log("it finds a server by name, and has a large answer back exactly")
	require.Contains(t, run("nslookup -type=a files.example"), outsideAddress.String())
	require.Equal(t, run("seq 200000 | sha256sum"), run("seq 200000 | "+out+" | sha256sum"))
	require.NoError(t, <-ended)

	t.Log("it is refused a private address that is not listed, and the nodes although their range is")
	host := g.host()
	for _, machine := range []cluster.Node{outside.Node(), host, "south/2"} {
		reached := g.listenAt(machine, shutPort, func(conn net.Conn) { conn.Close() })
		require.Contains(t, run(fmt.Sprint("nc ", g.links().Addr(machine), " ", shutPort, " </dev/null; true")), "refused")
		require.Zero(t, reached.Load())
	}
	for _, target := range []string{strings.Replace(g.nodes[host].APIListen, ":", " ", 1), fmt.Sprint(guestnet.Router, " ", shutPort)} {
		require.Contains(t, run("nc "+target+" </dev/null; true"), "refused")
	}

	t.Log("a connection outlives a move, and a crash of the daemon at either end")
	before := heard.Load()
	run("mkfifo /tmp/say; ( (" + out + " <>/tmp/say >/tmp/echoed; touch /tmp/reset) & )")
	echoes := func(word string) {
		run("echo " + word + " >/tmp/say; until grep -qs " + word + " /tmp/echoed || [ -e /tmp/reset ]; do usleep 20000; done; [ ! -e /tmp/reset ]")
	}
	echoes("hello")
	move(g.desktop, south)
	echoes("moved")
	for i, node := range []cluster.Node{host, g.host()} {
		g.hit(g.KillDaemon, node)()
		echoes(fmt.Sprint("back", i))
	}
	require.EqualValues(t, len("hello moved back0 back1 "), heard.Load()-before)

	t.Log("operators see who holds it")
	require.Regexp(t, fmt.Sprint(outsideAddress, ":", openPort, ` +tcp +\d+ +`, host), g.must("desktop", "show", g.name))
	require.Contains(t, g.must("node", "drain", string(host), "--wait-flows", "1ms"), "would end 1 of guests' outward flows")
	g.must("node", "undrain", string(host))

	t.Log("it is reset when the node that holds it has crashed, although it is silent")
	g.hit(g.Kill, host)()
	run("until [ -e /tmp/reset ]; do usleep 100000; done")
	g.whole()

	// From here on the guest sends without a break, and connects again whenever it must.
	beacon := "(while :; do (while echo beacon; do usleep 2000; done) | " + out + "; done >/dev/null 2>&1 &)"
	goesOn := func() {
		before := heard.Load()
		g.eventually(func(c *assert.CollectT) { assert.Greater(c, heard.Load(), before+1000) })
	}
	run(beacon)
	sent := g.captureFrom(g.host())
	goesOn()
	require.Positive(t, sent(), "the capture is blind")

	t.Log("the node is paused past a failover, and its QEMU wakes with it")
	old := g.host()
	heal := g.hit(g.Pause, old)
	g.console.says("rebooted")
	shell = g.login()
	g.wakesSilent(old, heal)

	t.Log("the supervisor hangs while QEMU runs on without a lease")
	run("online; " + beacon)
	goesOn()
	old = g.host()
	stale := g.qemusOn(old)[0]
	testbed.StopProcesses(stale.supervisor)
	heal = g.hit(g.PauseDaemon, old)
	g.console.says("rebooted.*rebooted")
	g.wakesSilent(old, func() {
		require.NoError(t, syscall.Kill(stale.supervisor, syscall.SIGCONT))
		heal()
	})
}

// A counter adds up what is written to it.
type counter struct{ *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}
