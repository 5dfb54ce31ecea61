package follow

import (
	"bytes"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// A resettingPort has an answer, after which its server has reset it.
type resettingPort struct {
	guestPort
	answer io.Reader
}

func (p resettingPort) Read(b []byte) (int, error) { return p.answer.Read(b) }

func TestAClientGetsAllThatCameBeforeAReset(t *testing.T) {
	const size = 1 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetReadBuffer(64<<10))
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.Accept()
	require.NoError(t, err)

	remote, _ := net.Pipe()
	port := resettingPort{guestPort{remote}, io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(syscall.ECONNRESET))}
	spliced := make(chan error, 1)
	go func() {
		spliced <- splice(ending{begun: t.Context(), over: t.Context()}, arm(accepted), port, func() {})
	}()
	got, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{client}, make([]byte, 64)) // slower than its answer comes
	require.EqualValues(t, size, got)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.ErrorIs(t, <-spliced, syscall.ECONNRESET)
}
