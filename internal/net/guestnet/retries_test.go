package guestnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/faketime"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
)

func TestASilentGuestIsSentItsInputEvery15Seconds(t *testing.T) {
	clock := faketime.NewManualClock()
	user, err := newStack(Router, 1<<20, clock)
	require.NoError(t, err)
	defer user.Destroy()
	guest, err := newStack(Guest, 1<<20, faketime.NewManualClock())
	require.NoError(t, err)
	defer guest.Destroy()
	_, err = gonet.ListenTCP(guest.Stack, tcpip.FullAddress{Port: 9}, ipv4.ProtocolNumber)
	require.NoError(t, err)
	go func() {
		guest.Put(user.Await(t.Context()))
		user.Put(guest.Await(t.Context()))
	}()
	conn, err := user.Dial(t.Context(), 9)
	require.NoError(t, err)
	_, err = conn.Write([]byte("k"))
	require.NoError(t, err)

	for silent := time.Duration(0); silent < 10*time.Minute; silent += 15 * time.Second {
		user.Link.Drain()
		clock.Advance(15 * time.Second)
		require.NotNil(t, user.Take(), "after %v", silent)
	}
}
