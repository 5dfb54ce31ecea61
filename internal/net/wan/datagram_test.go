package wan

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/udp"
)

func TestEveryLaneDelivers(t *testing.T) {
	bed := newTestbed(t, "a", "b")
	a, b := bed.start("a/1"), bed.start("b/1")
	connect(a, b, Control)
	connect(a, b, Bulk)
	for _, lane := range []Lane{Datagram, Relayed, Control, Bulk} {
		a.Send("b/1", lane, make([]byte, MaxPayload+1))
		a.Send("nowhere/1", lane, nil)
		for _, size := range []int{0, 1, maxShard, maxShard + 1, 50_000} {
			a.Send("b/1", lane, randomBytes(size))
			require.Equal(t, delivery{"a/1", randomBytes(size)}, b.next(), "lane %d", lane)
		}
	}
	require.Len(t, a.peers, 1)
}

func TestListenChecksTheRoster(t *testing.T) {
	bed := newTestbed(t, "a")
	for _, name := range []cluster.Node{"a/1", "a/9"} {
		_, err := Listen(Config{Identity: bed.issue(name), Roster: bed.roster, Listen: net.JoinHostPort(ownHost(), "0"), Log: slog.New(slog.DiscardHandler)})
		require.ErrorContains(t, err, "the roster does not list "+string(name))
	}
}

func TestBadDatagramsAreRefused(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1"), bed.nodes["a/2"]
	a.Send("a/2", Datagram, []byte("secret"))
	genuine := b.capture()
	require.NotContains(t, string(genuine), "secret")
	a.Send("a/3", Datagram, []byte("for another"))
	bad := [][]byte{bed.nodes["a/3"].capture(), append(bytes.Clone(genuine), 0)}
	for i := range genuine {
		altered := bytes.Clone(genuine)
		altered[i] ^= 1
		bad = append(bad, altered, genuine[:i])
	}
	// Another cluster's a/1, a node that is not in the roster, and one that is, each also under a/1's tag.
	for _, forger := range []*pki.Identity{newTestbed(t, "a").nodes["a/1"].identity, bed.issue("a/9"), bed.nodes["a/3"].identity} {
		s, err := newSealer(forger, b.contact, Version)
		require.NoError(t, err)
		if forger.Node() != "a/3" {
			bad = append(bad, s.seal(kindShard, 1, 0, newLayout(6).encode(), []byte("forged")))
		}
		s.self = a.contact.Tag()
		bad = append(bad, s.seal(kindShard, 2, 0, newLayout(6).encode(), []byte("forged")))
	}

	bed.start("a/2")
	for i, packet := range bad {
		b.inject(packet)
		a.Send("a/2", Datagram, []byte{byte(i)})
		require.Equal(t, []byte{byte(i)}, b.next().payload)
	}
	b.inject(genuine)
	b.inject(genuine)
	require.Equal(t, delivery{"a/1", []byte("secret")}, b.next(), "the forgeries must not have used up its number")
	a.Send("a/2", Datagram, []byte("last"))
	require.Equal(t, "last", string(b.next().payload), "a replay must not be delivered")
}

func TestDatagramsOutliveARestart(t *testing.T) {
	bed := newTestbed(t, "a")
	b := bed.start("a/2")
	for run := range 2 * maxRuns {
		a := bed.start("a/1")
		a.Send("a/2", Datagram, []byte{byte(run)})
		require.Equal(t, []byte{byte(run)}, b.next().payload)
		a.stop()
	}
}

func TestARestartedNodeTakesNoRecordedDatagram(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1"), bed.nodes["a/2"]
	a.Send("a/2", Datagram, []byte("recorded"))
	packet := b.capture()
	bed.start("a/2").inject(packet)
	b.next()
	b.stop()
	bed.start("a/2").inject(packet)
	replayed := repeat(a, b, Datagram, "new")
	openbug.Shows(t, "datagram-replayed-after-restart", func(t openbug.T) { require.Empty(t, replayed) })
}

func TestRelaysCarryWhatTheDirectPathLoses(t *testing.T) {
	bed := newTestbed(t, "a", "b", "c", "d")
	for name := range bed.nodes {
		if name != "a/1" {
			bed.start(name)
		}
	}
	b := bed.nodes["b/1"]
	a := bed.start("a/1", bed.knowAs("b/1", netip.MustParseAddrPort(b.contact.Address).Addr().Next())) // where nothing listens

	for i := range 20 {
		payload := randomBytes(i * 500)
		a.Send("b/1", Relayed, payload)
		require.Equal(t, delivery{"a/1", payload}, b.next(), "each message must arrive once")
	}
}

func TestRelaysRotateOverOtherSites(t *testing.T) {
	bed := newTestbed(t, "a", "b", "c", "d", "e")
	a := bed.start("a/1")
	to, err := a.peer("b/1")
	require.NoError(t, err)
	used := map[cluster.Node]bool{}
	for range 5 {
		relays := a.relays(to)
		require.Len(t, relays, 2)
		require.NotEqual(t, relays[0].Node.Site(), relays[1].Node.Site())
		for _, relay := range relays {
			require.NotContains(t, "ab", string(relay.Node.Site()))
			used[relay.Node] = true
		}
	}
	require.Len(t, used, 9)
}

func TestRelayedPacketsFitAndStaySealed(t *testing.T) {
	bed := newTestbed(t, "a", "b", "c")
	a := bed.start("a/1")
	for range cluster.MinNodes {
		a.Send("b/1", Relayed, bytes.Repeat([]byte("x"), maxShard))
	}
	relay := bed.nodes["c/1"]
	packet := relay.capture()
	require.LessOrEqual(t, len(packet), maxPacket)
	s, err := newSealer(relay.identity, a.contact, Version)
	require.NoError(t, err)
	body, err := s.open(packet)
	require.NoError(t, err)
	require.NotContains(t, string(body), "xxxxxxxx")
	_, err = s.open(body[tagSize:])
	require.Error(t, err)
}

func TestBurst(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1"), bed.start("a/2")
	const rate = 2 << 20
	payload, start := randomBytes(100_000), time.Now()
	require.NoError(t, a.Burst(t.Context(), "a/2", payload, Pacing{Rate: rate}))
	require.Greater(t, time.Since(start), time.Second*time.Duration(len(payload))/rate, "it must not beat its rate")
	require.Equal(t, delivery{"a/1", payload}, b.next())

	require.ErrorContains(t, a.Burst(t.Context(), "a/2", payload, Pacing{Rate: 0}), "not above zero")
	require.ErrorContains(t, a.Burst(t.Context(), "a/9", payload, Pacing{Rate: rate}), "not in the roster")
	require.ErrorContains(t, a.Burst(t.Context(), "a/2", make([]byte, MaxPayload+1), Pacing{Rate: rate}), "over the limit")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, a.Burst(ctx, "a/2", payload, Pacing{Rate: 1}), context.DeadlineExceeded)
}

func TestBurstsToOneNodeShareTheRate(t *testing.T) {
	bed := newTestbed(t, "a")
	a, b := bed.start("a/1"), bed.start("a/2")
	const rate, count = 4 << 20, 4
	payload, start := randomBytes(50_000), time.Now()
	var bursts errgroup.Group
	for range count {
		bursts.Go(func() error { return a.Burst(t.Context(), "a/2", payload, Pacing{Rate: rate}) })
	}
	require.NoError(t, bursts.Wait())
	require.Greater(t, time.Since(start), count*time.Second*time.Duration(len(payload))/rate)
	for range count {
		require.Equal(t, delivery{"a/1", payload}, b.next())
	}
}

// BenchmarkBurst reports the time until the message arrives, beside the time that its data takes on the link.
func BenchmarkBurst(b *testing.B) {
	for _, size := range []int{10_000, 256 << 10, 1_500_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			bed := newTestbed(b, "a")
			from, to, payload := bed.start("a/1"), bed.start("a/2"), randomBytes(size)
			var total time.Duration
			for b.Loop() {
				done, start := make(chan error), time.Now()
				go func() { done <- from.Burst(b.Context(), "a/2", payload, Pacing{Rate: linkRate}) }()
				to.next()
				total += time.Since(start)
				require.NoError(b, <-done)
			}
			s := newSchedule(size, Pacing{linkRate, true})
			b.ReportMetric(total.Seconds()*1e3/float64(b.N), "ms-to-arrive")
			b.ReportMetric(s.departure(s.dataShards()-1).Seconds()*1e3, "ms-ideal")
		})
	}
}

// FuzzPacket gives a node any bytes as a packet, and as the body of an authentic one.
func FuzzPacket(f *testing.F) {
	bed := newTestbed(f, "a")
	to := bed.start("a/2")
	from, err := newSealer(bed.nodes["a/1"].identity, to.contact, Version)
	require.NoError(f, err)
	recipient := bed.nodes["a/3"].contact.Tag()
	f.Add(byte(kindShard), uint32(0), append(newLayout(2).encode(), "hi"...))
	f.Add(byte(kindShard), uint32(3), append(newLayout(2000).withParity(1).encode(), make([]byte, 1000)...))
	f.Add(byte(kindRelay), uint32(0), append(recipient[:], "onward"...))
	r := &reassembler{pending: map[assemblyKey]*assembly{}}
	f.Fuzz(func(t *testing.T, k byte, index uint32, data []byte) {
		require.Error(t, to.receivePacket(r, udp.Path{}, bytes.Clone(data), time.Now()))
		err := to.receivePacket(r, udp.Path{}, from.seal(kind(k), from.nextMessage(), int(index), nil, data), time.Now())
		require.LessOrEqual(t, r.bytes, assemblyBytes)
		if len(to.inbox) > 0 {
			require.NoError(t, err)
			require.LessOrEqual(t, len((<-to.inbox).payload), len(data))
		}
	})
}
