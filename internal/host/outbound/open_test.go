package outbound

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

type leaving struct {
	alwaysLeased
	gone chan struct{}
}

func (g leaving) Done() <-chan struct{} { return g.gone }

func TestAWholeUploadOutlivesItsGuest(t *testing.T) {
	to, g := netip.MustParseAddrPort("192.0.2.1:9"), leaving{gone: make(chan struct{})}
	near, server := net.Pipe()
	f := serving(t, Config{
		Allow: []config.Target{{Range: netip.PrefixFrom(to.Addr(), 32)}},
		Find:  func(string) (Guest, bool) { return g, true },
		Dial:  func(context.Context, string, string) (net.Conn, error) { return near, nil },
	})(false, to)
	require.Empty(t, f.receive())
	f.send([]byte("upload"), nil)
	close(g.gone)
	_, _ = server.Write(make([]byte, 16<<20)) // which returns once the daemon has given up on the guest's side
	got, _ := io.ReadAll(server)
	openbug.Shows(t, "move-drops-acknowledged-upload", func(t openbug.T) { require.Equal(t, "upload", string(got)) })
}

func TestAGuestLearnsNoPrivateAddressThatItMayNotReach(t *testing.T) {
	const question, private = "\x02db\x00\x00\x01\x00\x01", "\x0a\x04\x00\x09"
	near, server := net.Pipe()
	cfg := mockServers(good)
	cfg.Dial = func(context.Context, string, string) (net.Conn, error) { return near, nil }
	f := serving(t, cfg)(true, nameServer)
	require.Empty(t, f.receive())
	f.send([]byte("id\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00" + question))
	require.NotNil(t, transport{udp: true}.read(server))
	_, err := io.WriteString(server, "id\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00"+question+question+"\x00\x00\x00\x00\x00\x04"+private)
	require.NoError(t, err)
	answer := f.receive()
	openbug.Shows(t, "guest-dns-leak", func(t openbug.T) { require.NotContains(t, answer, private) })
}
