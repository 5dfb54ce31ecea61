//go:build external

package network

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/network/shaper"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

var inGuest = flag.Bool("guest", false, "the kernel has netem, and a clock that counts instructions")

// This package's tests try whichever shaper the kernel leads to. So that netem is always tried, they
// run again in a guest. Its clock counts instructions, and so does not notice a busy machine.
func TestNetemInAGuest(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	self, err := os.Executable()
	require.NoError(t, err)
	tc, err := exec.LookPath("tc")
	require.NoError(t, err)
	image := filepath.Join(t.TempDir(), "small.raw")
	require.NoError(t, smallguest.Build(ctx, image, self, tc))

	qemu := exec.CommandContext(ctx, "qemu-system-x86_64", "-accel", "tcg", "-icount", "shift=0,sleep=off", "-m", "1G",
		"-nodefaults", "-display", "none", "-serial", "stdio", "-drive", "if=virtio,format=raw,file="+image)
	qemu.Stderr, qemu.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := qemu.StdinPipe()
	require.NoError(t, err)
	output, err := qemu.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, qemu.Start())
	defer func() { cancel(); _ = qemu.Wait() }()

	shell, err := smallguest.Login(struct {
		io.Reader
		io.Writer
	}{output, input})
	require.NoError(t, err)
	said, err := shell.Run(filepath.Base(self) + " -guest -test.v -test.skip 'InAGuest|Faults|Roamer'") // the last two owe nothing to netem
	t.Log(said)
	require.NoError(t, err)
}

// These are closer bounds than a real clock on a shared machine can keep.
func TestNetemIsExact(t *testing.T) {
	if !*inGuest {
		t.Skip("TestNetemInAGuest runs this")
	}
	const ms = time.Millisecond
	roomy := Conditions{Mbit: 1000, Queue: time.Second}
	through := func(t *testing.T, link Conditions) *Network {
		n := build(t, link, roomy)
		require.Equal(t, "netem", n.Shaper())
		return n
	}
	t.Run("delay", func(t *testing.T) {
		near, far := tcpPair(t, through(t, Conditions{Mbit: 100, Queue: 50 * ms, Delay: 40 * ms}), "s0/0", "s1/0")
		took := min(roundTrip(t, near, far), roundTrip(t, near, far), roundTrip(t, near, far))
		t.Log(took)
		require.InDelta(t, 80*ms, took, float64(ms))
	})
	for _, size := range []int{100, 1500} {
		t.Run(fmt.Sprint("rate and queue at ", size, " bytes"), func(t *testing.T) {
			const bytesPerSecond = 100_000
			n := through(t, Conditions{Mbit: 1, OtherMbit: 0.2, Queue: time.Second, Delay: 100 * ms})
			near, far := udpPair(t, n, "s0/0", "s1/0")
			datagram := make([]byte, size-28)
			for range 3 * bytesPerSecond / size {
				_, err := near.Write(datagram)
				require.NoError(t, err)
			}
			times := arrivals(far)
			half := len(times) / 2
			rate := float64(half*size) / times[len(times)-1].Sub(times[len(times)-1-half]).Seconds()
			t.Logf("%d bytes at %.0f a second", len(times)*size, rate)
			// The kernel counts Ethernet's headers, which the rate makes up for in full packets.
			want := bytesPerSecond * float64(size) / float64(size+ethernetHeader) * 1514 / 1500
			require.InEpsilon(t, want, rate, 0.01)
			require.InEpsilon(t, want, len(times)*size, 0.15)
		})
	}
	t.Run("TCP fills the link", func(t *testing.T) {
		const size, payloadShare = 2 << 20, 1448.0 / 1500
		near, far := tcpPair(t, through(t, Conditions{Mbit: 10, Queue: 50 * ms, Delay: 10 * ms}), "s0/0", "s1/0")
		require.NoError(t, push(near, far, size/4)) // past slow start
		began := time.Now()
		require.NoError(t, push(near, far, size))
		mbit := size * 8 / 1e6 / time.Since(began).Seconds()
		t.Logf("%.2f Mbit/s", mbit)
		require.InEpsilon(t, 10*payloadShare, mbit, 0.1)
	})
	t.Run("offloaded segments are lost one by one", func(t *testing.T) {
		const segments, size = 50, 1000
		near, far := udpPair(t, through(t, Conditions{Mbit: 100, Queue: time.Second, LossPercent: 50}), "s0/0", "s1/0")
		setOption(t, near.(*net.UDPConn), func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT, size) })
		_, err := near.Write(make([]byte, segments*size))
		require.NoError(t, err)
		require.InDelta(t, segments/2, len(arrivals(far)), segments/2-1)
	})
}

// arrivals returns when each datagram came, once a second has passed without one.
func arrivals(conn net.Conn) (times []time.Time) {
	for datagram := make([]byte, shaper.MTU); ; times = append(times, time.Now()) {
		_ = conn.SetReadDeadline(time.Now().Add(time.Second)) // if it fails, so does Read
		if _, err := conn.Read(datagram); err != nil {
			return times
		}
	}
}
