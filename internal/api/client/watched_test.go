package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// A slowLink brings about 1 Mbit/s.
type slowLink struct{ net.Conn }

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 16<<10)])
	<-time.After(time.Duration(n) * 7 * time.Microsecond)
	return n, err
}

func TestAFrameMayTakeLongerThanANodeMayBeSilent(t *testing.T) {
	t.Parallel()
	c, long := apitest.NewCluster(t), strings.Repeat("n", 1<<20)
	c.Add("a/n1", &named{name: long})
	api := client.New(c.Settings, client.WithPatience(0), client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowLink{conn}, err
	}))
	defer api.Close()
	require.Len(t, answerer(t, api), len(long))
}
