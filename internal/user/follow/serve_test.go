package follow

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/accept/accepttest"
)

func listenAndDial(t *testing.T) (net.Listener, net.Conn) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	client, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return listener, client
}

func TestAShortageOfDescriptorsIsToldOnceAndOutlasted(t *testing.T) {
	listener, _ := listenAndDial(t)
	var told []Event
	s := &Session{cfg: Config{Notify: func(e Event) { told = append(told, e) }}}
	conn, err := s.accept(t.Context(), &accepttest.Crowded{Listener: listener, Failures: 3})
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.Equal(t, []Event{{Kind: Crowded, Err: syscall.EMFILE}}, told)
	require.NoError(t, listener.Close())
	_, err = s.accept(t.Context(), listener)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestAConnectionWaitsOnlyWhileItIsWanted(t *testing.T) {
	const briefly = 100 * time.Millisecond
	for name, c := range map[string]struct {
		sends    string
		closes   bool
		patience time.Duration
		want     error
	}{
		"its client waits":           {"", false, 0, nil},
		"it has left nothing":        {"", true, time.Hour, net.ErrClosed},
		"it has left a request":      {"x", true, time.Hour, nil},
		"it left a request long ago": {"x", true, 0, errAbandoned},
	} {
		t.Run(name, func(t *testing.T) {
			listener, client := listenAndDial(t)
			accepted, err := listener.Accept()
			require.NoError(t, err)
			defer accepted.Close()
			_, err = io.WriteString(client, c.sends)
			require.NoError(t, err)
			if closeWrite(client); c.closes {
				require.NoError(t, client.Close())
			}
			wanted, stop := whileWanted(t.Context(), arm(accepted), time.Millisecond, c.patience)
			select {
			case <-wanted.Done():
			case <-time.After(map[bool]time.Duration{true: briefly, false: time.Minute}[c.want == nil]):
			}
			require.Equal(t, c.want, stop())
		})
	}
}

func TestARequestThatItsClientHasResetIsNotKept(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = io.WriteString(client, "request")
	require.NoError(t, errors.Join(err, client.SetLinger(0), client.Close()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	wanted, stop := whileWanted(ctx, arm(accepted), time.Millisecond, time.Hour)
	<-wanted.Done()
	require.Equal(t, net.ErrClosed, stop())
}

func TestAllThatAClientWroteArrivesThoughItsAnswerCannot(t *testing.T) {
	listener, client := listenAndDial(t)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	sent := make([]byte, 100<<10) // which fits in the socket
	_, err = client.Write(sent)
	require.NoError(t, err)
	require.NoError(t, client.Close())

	remote, service := net.Pipe()
	spliced := make(chan error, 1)
	go func() {
		spliced <- splice(ending{begun: t.Context(), over: t.Context()}, arm(accepted), remote, func() {})
	}()
	for range 2 { // the second returns once the first has failed to reach the client
		_, err = io.WriteString(service, "echo")
		require.NoError(t, err)
	}
	got, err := io.ReadAll(service)
	require.NoError(t, err)
	require.Len(t, got, len(sent))
	require.NoError(t, <-spliced)
}
