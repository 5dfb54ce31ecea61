package outbound

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// overheard returns a sender in a bubble, and the latest frame that the daemon has sent it.
func overheard(t *testing.T) (_ *sender, latest func() guestnet.Frame) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	line, heard := guestnet.NewLine(near), guestnet.Frame{}
	go line.Run(nil)
	go guestnet.NewLine(far).Run(func(f guestnet.Frame) { heard = f })
	return newSender(line), func() guestnet.Frame { synctest.Wait(); return heard }
}

func TestANodeRelaysOnlySoMuchForADesktopAndForAll(t *testing.T) {
	const offered, seconds, packet = 40, 2, 10_000 // Mbit/s for each desktop
	for name, c := range map[string]struct {
		desktops     int
		to           cluster.Node
		mbit, uplink float64
		advice       uint64
	}{
		"one desktop":     {1, "b/1", 20, 20, 20e6 / 8},
		"five desktops":   {5, "b/1", 50, 50, 20e6 / 8},
		"inside the site": {5, "a/2", 5 * offered, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			passed, metered := 0, 0
			x := NewExchange(ExchangeConfig{Self: "a/1", Uplink: func(_ string, _ cluster.Node, size int) (bool, int64) { metered += size; return true, 0 }})
			senders, latest := make([]*sender, c.desktops), (func() guestnet.Frame)(nil)
			for i := range senders {
				senders[i], latest = overheard(t)
			}
			frame := guestnet.Frame{Kind: guestnet.Carry, Node: c.to, Body: make([]byte, packet)}
			for range 2 { // the first uses up the bursts
				passed, metered = 0, 0
				for range seconds * offered * 1_000_000 / 8 / packet {
					time.Sleep(packet * 8 * time.Microsecond / offered)
					for _, s := range senders {
						if x.admit(s, "anns", frame) {
							passed += packet
						}
					}
				}
			}
			require.InDelta(t, c.mbit, float64(passed)*8/seconds/1e6, 1, name)
			require.InDelta(t, c.uplink, float64(metered)*8/seconds/1e6, 0.1, name)
			require.Equal(t, c.advice, latest().Number, name)
			require.True(t, x.admit(senders[0], "anns", guestnet.Frame{Kind: guestnet.Ping, Node: c.to, Body: frame.Body}), "a busy holder must not seem dead")
		})
	}
}

func TestRelayedPacketsKeepToTheUplinksSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := NewExchange(ExchangeConfig{Self: "a/1", Uplink: func(string, cluster.Node, int) (bool, int64) { return false, 1234 }})
		s, latest := overheard(t)
		require.False(t, x.admit(s, "anns", guestnet.Frame{Kind: guestnet.Carry, Node: "b/1"}))
		require.Equal(t, guestnet.Advice, latest().Kind)
		require.EqualValues(t, 1234, latest().Number)
	})
}

func TestANodeThatHoldsTooMuchEndsTheFlowsOfThoseThatLeftFirst(t *testing.T) {
	for name, c := range map[string]struct{ absent, flowsEach, ended int }{
		"as many desktops as it may": {512, 1, 0},
		"two desktops more":          {514, 1, 2},
		"as many flows as it may":    {32, 512, 0},
		"more flows":                 {33, 500, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := NewExchange(ExchangeConfig{Self: "a/1"})
			var latest [4]func() guestnet.Frame // of one whose guest is here, and then the first to leave
			for i := range 1 + c.absent {
				h := &holder{sender: newSender(nil), flows: make([]guestnet.Flow, c.flowsEach), left: clock.Time(i)}
				if i < len(latest) {
					h.sender, latest[i] = overheard(t)
				}
				x.holders[guestnet.Key{ID: [8]byte{byte(i), byte(i >> 8)}}] = h
			}
			x.Tick()
			for i, frame := range latest {
				require.Equal(t, i > 0 && i <= c.ended, frame().Kind == guestnet.End, "%s: holder %d", name, i)
			}
		})
	}
}
