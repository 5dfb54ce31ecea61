package nonblock

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func pair(t *testing.T) (ends [2]net.Conn) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "end")
		c, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		t.Cleanup(func() { c.Close() })
		ends[i] = Wrap(c.(Socket))
	}
	return ends
}

func TestAWriteLargerThanTheSocketArrivesWhole(t *testing.T) {
	ends, sent := pair(t), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		n, err := ends[0].Write(sent)
		assert.NoError(t, err)
		assert.Equal(t, len(sent), n)
		ends[0].Close()
	})
	got, err := io.ReadAll(ends[1])
	require.NoError(t, err)
	require.Equal(t, sent, got)
}

func TestErrorsAreThoseOfAnyConnection(t *testing.T) {
	ends := pair(t)
	require.NoError(t, ends[0].SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := ends[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, ends[0].Close())
	_, err = ends[0].Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = ends[1].Write([]byte{1})
	require.ErrorIs(t, err, unix.EPIPE)
}

func TestAnAlarmIsNeverEarly(t *testing.T) {
	a, err := NewAlarm()
	require.NoError(t, err)
	for wait := range 100 {
		until := clock.Now().Add(time.Duration(wait) * time.Microsecond)
		require.NoError(t, a.Wait(until))
		require.GreaterOrEqual(t, clock.Now(), until)
	}
	require.NoError(t, a.Close())
	require.Error(t, a.Wait(clock.Now().Add(time.Hour)))
}

// A lost ring leaves both sides waiting for an hour.
func TestNoRingIsLost(t *testing.T) {
	var alarms [2]*Alarm
	for i := range alarms {
		var err error
		alarms[i], err = NewAlarm()
		require.NoError(t, err)
		defer alarms[i].Close()
	}
	var sides sync.WaitGroup
	defer sides.Wait()
	for i := range alarms {
		sides.Go(func() {
			for range 2000 {
				assert.NoError(t, alarms[i].Wait(clock.Now().Add(time.Hour)))
				alarms[1-i].Ring()
			}
		})
	}
	alarms[0].Ring()
}
