package outbound

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

func TestAGuestsSocketTakesNoBroadcastAddress(t *testing.T) {
	_, err := Dialer.Dial("udp", "127.255.255.255:9") // loopback's, to which a dial sends nothing
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestAGuestThatIsAllowedNothingHasNoNameServer(t *testing.T) {
	s := server{Config: Config{Policy: Policy{Allow: []config.Target{}}}}
	_, err := s.destinations(t.Context(), netip.AddrPortFrom(guestnet.NameServer, 53))
	require.ErrorIs(t, err, errNotListed)
}
