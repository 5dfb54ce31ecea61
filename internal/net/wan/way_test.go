package wan

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// editing gives a transport a roster of its own, in which one node's contact is changed.
func (b *testbed) editing(node cluster.Node, edit func(*cluster.Contact)) func(*Transport) {
	return func(t *Transport) {
		var contacts []cluster.Contact
		for name, n := range b.nodes {
			if contacts = append(contacts, n.contact); name == node {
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

	_, err = from.reachBy(t.Context(), &peer{Contact: cluster.Contact{DatagramKey: [32]byte{1}}}, leg, apiPort, streamRedial)
	require.ErrorContains(t, err, "a/3 did not pass the connection on")

	near, err := from.reachBy(t.Context(), &peer{Contact: bed.nodes["a/2"].contact}, leg, apiPort, streamRedial)
	require.NoError(t, err)
	far, err := api.Accept()
	require.NoError(t, err)
	require.NoError(t, far.(*net.TCPConn).SetLinger(0))
	require.NoError(t, far.Close())
	_, err = io.ReadAll(near)
	require.Error(t, err, "a reset must not look like an end")
}
