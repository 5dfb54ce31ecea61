package follow

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

type counted struct {
	closesAsASocket
	sizes chan<- int
}

func (c counted) Write(p []byte) (int, error) {
	c.sizes <- len(p)
	return len(p), nil
}

func TestClosedClientsInputKeepsItsOrderWhicheverDialIsAnsweredFirst(t *testing.T) {
	const clients = 12
	listener, _ := listenAndDial(t)
	answered, sizes := make([]chan struct{}, clients+2), make(chan int, clients)
	for i := range answered {
		answered[i] = make(chan struct{})
	}
	for i := 1; i <= clients; i++ { // each is known by how much it sends
		client, err := net.Dial("unix", listener.Addr().String())
		require.NoError(t, err)
		_, err = client.Write(make([]byte, i))
		require.NoError(t, err)
		require.NoError(t, client.Close())
	}
	close(answered[clients+1])
	require.NoError(t, <-stopped(t, listener, time.Hour, func(_ context.Context, local armed) (net.Conn, error) {
		i := hangup.Unread(local.socket())
		<-answered[i+1]
		close(answered[i])
		remote, _ := net.Pipe()
		return counted{closesAsASocket{remote}, sizes}, nil
	}))
	for i := 1; i <= clients; i++ {
		require.Equal(t, i, <-sizes)
	}
}
