package vnc

import (
	"bytes"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAServerThatReadsNothingHoldsUpNoTurn(t *testing.T) {
	r := newRig(t)
	r.open()
	deaf, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(t.TempDir(), "s")})
	require.NoError(t, err)
	defer deaf.Close()
	r.relay = NewRelay(func() (*net.UnixConn, error) { return net.DialUnix("unix", nil, deaf.Addr().(*net.UnixAddr)) })
	defer r.relay.Sweep()
	r.send(bytes.Repeat(encode(uint8(updateRequest), [9]byte{}), 50_000))
	r.turn()
	r.send(bytes.Repeat(encode(uint8(updateRequest), [9]byte{}), 50_000))
	r.turn()
	require.NotEmpty(t, r.input, "the rest waits in the connection")
}
