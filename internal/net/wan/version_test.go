package wan

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/udp"
)

var allLanes = []Lane{Datagram, Control, Bulk}

// speaking makes a node one of another release. It tells each stream the version that was agreed, and then waits for its end.
func speaking(version int) func(*Transport) {
	return func(t *Transport) {
		t.version = version
		t.Handle("version", func(ctx context.Context, _ cluster.Node, conn *Conn) {
			_, _ = conn.Write([]byte{byte(conn.Version())}) // the dialler finds a failure
			<-ctx.Done()
		})
	}
}

func dialVersion(t *testing.T, from, to *testNode) (conn *Conn, agreed int) {
	conn, err := from.Dial(t.Context(), to.self, "version")
	require.NoError(t, err)
	theirs := make([]byte, 1)
	_, err = io.ReadFull(conn, theirs)
	require.NoError(t, err)
	require.EqualValues(t, conn.Version(), theirs[0])
	return conn, conn.Version()
}

func TestNeighbouringReleasesWorkTogether(t *testing.T) {
	for _, versions := range [][2]int{{1, 1}, {1, 2}, {5, 4}, {5, 5}} {
		bed := newTestbed(t, "a")
		a, b := bed.start("a/1", speaking(versions[0])), bed.start("a/2", speaking(versions[1]))
		want := min(versions[0], versions[1])
		require.Equal(t, max(versions[0]-1, 1), a.Agreed(b.self), "before it has been heard")
		for from, to := range map[*testNode]*testNode{a: b, b: a} {
			for _, lane := range allLanes {
				repeat(from, to, lane, fmt.Sprint(lane))
			}
			_, agreed := dialVersion(t, from, to)
			require.Equal(t, want, agreed)
			require.Equal(t, want, to.Agreed(from.self))
			require.Empty(t, to.Incompatible())
		}
	}
}

func TestTooWideAGapIsAClearErrorAtBothEnds(t *testing.T) {
	bed := newTestbed(t, "a")
	old, young, between := bed.start("a/1", speaking(1)), bed.start("a/2", speaking(3)), bed.start("a/3", speaking(2))
	for from, to := range map[*testNode]*testNode{old: young, young: old} {
		_, err := from.Dial(t.Context(), to.self, "version")
		require.ErrorIs(t, err, ErrVersion)
		require.ErrorContains(t, err, fmt.Sprintf("%s speaks protocol version %d, and %s speaks %d", to.self, to.version, from.self, from.version))
		require.Equal(t, []cluster.Node{to.self}, from.Incompatible())
		repeat(from, between, Datagram, "heard")
	}

	old.stop()
	old.bind(old.contact.Address)
	young.Send(old.self, Datagram, []byte("refused"))
	require.ErrorIs(t, old.receivePacket(nil, udp.Path{}, old.capture(), time.Now()), ErrVersion)
	require.NoError(t, old.listener.Close())
	require.NoError(t, old.socket.Close())

	repeat(bed.start(old.self, speaking(2)), young, Datagram, "upgraded")
	require.Empty(t, young.Incompatible())
}

func TestARemovedNodeIsLockedOutAndTold(t *testing.T) {
	bed := newTestbed(t, "a")
	own := new(cluster.Roster)
	contacts := []cluster.Contact{bed.nodes["a/1"].contact, bed.nodes["a/2"].contact, bed.nodes["a/3"].contact}
	own.Set(cluster.Membership{Contacts: contacts})
	a := bed.start("a/1", speaking(Version-1), func(t *Transport) {
		t.config.Roster, t.config.Farewell = own, func(cluster.Node) []byte { return []byte("farewell") }
	})
	outcast, other := bed.start("a/2", speaking(Version-1)), bed.start("a/3")
	open, _ := dialVersion(t, outcast, a)

	own.Set(cluster.Membership{Contacts: []cluster.Contact{contacts[0], contacts[2]}, Removed: contacts[1:2]})
	for _, lane := range allLanes {
		outcast.Send(a.self, lane, []byte("still here"))
	}
	require.Equal(t, delivery{a.self, []byte("farewell")}, outcast.next())
	_, err := open.Read(make([]byte, 1))
	require.Error(t, err, "a stream that was open is cut")
	if conn, err := outcast.Dial(t.Context(), a.self, "version"); err == nil {
		_, err = conn.Read(make([]byte, 1))
		require.Error(t, err)
	}
	_, err = a.Dial(t.Context(), outcast.self, "version")
	require.ErrorContains(t, err, "a/2 has been removed")
	connect(other, a, Control)
}
