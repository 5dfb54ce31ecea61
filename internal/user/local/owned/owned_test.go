//go:build external

package owned

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheListenersOwnUserGetsIn(t *testing.T) {
	var l net.Listener
	var refusal error
	l, err := Listen(t.Context(), "127.0.0.1:0", func(err error) {
		refusal = err
		l.Close()
	})
	require.NoError(t, err)
	accept := func() (net.Conn, error) {
		client, err := net.Dial("tcp", l.Addr().String())
		if err == nil {
			defer client.Close()
		}
		require.NoError(t, err)
		return l.Accept()
	}
	conn, err := accept()
	require.NoError(t, err, refusal)
	conn.Close()

	l.(*listener).user = "somebody else"
	_, err = accept()
	require.ErrorIs(t, err, net.ErrClosed)
	require.ErrorContains(t, refusal, "is open only to you: it is from")
}
