package cli

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/accept/accepttest"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
)

// serve starts disk serve, and returns the URI that it printed and a channel for how it ended.
func serve(ctx context.Context, t *testing.T, listen string) (*url.URL, <-chan outcome) {
	out, in := io.Pipe()
	done := make(chan outcome, 1)
	go func() {
		defer in.Close()
		var stderr strings.Builder
		code := Run(ctx, []string{"disk", "serve", "alice", "--listen", listen}, in, &stderr)
		done <- outcome{code: code, stderr: stderr.String()}
	}()
	line, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	uri, err := url.Parse(strings.TrimSpace(line))
	require.NoError(t, err)
	return uri, done
}

func attach(t *testing.T, uri *url.URL) *nbd.Client {
	device, err := nbd.Connect(t.Context(), func(ctx context.Context) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, either(uri.Host == "", "unix", "tcp"), cmp.Or(uri.Host, uri.Query().Get("socket")))
		if err != nil {
			return nil, nbd.Permanent(err)
		}
		return conn, nil
	}, "")
	require.NoError(t, err)
	t.Cleanup(func() { device.Close() })
	return device
}

func TestDiskServe(t *testing.T) {
	node := &fakeNode{disk: nbdtest.NewDisk(3)}
	fakeCluster(t, node, &fakeNode{})
	for i, listen := range []string{"", filepath.Join(t.TempDir(), "a b&c:1"), "127.0.0.1:0"} {
		ctx, interrupt := context.WithCancel(t.Context())
		uri, done := serve(ctx, t, listen)
		require.NoError(t, attach(t, uri).WriteAt(ctx, []byte{7}, int64(i)))
		socket := uri.Query().Get("socket")
		if uri.Scheme == "nbd+unix" {
			info, err := os.Stat(socket)
			require.NoError(t, err)
			require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
		}
		interrupt()
		require.Zero(t, <-done)
		require.NoFileExists(t, socket)
	}
	require.Equal(t, []byte{7, 7, 7}, node.disk.Bytes())
}

func TestDiskServeEndsWhenTheClusterRefusesTheDisk(t *testing.T) {
	stopHarbor := fakeCluster(t, &fakeNode{disk: nbdtest.NewDisk(1)}, &fakeNode{deleted: true})
	uri, done := serve(t.Context(), t, "")
	device := attach(t, uri)
	stopHarbor()
	require.Error(t, device.Zero(t.Context(), 0, 1))
	require.Equal(t, outcome{exitRefused, "", "driftdesk: there is no desktop alice\n"}, <-done)
}

func TestDiskServeOutlastsAShortageOfDescriptors(t *testing.T) {
	fakeCluster(t, &fakeNode{disk: nbdtest.NewDisk(1)}, &fakeNode{})
	ctx, interrupt := context.WithCancel(t.Context())
	uri, done := serve(ctx, t, "")
	disk := attach(t, uri)
	accepttest.Outlasts(t, func(ctx context.Context, listener net.Listener) error {
		cmd := new(cobra.Command)
		cmd.SetContext(ctx)
		cmd.SetErr(io.Discard)
		return serveDisk(cmd, listener, disk)
	})
	interrupt()
	require.Zero(t, <-done)
}
