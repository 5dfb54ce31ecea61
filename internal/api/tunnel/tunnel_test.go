package tunnel_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type serveFunc func(ctx context.Context, desktop string, conn net.Conn) error

func start(t *testing.T, serve serveFunc) *client.Client {
	c := apitest.NewCluster(t)
	c.Add("a/n1", apitest.Disks{Serve: serve})
	return client.New(c.Settings)
}

// relay returns a node that passes its streams on to another.
func relay(t *testing.T, to *client.Client) *client.Client {
	return start(t, func(ctx context.Context, desktop string, caller net.Conn) error {
		server, err := tunnel.Dial(ctx, to, &apiv1.OpenDiskRequest{Name: desktop}, func(string) {})
		if err != nil {
			return err
		}
		return tunnel.Splice(caller, server)
	})
}

func dial(t *testing.T, api *client.Client) net.Conn {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	conn, err := tunnel.Dial(ctx, api, &apiv1.OpenDiskRequest{Name: "alice"}, func(string) {})
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestBytesCrossARelayBothWays(t *testing.T) {
	sent := bytes.Repeat([]byte("seven.."), 300_000)
	conn := dial(t, relay(t, start(t, func(_ context.Context, desktop string, conn net.Conn) error {
		got, err := io.ReadAll(io.LimitReader(conn, int64(len(sent))))
		if err == nil {
			_, err = conn.Write(append(got, desktop...))
		}
		return err
	})))
	_, err := conn.Write(sent)
	require.NoError(t, err)
	got, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(sent, "alice"...), got))
}

func TestARefusalCrossesARelay(t *testing.T) {
	api := relay(t, start(t, func(context.Context, string, net.Conn) error {
		return connect.NewError(connect.CodeNotFound, errors.New("no such desktop"))
	}))
	for range 20 {
		_, err := dial(t, api).Read(make([]byte, 1))
		require.EqualError(t, err, "not_found: no such desktop")
	}
}

// closeWhileStuck closes conn under a Read that gets no data, and a Write that is larger than any window.
func closeWhileStuck(conn net.Conn, writing <-chan struct{}) (readErr, writeErr error) {
	read, wrote := make(chan error), make(chan error)
	go func() { _, err := conn.Read(make([]byte, 1)); read <- err }()
	go func() { _, err := conn.Write(make([]byte, 32<<20)); wrote <- err }()
	<-writing
	conn.Close()
	return <-read, <-wrote
}

func TestCloseInterruptsTheServer(t *testing.T) {
	writing, errs := make(chan struct{}), make(chan [2]error)
	conn := dial(t, start(t, func(_ context.Context, _ string, conn net.Conn) error {
		readErr, writeErr := closeWhileStuck(conn, writing)
		errs <- [2]error{readErr, writeErr}
		return nil
	}))
	_, err := conn.Read(make([]byte, 1))
	require.NoError(t, err)
	close(writing)
	got := <-errs
	require.ErrorIs(t, got[0], net.ErrClosed)
	require.Error(t, got[1])
}

func TestCloseInterruptsTheClient(t *testing.T) {
	writing, ended := make(chan struct{}), make(chan struct{})
	conn := dial(t, start(t, func(ctx context.Context, _ string, conn net.Conn) error {
		defer close(ended)
		_, err := conn.Read(make([]byte, 1))
		close(writing)
		<-ctx.Done()
		return err
	}))
	readErr, writeErr := closeWhileStuck(conn, writing)
	require.ErrorIs(t, readErr, net.ErrClosed)
	require.Error(t, writeErr)
	<-ended
}
