package wan

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// knowAs makes a transport know another node by a host name, which has the given addresses.
func (b *testbed) knowAs(node cluster.Node, ips ...netip.Addr) func(*Transport) {
	return func(t *Transport) {
		var contacts []cluster.Contact
		for name, n := range b.nodes {
			if contacts = append(contacts, n.contact); name == node {
				contacts[len(contacts)-1].Address = fmt.Sprint("named:", netip.MustParseAddrPort(n.contact.Address).Port())
			}
		}
		var err error
		t.config.Roster, err = cluster.NewRoster(contacts)
		require.NoError(b.tb, err)
		t.names = resolve.New(func(context.Context, string, bool) ([]netip.Addr, error) { return ips, nil })
	}
}

func TestEveryLaneFindsTheOneOfANamesAddressesThatAnswers(t *testing.T) {
	bed := newTestbed(t, "a")
	b := bed.start("a/2")
	own := netip.MustParseAddrPort(b.contact.Address)
	a := bed.start("a/1", bed.knowAs("a/2", netip.IPv6Loopback(), own.Addr().Next(), own.Addr()))
	for _, lane := range []Lane{Datagram, Control, Bulk} {
		repeat(a, b, lane, fmt.Sprint("on lane ", lane))
	}
	p, err := a.peer("a/2")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		a.Send("a/2", Datagram, nil)
		p.route.mu.Lock()
		defer p.route.mu.Unlock()
		return p.route.chosen == own
	}, patience, 50*time.Millisecond)
}

func TestARouteLeavesAnAddressThatStopsAnswering(t *testing.T) {
	all := []netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:1")}
	var r route
	now := time.Now()
	expect := func(after time.Duration, want []netip.AddrPort, wantProbe bool) {
		t.Helper()
		now = now.Add(after)
		to, probe := r.choose(all, now)
		require.Equal(t, want, to)
		require.Equal(t, wantProbe, probe)
	}
	expect(0, all, true)
	r.answered(knockNumber(all[1]))
	r.answered(knockNumber(all[0]))
	expect(time.Millisecond, all[1:], false)
	expect(time.Hour, all[1:], true) // idleness is no failure
	r.answered(knockNumber(all[0]))
	expect(probeEvery, all[1:], true)
	expect(probeTimeout-probeEvery, all, true)
	r.answered(knockNumber(all[0]))
	expect(0, all[:1], false)
}
