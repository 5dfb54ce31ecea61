package wan

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnyPortIsOneThatIsFreeForDatagramsToo(t *testing.T) {
	host := ownHost()
	for range 500 {
		other, err := net.ListenPacket("udp", host+":0")
		require.NoError(t, err)
		defer other.Close()
	}
	for range 500 {
		tcp, udp, err := bindAny(host)
		require.NoError(t, err)
		require.Equal(t, tcp.Addr().String(), udp.LocalAddr().String())
		require.NoError(t, errors.Join(tcp.Close(), udp.Close()))
	}
}
