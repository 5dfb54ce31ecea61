package guestnet

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnsweredLookupSoonFreesItsPlaceWhicheverServerWasAsked(t *testing.T) {
	for datagram, want := range map[string]time.Duration{"id\x01\x00\x00\x01 and the rest": idleAnswered, "the handshake of a VPN": idleUDP} {
		synctest.Test(t, func(t *testing.T) {
			socket, guest := net.Pipe()
			stream, daemon := net.Pipe()
			go func() { // which fail only once the relay has ended
				_, _ = guest.Write([]byte(datagram))
				echo, _ := ReadChunk(daemon, make([]byte, MTU))
				_, _ = daemon.Write(AppendChunk(nil, echo))
				_, _ = guest.Read(echo)
			}()
			began := time.Now()
			Relay{Request: Request{UDP: true, To: netip.MustParseAddrPort("192.0.2.1:53")}, Socket: socket, Stream: stream, Abort: func() {}}.Run()
			require.Equal(t, want, time.Since(began))
		})
	}
}
