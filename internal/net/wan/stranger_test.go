package wan

import (
	"context"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAStrangerIsDialledOnlyIfItIsOfTheClusterAndNotRemoved(t *testing.T) {
	bed, own := newTestbed(t, "a"), new(cluster.Roster)
	own.Set(cluster.Membership{Contacts: []cluster.Contact{bed.nodes["a/1"].contact}, Removed: []cluster.Contact{bed.nodes["a/3"].contact}})
	a := bed.start("a/1", func(t *Transport) { t.config.Roster = own })
	stranger, outcast, foreign := bed.start("a/2"), bed.start("a/3"), newTestbed(t, "b").start("b/1")
	dial := func(n *testNode) error {
		n.Handle("any", func(context.Context, cluster.Node, *Conn) {})
		_, err := a.DialStranger(t.Context(), netip.MustParseAddrPort(n.contact.Address), "any")
		return err
	}
	stranger.Send(a.self, Datagram, []byte("who is this"))
	require.Equal(t, stranger.contact.Address, await(t, a.Strangers()).String())
	require.NoError(t, dial(stranger))
	require.ErrorContains(t, dial(outcast), "a/3 has been removed")
	require.ErrorContains(t, dial(foreign), "not a node of this cluster")
}
