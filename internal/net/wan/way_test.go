package wan

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

// editing gives a transport a roster of its own, in which one node's contact is changed.
func (b *testbed) editing(node cluster.Node, edit func(*cluster.Contact)) func(*Transport) {
	return func(t *Transport) {
		var contacts []cluster.Contact
		for name := range b.nodes {
			contact, _ := t.config.Roster.Contact(name)
			if contacts = append(contacts, contact); name == node {
				edit(&contacts[len(contacts)-1])
			}
		}
		var err error
		t.config.Roster, err = cluster.NewRoster(contacts)
		require.NoError(b.tb, err)
	}
}

// cutFrom has a transport look for a node at a port that nobody reads.
func (b *testbed) cutFrom(node cluster.Node) func(*Transport) {
	var hole testNode
	hole.bed = b
	hole.take(bindAny(ownHost()))
	return b.editing(node, func(c *cluster.Contact) { c.Address = hole.listener.Addr().String() })
}

func TestAllTrafficGoesThroughAThirdNodeOfEitherSite(t *testing.T) {
	for _, c := range []struct{ to, third cluster.Node }{{"a/2", "a/3"}, {"b/1", "a/3"}, {"b/1", "b/2"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			bed := newTestbed(t, "a", "b")
			from, to, third := bed.start("a/1", bed.cutFrom(c.to)), bed.start(c.to, bed.cutFrom("a/1")), bed.start(c.third)
			for _, lane := range []Lane{Datagram, Control, Bulk} {
				repeat(from, to, lane, fmt.Sprint("there on lane ", lane))
				repeat(to, from, lane, fmt.Sprint("back on lane ", lane))
			}
			burst := randomBytes(50_000)
			require.NoError(t, from.Burst(t.Context(), c.to, burst, Pacing{Rate: 10 << 20}))
			for len(to.next().payload) != len(burst) {
				continue
			}

			content := randomBytes(3 << 20)
			to.Handle("tell", func(_ context.Context, caller cluster.Node, conn *Conn) {
				_, _ = conn.Write(append([]byte(caller), content...))
			})
			conn, err := from.Dial(t.Context(), c.to, "tell")
			require.NoError(t, err)
			told, err := io.ReadAll(conn)
			require.NoError(t, err)
			require.Equal(t, append([]byte("a/1"), content...), told)

			require.Empty(t, third.inbox)
			require.Equal(t, c.third.Site() == "a", len(from.Detoured(0)) == 1, "the end that has the fault reports it")
			require.Empty(t, from.Detoured(time.Hour))
		})
	}
}

// wayTo returns the way that a node has chosen.
func (n *testNode) wayTo(to cluster.Node) *leg {
	p, err := n.peer(to)
	require.NoError(n.bed.tb, err)
	return p.way.use()
}

// refusedBy has a transport look for a node at an address that passes datagrams on, and refuses connections.
func (b *testbed) refusedBy(node cluster.Node) func(*Transport) {
	var wall testNode
	wall.bed = b
	wall.take(bindAny(ownHost()))
	wall.listener.Close()
	return func(t *Transport) {
		b.editing(node, func(c *cluster.Contact) { c.Address = wall.listener.Addr().String() })(t)
		near, far := t.udp.LocalAddr(), b.nodes[node].socket.LocalAddr()
		other := map[string]net.Addr{near.String(): far, far.String(): near}
		go func() {
			for packet := make([]byte, maxPacket); ; {
				size, from, err := wall.socket.ReadFrom(packet)
				if err != nil {
					return
				}
				_, _ = wall.socket.WriteTo(packet[:size], other[from.String()])
			}
		}()
	}
}

func TestAWayThatAnswersKnocksAndRefusesConnectionsIsGoneRound(t *testing.T) {
	for _, to := range []cluster.Node{"a/2", "b/1"} {
		t.Run(string(to), func(t *testing.T) {
			t.Parallel()
			bed := newTestbed(t, "a", "b")
			bed.start("a/3")
			from := bed.start("a/1", bed.refusedBy(to))
			repeat(from, bed.start(to), Control, "round the firewall")
			require.Equal(t, []cluster.Node{to}, from.Detoured(0))
		})
	}
}

func TestAWayThatLacksOnlyTheAPIIsGoneRound(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a")
	api, err := net.Listen("tcp", ownHost()+":0")
	require.NoError(t, err)
	defer api.Close()
	shut, err := net.Listen("tcp", ownHost()+":0")
	require.NoError(t, err)
	shut.Close()
	from := bed.start("a/1", bed.editing("a/2", func(c *cluster.Contact) { c.API = shut.Addr().String() }))
	bed.start("a/2")
	bed.start("a/3", bed.editing("a/2", func(c *cluster.Contact) { c.API = api.Addr().String() }))
	require.Eventually(t, func() bool {
		conn, err := from.DialAPI(t.Context(), "tcp", shut.Addr().String())
		return err == nil && conn.Close() == nil
	}, patience, 20*time.Millisecond)
}

func TestCancelledDialsChangeNoWay(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a")
	from, to := bed.start("a/1"), bed.start("a/2")
	bed.start("a/3")
	repeat(from, to, Bulk, "the direct way works")
	direct := from.wayTo("a/2")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Never(t, func() bool {
		_, err := from.Dial(cancelled, "a/2", "any")
		return err == nil || direct.ctx.Err() != nil
	}, 2*detour.FoundWithin, 100*time.Millisecond)
}

func TestADetourEndsOnceWhenItsThirdNodeLeavesTheRoster(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a")
	from, to := bed.start("a/1", bed.cutFrom("a/2")), bed.start("a/2")
	bed.start("a/3")
	repeat(from, to, Datagram, "through a/3")
	hole, _ := from.config.Roster.Contact("a/2")
	from.config.Roster.Set(cluster.Membership{Contacts: []cluster.Contact{from.contact, hole}, Removed: []cluster.Contact{bed.nodes["a/3"].contact}})
	direct := from.wayTo("a/2")
	require.Nil(t, direct.via)
	require.Same(t, direct, from.wayTo("a/2"))
	require.Empty(t, from.Detoured(0))
}

func TestADatagramNeedsOnlyOneOfADetourAndTheMendedDirectWay(t *testing.T) {
	for _, broken := range []string{"the detour", "the direct way"} {
		t.Run(broken, func(t *testing.T) {
			bed := newTestbed(t, "a", "b", "c")
			var cuts []func(*Transport)
			if broken == "the direct way" {
				cuts = append(cuts, bed.cutFrom("b/1"))
				bed.start("c/1")
			}
			from, to := bed.start("a/1", cuts...), bed.start("b/1")
			p, err := from.peer("b/1")
			require.NoError(t, err)
			leg := p.way.tell(func(f *detour.Finder, now clock.Time) {
				now = now.Add(time.Hour) // so that no real knock falls due
				f.Use(now)
				f.Knock(now)
				f.Connected(now, "c/1", f.Answered(now, "c/1"))
				now = now.Add(time.Second)
				f.Answered(now, "c/1")
				f.Connected(now, detour.Direct, f.Answered(now, detour.Direct))
			})
			require.EqualValues(t, "c/1", leg.node())
			from.Send("b/1", Datagram, []byte("sent once"))
			require.Equal(t, "sent once", string(to.next().payload))
		})
	}
}

func TestAThirdNodeConnectsOnlyToTheRostersPorts(t *testing.T) {
	bed := newTestbed(t, "a")
	api, err := net.Listen("tcp", ownHost()+":0")
	require.NoError(t, err)
	defer api.Close()
	from := bed.start("a/1")
	bed.start("a/3", bed.editing("a/2", func(c *cluster.Contact) { c.API = api.Addr().String() }))
	third, err := from.peer("a/3")
	require.NoError(t, err)
	leg := newLeg(third)
	defer leg.end()

	_, err = from.reachBy(t.Context(), &peer{Contact: cluster.Contact{DatagramKey: [32]byte{1}}}, leg, detour.APIPort, streamRedial)
	require.ErrorContains(t, err, "a/3 did not pass the connection on")

	near, err := from.reachBy(t.Context(), &peer{Contact: bed.nodes["a/2"].contact}, leg, detour.APIPort, streamRedial)
	require.NoError(t, err)
	far, err := api.Accept()
	require.NoError(t, err)
	require.NoError(t, far.(*net.TCPConn).SetLinger(0))
	require.NoError(t, far.Close())
	_, err = io.ReadAll(near)
	require.Error(t, err, "a reset must not look like an end")
}

func TestOnlyKnocksBetweenSitesArePutOffWhenThereAreTooMany(t *testing.T) {
	from := newTestbed(t, "a", "b").start("a/1", func(t *Transport) { t.wanKnocks = rate.NewLimiter(0, 1) })
	knocks := func(to cluster.Node) bool {
		p, err := from.peer(to)
		require.NoError(t, err)
		w := p.way
		w.due, w.timer = from.now(), time.AfterFunc(time.Hour, func() {})
		w.knock()
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.due == detour.Never // one that nobody uses is knocked on once
	}
	require.True(t, knocks("b/1"))
	require.False(t, knocks("b/2"))
	require.True(t, knocks("a/2"))
}
