// Package accepttest gives tests a listener that is short of descriptors.
package accepttest

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A Crowded listener has no descriptor for its first few connections.
type Crowded struct {
	net.Listener
	Failures int
}

// Accept fails while there are Failures left.
func (l *Crowded) Accept() (net.Conn, error) {
	if l.Failures--; l.Failures >= 0 {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

// Outlasts checks that a server which speaks first greets a client after a shortage, and that it ends well with its context.
func Outlasts(t *testing.T, serve func(context.Context, net.Listener) error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	client, err := new(net.Dialer).DialContext(ctx, "unix", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	ended := make(chan error, 1)
	go func() {
		defer listener.Close()
		ended <- serve(ctx, &Crowded{listener, 3})
	}()
	_, err = io.ReadFull(client, make([]byte, 1))
	require.NoError(t, err)
	cancel()
	require.NoError(t, <-ended)
}
