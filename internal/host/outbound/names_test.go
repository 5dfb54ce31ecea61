package outbound

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// Each mock server is known by its port. An answer is a header with a code, and then that port.
const (
	down = 1 + iota
	silent
	failing
	slow
	good
	unaware // of the name
)

func mockServers(ports ...uint16) (cfg Config) {
	cfg.Allow = []config.Target{{Public: true}}
	for _, port := range ports {
		cfg.NameServers = append(cfg.NameServers, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port))
	}
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		port := byte(netip.MustParseAddrPort(address).Port())
		if port == down {
			return nil, syscall.ECONNREFUSED
		} else if port == silent && network == "tcp" {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		ours, theirs := net.Pipe()
		go func() {
			for _, err := ours.Read(make([]byte, 99)); err == nil; _, err = ours.Read(make([]byte, 99)) {
				if port == slow {
					time.Sleep(3 * nextAfter) // on the bubble's clock
				}
				if port != silent {
					_ = transport{network == "udp"}.write(ours, []byte{0, 0, 0x80, map[byte]byte{failing: 2, unaware: 3}[port], port})
				}
			}
		}()
		return theirs, nil
	}
	return cfg
}

// lookUp returns which server's answer the guest gets, or zero, and when.
func lookUp(t *testing.T, s server, udp bool) (by byte, after time.Duration) {
	var workers sync.WaitGroup
	defer workers.Wait()
	began := time.Now()
	servers, err := s.nameServers()
	require.NoError(t, err)
	socket := s.connectToNames(t.Context(), udp, servers, &workers)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(began.Add(2*answerWithin)))
	require.NoError(t, transport{udp}.write(socket, []byte("question")))
	answer := make([]byte, 99)
	copy(answer, transport{udp}.read(socket)) // zeros are no answer
	return answer[4], time.Since(began)
}

func TestAGuestsQuestionGoesToEachNameServerInTurn(t *testing.T) {
	for name, c := range map[string]struct {
		servers []uint16
		tcp     bool
		by      byte
		after   time.Duration
	}{
		"the first answers":          {servers: []uint16{good, unaware}, by: good},
		"no such name is an answer":  {servers: []uint16{unaware, good}, by: unaware},
		"past three kinds of fault":  {servers: []uint16{down, silent, failing, good}, by: good, after: nextAfter},
		"a slow one is still heard":  {servers: []uint16{slow, silent}, by: slow, after: 3 * nextAfter},
		"a failure is passed on":     {servers: []uint16{failing, down}, by: failing},
		"none answers":               {servers: []uint16{silent, down}, after: 2 * answerWithin},
		"one that is listed twice":   {servers: []uint16{silent, silent, good}, by: good, after: 2 * nextAfter},
		"past the same over TCP":     {servers: []uint16{down, silent, failing, good}, tcp: true, by: good, after: nextAfter},
		"past one that only accepts": {servers: []uint16{slow, good}, tcp: true, by: good, after: nextAfter},
		"none answers over TCP":      {servers: []uint16{silent, down}, tcp: true, after: answerWithin},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				by, after := lookUp(t, server{Config: mockServers(c.servers...), failed: new(sync.Map)}, !c.tcp)
				require.Equal(t, c.by, by)
				require.Equal(t, c.after, after)
				time.Sleep(answerWithin) // until a slow server has ended
			})
		})
	}
}

func TestASilentNameServerGoesLastForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := server{Config: mockServers(silent, good), failed: new(sync.Map)}
		for _, want := range []time.Duration{nextAfter, 0, nextAfter} {
			_, after := lookUp(t, s, true)
			require.Equal(t, want, after)
			time.Sleep(lastFor * 2 / 3)
		}
	})
}

func TestAGuestsLookupGetsTheSecondServersAnswer(t *testing.T) {
	f := serving(t, mockServers(down, good))(true, nameServer)
	require.Empty(t, f.receive())
	f.send([]byte("question"), []byte("another"))
	require.Equal(t, byte(good), f.receive()[4])
	require.Equal(t, byte(good), f.receive()[4])
}

func TestAGuestThatHasClosedItsHalfStillGetsItsAnswerOverTCP(t *testing.T) {
	f := serving(t, mockServers(failing, good))(false, nameServer)
	require.Empty(t, f.receive())
	f.send([]byte("\x00\x08ques"), []byte("tion"), nil)
	require.Equal(t, string([]byte{0, 5, 0, 0, 0x80, 0, good}), f.receive())
	require.Empty(t, f.receive())
}
