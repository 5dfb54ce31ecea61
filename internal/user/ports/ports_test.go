package ports

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

func TestAHandshakeOutlastsTheLongestSilence(t *testing.T) {
	for silence, want := range map[time.Duration]error{session.Timeout: syscall.ECONNREFUSED, time.Hour: syscall.ETIMEDOUT} {
		var waited time.Duration
		_, err := persist(func() (net.Conn, error) {
			if waited += 127 * time.Second; waited < silence {
				return nil, syscall.ETIMEDOUT
			}
			return nil, syscall.ECONNREFUSED
		})
		require.ErrorIs(t, err, want)
	}
}
