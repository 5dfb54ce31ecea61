package session

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

func TestAReceiverThatIsWorkingOnAStepIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		flow := uplink.New(uplink.Config{Self: "a/1"}).Open("a/2")
		defer flow.Close()
		s := newSession(t.Context(), nil, &stream{Conn: &wan.Conn{Conn: near}, to: "a/2"}, flow)
		s.detach() // only a transport's connections can be closed
		defer s.Close()
		defer near.Close()
		step := func() {
			require.NoError(t, s.Send(func(seq uint64) []byte { return protocol.Frames.Frame(protocol.Step{Seq: seq}) }))
			_, err := protocol.Frames.ReadFrame(far)
			require.NoError(t, err)
		}
		say := func(frame any) {
			require.NoError(t, far.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err := far.Write(protocol.Frames.Frame(frame))
			require.NoError(t, err)
		}

		step()
		for range 10 {
			time.Sleep(protocol.SilentAtMost / 2)
			say(protocol.Working{})
		}
		say(protocol.Applied{Seq: 1})
		require.NoError(t, s.Settle())

		step()
		require.EqualError(t, s.Settle(), "a/2 does not answer")
	})
}
