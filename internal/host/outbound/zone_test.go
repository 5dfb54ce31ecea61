package outbound

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const zoneQuestion = "\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x04test\x00\x00\xfc\x00\x01"

func TestAGuestGetsEveryMessageOfAZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tcp transport
		var workers sync.WaitGroup
		defer workers.Wait()
		cfg := mockServers(failing, good)
		others := cfg.Dial
		cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if netip.MustParseAddrPort(address).Port() != good {
				return others(ctx, network, address)
			}
			ours, theirs := newDuplex()
			workers.Go(func() {
				defer ours.Close()
				for tcp.read(ours) != nil {
					for part := range byte(3) {
						_ = tcp.write(ours, []byte{0, 0, 0x80, 0, part})
					}
				}
			})
			return theirs, nil
		}
		guest := server{Config: cfg, failed: new(sync.Map)}.connectToNames(t.Context(), false, cfg.NameServers, &workers)
		defer guest.Close()
		require.NoError(t, guest.SetDeadline(time.Now().Add(answerWithin)))
		require.NoError(t, tcp.write(guest, []byte(zoneQuestion)))
		for part := range byte(3) {
			require.Equal(t, []byte{0, 0, 0x80, 0, part}, tcp.read(guest))
		}
	})
}

func FuzzAsksForZone(f *testing.F) {
	f.Add([]byte(zoneQuestion))
	f.Fuzz(func(t *testing.T, question []byte) {
		if asksForZone(question) {
			require.True(t, asksForZone(append(question, 0xff)), "what follows a question does not change it")
		}
	})
}
