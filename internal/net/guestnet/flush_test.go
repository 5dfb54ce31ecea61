package guestnet

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
)

func TestWhatWasFlushedNeedsItsSenderNoMore(t *testing.T) {
	for _, ends := range []bool{false, true} {
		user, err := NewStack(Router, 1<<20)
		require.NoError(t, err)
		defer user.Destroy()
		guest, err := NewStack(Guest, 1<<20)
		require.NoError(t, err)
		defer guest.Destroy()
		listener, err := gonet.ListenTCP(guest.Stack, tcpip.FullAddress{Port: 9}, ipv4.ProtocolNumber)
		require.NoError(t, err)

		sent, flushed := make([]byte, 100<<10), make(chan error, 1)
		go func() {
			conn, err := user.Dial(t.Context(), 9)
			if err == nil {
				if _, err = conn.Write(sent); ends && err == nil {
					err = conn.CloseWrite()
				}
				conn.Flush()
			}
			flushed <- err
		}()
		for ; len(flushed) == 0; time.Sleep(time.Millisecond) { // and then no packet passes
			for from, to := range map[*Stack]*Stack{user: guest, guest: user} {
				if packet := from.Take(); packet != nil {
					to.Put(packet)
				}
			}
		}
		require.NoError(t, <-flushed)
		service, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, service.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = io.ReadFull(service, make([]byte, len(sent)))
		require.NoError(t, err)
	}
}
