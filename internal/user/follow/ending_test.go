package follow

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopped serves a listener whose ending has begun before any client is accepted.
func stopped(t *testing.T, listener net.Listener, grace time.Duration, dial dialer) <-chan error {
	end, release := newEnding(t.Context(), nil, grace)
	t.Cleanup(release)
	end.begin()
	served := make(chan error, 1)
	go func() { served <- new(Session).serve(end, listener, turn{bounded: true}, dial) }()
	return served
}

func dialing(remote net.Conn) dialer {
	return func(context.Context, armed) (net.Conn, error) { return remote, nil }
}

func dialInVain(ctx context.Context, _ armed) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// An unacknowledged takes any input, of which none arrives.
type unacknowledged struct{ net.Conn }

func (unacknowledged) Write(p []byte) (int, error) { return len(p), nil }

func (u unacknowledged) Flush() error {
	_, err := u.Conn.Write([]byte{0})
	return err
}

func TestAStopDeliversWhatClientsHaveSent(t *testing.T) {
	for _, closes := range []bool{true, false} {
		listener, client := listenAndDial(t)
		_, err := io.WriteString(client, "request")
		require.NoError(t, err)
		if closes {
			require.NoError(t, client.Close())
		}
		remote, service := net.Pipe()
		served := stopped(t, listener, time.Hour, dialing(closesAsASocket{remote}))
		got, err := io.ReadAll(service)
		require.NoError(t, err)
		require.Equal(t, "request", string(got))
		require.NoError(t, <-served)
		if _, err = io.ReadAll(client); !closes {
			require.ErrorIs(t, err, syscall.ECONNRESET, "it has had no answer")
		}
	}
}

// A closesAsASocket is a pipe that fails as a connection does that this end has closed.
type closesAsASocket struct{ net.Conn }

func (c closesAsASocket) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		err = net.ErrClosed
	}
	return n, err
}

func TestAStopFailsIfInputHasNotArrived(t *testing.T) {
	unread, _ := net.Pipe()
	inFlight, _ := net.Pipe()
	for name, dial := range map[string]dialer{"no answer": dialInVain, "no room": dialing(unread), "in flight": dialing(unacknowledged{inFlight})} {
		listener, client := listenAndDial(t)
		_, err := io.WriteString(client, "request")
		require.NoError(t, err)
		require.NoError(t, client.Close())
		require.ErrorIs(t, <-stopped(t, listener, 50*time.Millisecond, dial), errUndelivered, name)
	}
}

func TestAStopDoesNotWaitForAClientThatHasSentNothing(t *testing.T) {
	remote, _ := net.Pipe()
	for _, dial := range []dialer{dialInVain, dialing(closesAsASocket{remote})} {
		listener, _ := listenAndDial(t)
		require.NoError(t, <-stopped(t, listener, time.Hour, dial))
	}
}

// A guestPort fails its reads once it has been reset, as a real one does.
type guestPort struct{ net.Conn }

func (p guestPort) Reset() { p.Close() }

func TestAStopThatResetsAPortAfterItsInputHasArrivedLosesNothing(t *testing.T) {
	for _, greetings := range []int{0, 2} { // the second returns once the first has failed to reach the client
		listener, client := listenAndDial(t)
		_, err := io.WriteString(client, "request")
		require.NoError(t, err)
		require.NoError(t, client.Close())
		remote, service := net.Pipe()
		served := stopped(t, listener, time.Hour, dialing(guestPort{remote}))
		for range greetings {
			_, err = io.WriteString(service, "hello")
			require.NoError(t, err)
		}
		got, err := io.ReadAll(io.LimitReader(service, int64(len("request"))))
		require.NoError(t, errors.Join(err, service.Close()))
		require.Equal(t, "request", string(got))
		require.NoError(t, <-served)
	}
}

func TestAGuestsServerMayGoOnAnsweringAClientThatHasClosed(t *testing.T) {
	listener, client := listenAndDial(t)
	require.NoError(t, client.Close())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	remote, server := net.Pipe()
	spliced, queued := make(chan error, 1), make(chan struct{})
	go func() {
		spliced <- splice(ending{begun: t.Context(), over: t.Context()}, arm(accepted), guestPort{remote}, func() { close(queued) })
	}()
	<-queued
	for range 1000 {
		runtime.Gosched()
		_, err = io.WriteString(server, "done")
		require.NoError(t, err)
	}
	require.NoError(t, server.Close())
	require.NoError(t, <-spliced)
}

func TestAStopWaitsForTheInputOfAClientThatLeftAnAnswerUnread(t *testing.T) {
	for network, address := range map[string]string{"unix": filepath.Join(t.TempDir(), "s"), "tcp": "127.0.0.1:0"} {
		listener, err := net.Listen(network, address)
		require.NoError(t, err)
		client, err := net.Dial(network, listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(client, "request")
		require.NoError(t, err)
		local, err := listener.Accept()
		require.NoError(t, errors.Join(err, listener.Close()))
		_, err = io.WriteString(local, "hello")
		require.NoError(t, err)
		_, err = client.Read(make([]byte, 1))
		require.NoError(t, errors.Join(err, client.Close()))

		end, release := newEnding(t.Context(), nil, 50*time.Millisecond)
		end.begin()
		inFlight, _ := net.Pipe()
		require.ErrorIs(t, splice(end, arm(local), unacknowledged{closesAsASocket{inFlight}}, func() {}), errUndelivered, network)
		release()
	}
}

// The stop's grace is for input that has yet to arrive, and so passes here with no effect.
func TestAGuestsServerMayGoOnAnsweringAClosedClientAsConnectStops(t *testing.T) {
	const grace = 500 * time.Millisecond
	for _, revoked := range []bool{false, true} {
		listener, client := listenAndDial(t)
		require.NoError(t, client.Close())
		accepted, err := listener.Accept()
		require.NoError(t, err)
		local := arm(accepted)
		require.Eventually(t, local.readable, time.Minute, time.Millisecond)
		failed, spliced := make(chan struct{}), make(chan error, 1)
		end, release := newEnding(t.Context(), failed, grace)
		end.begin()
		remote, server := net.Pipe()
		go func() { spliced <- splice(end, local, guestPort{remote}, func() {}) }()
		if revoked {
			require.NoError(t, server.SetReadDeadline(time.Now().Add(lastWordsWithin/2)))
			close(failed)
			_, err = server.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.NoError(t, server.SetReadDeadline(time.Now().Add(grace*3/2)))
			_, err = server.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "it is still open")
			for range 3 {
				_, err = io.WriteString(server, "done")
				require.NoError(t, err)
			}
			require.NoError(t, server.Close())
			require.NoError(t, <-spliced)
		}
		release()
	}
}

func TestAStopResetsAPortWhoseClientIsStillThere(t *testing.T) {
	listener, client := listenAndDial(t)
	_, err := io.WriteString(client, "request")
	require.NoError(t, err)
	remote, server := net.Pipe()
	served := stopped(t, listener, time.Hour, dialing(guestPort{remote}))
	require.NoError(t, server.SetReadDeadline(time.Now().Add(lastWordsWithin/2)))
	got, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "request", string(got))
	require.NoError(t, <-served)
}
