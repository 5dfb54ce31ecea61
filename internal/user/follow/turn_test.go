package follow

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/net/hangup"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

type counted struct {
	closesAsASocket
	sizes chan<- int
}

func (c counted) Write(p []byte) (int, error) {
	c.sizes <- len(p)
	return len(p), nil
}

func TestClosedClientsInputKeepsItsOrderWhicheverDialIsAnsweredFirst(t *testing.T) {
	const clients = 12
	listener, _ := listenAndDial(t)
	answered, sizes := make([]chan struct{}, clients+2), make(chan int, clients)
	for i := range answered {
		answered[i] = make(chan struct{})
	}
	for i := 1; i <= clients; i++ { // each is known by how much it sends
		sendAndClose(t, listener, i)
	}
	close(answered[clients+1])
	require.NoError(t, <-stopped(t, listener, time.Hour, func(_ context.Context, local armed) (net.Conn, error) {
		i := hangup.Unread(local.socket())
		<-answered[i+1]
		close(answered[i])
		remote, _ := net.Pipe()
		return counted{closesAsASocket{remote}, sizes}, nil
	}))
	for i := 1; i <= clients; i++ {
		require.Equal(t, i, <-sizes)
	}
}

type flushing struct {
	counted
	flush func() error
}

func (f flushing) Flush() error { return f.flush() }

func TestATurnPassesWithoutWaitingForTheDesktop(t *testing.T) {
	listener, _ := listenAndDial(t)
	sendAndClose(t, listener, 1)
	idle, err := listener.Accept() // that of listenAndDial
	require.NoError(t, err)
	defer idle.Close()
	local, err := listener.Accept()
	require.NoError(t, err)
	defer local.Close()

	var passed bool
	sizes := make(chan int, 1)
	pipe, _ := net.Pipe()
	remote := flushing{counted{closesAsASocket{pipe}, sizes}, func() error {
		require.True(t, passed)
		return nil
	}}
	_, err = deliver(t.Context(), remote, arm(local), func() { passed = len(sizes) == 1 })
	require.NoError(t, err)
	require.True(t, passed)
}

type liningUp struct {
	net.Conn
	lineUp func()
}

func (l liningUp) LineUp() { l.lineUp() }

func TestATurnPassesOnceItsInputIsInLine(t *testing.T) {
	listener, client := listenAndDial(t)
	require.NoError(t, client.Close())
	local, err := listener.Accept()
	require.NoError(t, err)
	defer local.Close()
	var inLine bool
	pipe, _ := net.Pipe()
	_, err = deliver(t.Context(), liningUp{pipe, func() { inLine = true }}, arm(local), func() { require.True(t, inLine) })
	require.NoError(t, err)
}

func TestConnectionsThatWaitForTheirTurnDoNotFillTheDesktop(t *testing.T) {
	const clients = 3 * maxWaiting
	listener, _ := listenAndDial(t)
	for i := 1; i <= clients; i++ {
		sendAndClose(t, listener, i)
	}
	var dialed atomic.Int64
	sizes := make(chan int, clients)
	require.NoError(t, <-stopped(t, listener, time.Hour, func(_ context.Context, local armed) (net.Conn, error) {
		i := hangup.Unread(local.socket())
		if i > 0 && int(dialed.Add(1))-len(sizes) > maxWaiting {
			return nil, session.ErrFull
		}
		for i == 1 && hangup.Queued(listener) {
			runtime.Gosched()
		}
		remote, _ := net.Pipe()
		return counted{closesAsASocket{remote}, sizes}, nil
	}))
	require.Len(t, sizes, clients)
}

func sendAndClose(t *testing.T, listener net.Listener, size int) {
	client, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	_, err = client.Write(make([]byte, size))
	require.NoError(t, err)
	require.NoError(t, client.Close())
}

func TestAPortsOpenConnectionKeepsNoTurn(t *testing.T) {
	listener, _ := listenAndDial(t)
	local, err := listener.Accept()
	require.NoError(t, err)
	end, release := newEnding(t.Context(), nil, time.Hour)
	defer release()
	remote, _ := net.Pipe()
	place := turn{}.next()
	go func() { _ = join(end, arm(local), dialing(guestPort{remote}), place) }()
	require.Eventually(t, func() bool { return chans.Closed(place.passed) }, 20*time.Second, time.Millisecond)
}

func TestAClientThatClosesAfterItsTurnStillGoesBeforeTheNext(t *testing.T) {
	listener, early := listenAndDial(t)
	local, err := listener.Accept()
	require.NoError(t, err)
	defer local.Close()
	synctest.Test(t, func(t *testing.T) {
		first := turn{}.next()
		queued, second := first.take(arm(local)), first.next()
		require.NoError(t, early.Close())
		var taken atomic.Bool
		go func() {
			later, _ := net.Pipe()
			second.take(arm(later))
			taken.Store(true)
		}()
		synctest.Wait()
		require.False(t, taken.Load())
		queued()
		synctest.Wait()
		require.True(t, taken.Load())
	})
}
