package follow

import (
	"io"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// endOf returns what a client sees at the end of an answer, once it has sent the requests. A bare Close is what the kernel does for a process that dies.
func endOf(t *testing.T, network string, whole bool, requests ...string) error {
	address := map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "s")}[network]
	listener, err := net.Listen(network, address)
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial(network, listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	local := arm(accepted)
	require.NoError(t, client.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(16<<10)) // which a held write must not fill
	require.NoError(t, local.SetReadDeadline(time.Now().Add(time.Minute)))
	for _, request := range requests {
		go func() { _, _ = io.WriteString(client, request) }()
		got := make([]byte, len(request)+1)
		n, err := io.ReadAtLeast(local, got, len(request))
		require.NoError(t, err)
		require.Equal(t, request, string(got[:n]))
	}
	_, err = io.WriteString(local, "answer")
	require.NoError(t, err)
	if whole {
		local.complete()
	}
	accepted.Close()
	answer, err := io.ReadAll(client)
	if err == nil {
		require.Equal(t, "answer", string(answer))
	}
	return err
}

func TestOnlyAWholeAnswerEndsCleanly(t *testing.T) {
	requests := []string{"a", "second", string(make([]byte, 1<<20)), "z"}
	for _, network := range []string{"tcp", "unix"} {
		require.NoError(t, endOf(t, network, true, requests...), network)
		require.ErrorIs(t, endOf(t, network, false, requests...), syscall.ECONNRESET, network)
	}
	require.ErrorIs(t, endOf(t, "tcp", false), syscall.ECONNRESET)
	require.ErrorIs(t, endOf(t, "unix", false, string(make([]byte, 2000))), syscall.ECONNRESET)
}

// Linux has no way to reset it, and it must not hang.
func TestAUnixClientThatHasSentNothingReadsAPlainEnd(t *testing.T) {
	err := endOf(t, "unix", false)
	require.NoError(t, err)
	openbug.Shows(t, "unix-socket-never-reset", func(t openbug.T) { require.Error(t, err) })
}

func TestAClientThatHasGoneIsToldFromOneThatWaitsForItsAnswer(t *testing.T) {
	for network, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "s")} {
		listener, err := net.Listen(network, address)
		require.NoError(t, err)
		defer listener.Close()
		client, err := net.Dial(network, listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		local := arm(accepted)
		closeWrite(client)
		require.NoError(t, relay(io.Discard, local))
		require.False(t, local.gone())
		if tcp, ok := client.(*net.TCPConn); ok {
			require.NoError(t, tcp.SetLinger(0)) // which spares the wait for a keep-alive
		}
		require.NoError(t, client.Close())
		require.Eventually(t, local.gone, time.Minute, time.Millisecond)
		synctest.Test(t, func(t *testing.T) {
			answered := make(chan struct{})
			defer time.AfterFunc(time.Minute, func() { close(answered) }).Stop()
			require.True(t, leaves(local, answered))
		})
	}
}

func TestAUnixClientWithASmallBufferCanUpload(t *testing.T) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	defer listener.Close()
	for _, buffer := range []int{1, 16 << 10, 64 << 10} {
		client, err := net.DialUnix("unix", nil, listener.Addr().(*net.UnixAddr))
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.SetWriteBuffer(buffer))
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		require.NoError(t, accepted.SetDeadline(time.Now().Add(30*time.Second)))
		const size = 4 << 20
		go func() { _, _ = client.Write(make([]byte, size)) }()
		_, err = io.ReadFull(arm(accepted), make([]byte, size))
		require.NoError(t, err)
	}
}
