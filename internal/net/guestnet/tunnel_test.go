package guestnet

import (
	"testing"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func FuzzATunnelGivesOnlyValidPackets(f *testing.F) {
	ip := header.IPv4(make([]byte, header.IPv4MinimumSize))
	ip.Encode(&header.IPv4Fields{TotalLength: header.IPv4MinimumSize})
	sender := NewTunnel(1, Position{})
	sender.Put(ip)
	sender.Note(Flow{RemotePort: 80})
	sender.Flush(1, Frame{Node: "a/1"}, func(frame Frame) { f.Add(frame.Append(nil)) })
	f.Fuzz(func(t *testing.T, message []byte) {
		if frame, err := DecodeFrame(message); err == nil {
			again, _ := DecodeFrame(frame.Append(nil))
			require.Equal(t, frame, again)
			tunnel := NewTunnel(1, Position{})
			tunnel.Receive(2, frame, func(ip header.IPv4) { require.True(t, ip.IsValid(len(ip))) }, func(Flow) {})
			tunnel.Flush(3, frame, func(Frame) {})
		}
	})
}
