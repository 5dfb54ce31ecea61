package shaper

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A datagram socket pair stands in for a TUN device, so this needs no root.
func TestShaperCarriesPacketsBetweenSites(t *testing.T) {
	var inner, outer []*os.File
	for range 2 {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		in, out := os.NewFile(uintptr(pair[0]), "inner"), os.NewFile(uintptr(pair[1]), "outer")
		defer in.Close()
		defer out.Close()
		inner, outer = append(inner, in), append(outer, out)
	}
	link := Conditions{Mbit: 100, Queue: time.Second, Delay: 5 * time.Millisecond, Jitter: time.Millisecond}
	s, err := Start(inner, []Conditions{link, link}, 1)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()

	send := func(version, source, id byte) {
		packet := [100]byte{0: version << 4, 14: source, 99: id}
		_, err := outer[1].Write(packet[:])
		require.NoError(t, err)
	}
	began := time.Now()
	send(6, 0, 0xff)
	send(4, 2, 0xff)
	for id := range byte(8) {
		send(4, 0, id)
	}
	require.NoError(t, outer[1].SetReadDeadline(time.Now().Add(time.Minute)))
	for id := range byte(8) {
		packet := make([]byte, MTU)
		size, err := outer[1].Read(packet)
		require.NoError(t, err)
		require.Equal(t, 100, size)
		require.Equal(t, id, packet[99])
		require.GreaterOrEqual(t, time.Since(began), 2*(link.Delay-link.Jitter))
	}
	stats, err := s.Stats()
	require.NoError(t, err)
	require.Equal(t, []Traffic{{Up: 800}, {Down: 800}}, stats.Traffic)
	require.Positive(t, stats.Lateness)
}
