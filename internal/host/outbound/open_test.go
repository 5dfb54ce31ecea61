package outbound

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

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
