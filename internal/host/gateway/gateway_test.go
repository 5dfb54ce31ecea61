package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

func carried(host cluster.Node, body string) access.Message {
	return access.Message{Verb: access.Carry, Name: string(host), Body: []byte(body)}
}

func TestInputReachesTheHeirInAFreezeAndStaleOutputIsDropped(t *testing.T) {
	r := newRig(t)
	old, next, c := r.guest(source, 1), r.guest(heir, 2), r.user()
	r.nodes[source].Leaving("alice", heir)
	r.nodes[heir].Arriving("alice", source)
	c.say(access.Carry, "", "while it runs")
	route := old.expect("while it runs")
	old.inside.Send(route, []byte("first"))
	require.Equal(t, carried(source, "first"), c.hear())

	// The gateway takes one datagram at a time, so by its answer to a probe it has dealt with the last.
	c.write(access.Note(access.Probe, 1))
	c.read()
	old.paused.Store(true)
	c.say(access.Carry, "", "in the freeze")
	require.Equal(t, route, next.expect("in the freeze"))
	next.inside.Send(route, []byte("arrived"))
	require.Equal(t, carried(heir, "arrived"), c.hear())

	channel, _, _ := decodeRoute(route)
	r.nodes[source].send(entry, relay{kind: output, channel: channel, desktop: "alice", epoch: 1, body: []byte("stale")})
	r.nodes[heir].send(entry, relay{kind: output, channel: channel, desktop: "bob", epoch: 9, body: []byte("another's")})
	c.say(access.Carry, "", "after")
	next.inside.Send(next.expect("after"), []byte("current"))
	require.Equal(t, carried(heir, "current"), c.hear())
}

func TestOutputThatFindsTheLeaseEndedIsDropped(t *testing.T) {
	r := newRig(t)
	alice, c := r.guest(source, 1), r.user()
	c.say(access.Carry, "", "input")
	route := alice.expect("input")
	alice.unleased.Store(1)
	alice.inside.Send(route, []byte("too late"))
	alice.inside.Send(route, []byte("renewed"))
	require.Equal(t, carried(source, "renewed"), c.hear())
}

func TestTheUplinksAdviceGoesBackToEachSender(t *testing.T) {
	r := newRig(t)
	alice, c := r.guest(source, 1), r.user()
	r.advice.Store(1234)
	c.say(access.Carry, "", "input")
	require.Equal(t, session.Advise([]byte("input"), 1234), c.hear().Body)
	alice.inside.Send(alice.expect("input"), []byte("output"))
	alice.expect(string(session.Advise([]byte("output"), 1234)))
	require.Equal(t, carried(source, "output"), c.hear())
}

func TestASilentDesktopIsLookedFor(t *testing.T) {
	r := newRig(t)
	c, rebooted := r.user(), r.guest(heir, 2)
	r.found.Store(heir)
	found := make(chan struct{})
	r.workers.Go(func() {
		defer close(found)
		rebooted.expect("anyone?")
	})
	for tick := time.Tick(10 * time.Millisecond); ; {
		select {
		case <-tick:
			c.say(access.Carry, "", "anyone?")
		case <-found:
			m, err := c.channel.Open(c.read())
			require.NoError(t, err)
			require.Equal(t, access.Pending, m.Verb)
			return
		}
	}
}

func TestThePacketThatStartsASearchReachesTheDesktop(t *testing.T) {
	r := newRig(t)
	old, c, rebooted := r.guest(source, 1), r.user(), r.guest(heir, 2)
	r.found.Store(heir)
	for range lookAfterPackets - 1 {
		c.say(access.Carry, "", "lost")
		old.expect("lost")
	}
	g := r.nodes[entry]
	g.mu.Lock()
	g.channels[c.channel.ID].asking = time.Now().Add(-lookAfter)
	g.mu.Unlock()
	c.say(access.Carry, "", "the last for a second")
	rebooted.expect("the last for a second")
}

func TestNothingPassesWithoutAGoodToken(t *testing.T) {
	r := newRig(t)
	alice, c := r.guest(source, 1), r.caller()
	c.shake()
	c.say(access.Carry, "alice", "before logging in")
	c.say(access.Login, "alice", "bad")
	require.EqualError(t, c.hear().Err(), "not yours")
	c.say(access.Login, "alice", "good")
	c.say(access.Carry, "alice", "after a refusal")
	require.Error(t, c.hear().Err())
	require.Error(t, c.hear().Err())

	r.user().say(access.Carry, "", "legitimate")
	alice.expect("legitimate")
}

func TestEitherNodeThatKnowsOfARevocationCutsTheChannel(t *testing.T) {
	for _, node := range []cluster.Node{entry, source} {
		r := newRig(t)
		r.guest(source, 1)
		c := r.user()
		r.revoked.Store(node, true)
		c.say(access.Carry, "", "still here")
		require.ErrorIs(t, c.hear().Err(), pki.ErrRevoked)
	}
}

func TestReplaysDoNothingAndStrangersGetNoMoreThanTheySend(t *testing.T) {
	r := newRig(t)
	alice, c, stranger := r.guest(source, 1), r.caller(), r.caller()
	recorded := [][]byte{access.Note(access.Probe, 1), c.shake(), c.say(access.Login, "alice", "good")}
	c.hear()
	recorded = append(recorded, c.say(access.Carry, "", "once"))
	route := alice.expect("once")
	sent := r.crossed.Load()

	for _, datagram := range recorded {
		stranger.write(datagram)
		answer := stranger.read()
		require.LessOrEqual(t, len(answer), len(datagram))
		stranger.write(answer) // were that answered, two gateways could be set on each other
		stranger.write(datagram[:9])
	}
	stranger.write(access.Note(access.Probe, 2))
	require.Equal(t, access.Note(access.Echo, 2), stranger.read())
	require.Equal(t, sent, r.crossed.Load())

	c.write(recorded[3])
	c.say(access.Carry, "", "twice")
	alice.expect("twice")
	alice.inside.Send(route, []byte("still yours"))
	require.Equal(t, carried(source, "still yours"), c.hear())
}

func TestUnprovenLinksGiveWayAndSilentOnesAreForgotten(t *testing.T) {
	r := newRig(t)
	c, g := r.user(), r.nodes[entry]
	for id := range access.ID(2 * maxUnproven) {
		require.True(t, g.add(&clientChannel{Channel: &access.Channel{ID: id + 1}, heard: time.Now()}))
	}
	g.mu.Lock()
	count, kept := len(g.channels), g.channels[c.channel.ID]
	kept.heard = kept.heard.Add(-channelTimeout)
	g.mu.Unlock()
	require.Equal(t, maxUnproven+1, count)
	g.sweep()
	c.say(access.Carry, "", "back again")
	require.Equal(t, access.Note(access.Stranger, c.channel.ID), c.read())
}

func TestOnlyTrafficBetweenSitesIsCounted(t *testing.T) {
	for host, least := range map[cluster.Node]int64{entry: 0, source: 100 + wireOverhead} {
		r := newRig(t)
		r.found.Store(host)
		alice := r.guest(host, 1)
		r.user().say(access.Carry, "", string(make([]byte, 100)))
		alice.expect(string(make([]byte, 100)))
		require.InDelta(t, least, r.crossed.Load(), float64(least)/4)
	}
}

func FuzzRelay(f *testing.F) {
	for kind := range refused {
		f.Add(relay{kind: kind + 1, channel: 7, desktop: "alice", token: pki.TokenID{1}, gateway: entry, epoch: 3, body: []byte("body")}.encode())
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		m, err := decodeRelay(payload)
		if err != nil {
			return
		}
		again, err := decodeRelay(m.encode())
		require.NoError(t, err)
		require.Equal(t, m, again)
		route := encodeRoute(m.channel, m.gateway)
		require.LessOrEqual(t, len(route), session.MaxRoute)
		if channel, gateway, ok := decodeRoute(route); ok {
			require.Equal(t, m.channel, channel)
			require.Equal(t, m.gateway, gateway)
		}
	})
}

func TestOneUsersChannelsAreBounded(t *testing.T) {
	r := newRig(t)
	first, g := r.user(), r.nodes[entry]
	for range eachPass {
		r.user()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	require.LessOrEqual(t, len(g.channels), eachPass)
	require.NotContains(t, g.channels, first.channel.ID)
}

func TestTheEndOfATokenEndsItsSessionInTheDesktop(t *testing.T) {
	r := newRig(t)
	alice, c := r.guest(source, 1), r.user()
	c.say(access.Carry, "", "hello")
	alice.inside.Send(alice.expect("hello"), session.Advise(session.FarewellOf(7), 1)) // any packet of that session
	c.hear()
	r.revoked.Store(source, true)
	r.revoked.Store(entry, true)
	alice.expect(string(session.DismissalOf(7)))
}

func TestAHostDismissesASessionWhoseClientLeftBeforeItsTokenEnded(t *testing.T) {
	r := newRig(t)
	alice, c := r.guest(source, 1), r.user()
	for _, packet := range [][]byte{session.Advise(session.FarewellOf(7), 1), session.FarewellOf(7)} {
		c.say(access.Carry, "", string(packet))
		alice.expect(string(packet))
	}
	r.revoked.Store(source, true)
	alice.expect(string(session.DismissalOf(7)))
}
