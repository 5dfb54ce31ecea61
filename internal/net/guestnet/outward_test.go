package guestnet

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A timedSocket notes how long its flow has left.
type timedSocket struct {
	net.Conn
	left time.Duration
}

func (s *timedSocket) SetReadDeadline(t time.Time) error {
	s.left = time.Until(t)
	return nil
}

func TestALookupEndsSoonAfterItsLastAnswer(t *testing.T) {
	socket := new(timedSocket)
	r := Relay{Request: Request{UDP: true, To: netip.AddrPortFrom(NameServer, dnsPort)}, Socket: socket, balance: new(balance)}
	for _, sign := range []int{0, 1, 1, -1} { // two questions on one socket, and one answer
		r.touch(sign, nil)
		require.Greater(t, socket.left, idleAnswered)
	}
	r.touch(-1, nil)
	require.LessOrEqual(t, socket.left, idleAnswered)
}

func TestTheDaemonsEndOfALookupOutlastsTheGuests(t *testing.T) {
	socket := new(timedSocket)
	r := Relay{Request: Request{UDP: true, To: netip.AddrPortFrom(NameServer, dnsPort)}, Socket: socket, Outer: true, balance: new(balance)}
	r.touch(1, nil)
	r.touch(-1, nil)
	require.Greater(t, socket.left, idleAnswered)
}
