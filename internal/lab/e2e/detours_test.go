//go:build external

package e2e

import (
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// cutWays says, for each kind of cut, whether each of its parts drops what comes in.
var cutWays = map[string][]bool{"out": {false}, "in": {true}, "both ways": {false, true}}

// cutNode parts a node from another, or from a site. The checker is told of no fault at a node, so it excuses nothing.
func (w *world) cutNode(node cluster.Node, from string, ways []bool) {
	for _, in := range ways {
		w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.links().CutNode(node, from, in) })
	}
}

func (w *world) leaderOf(site cluster.Site) cluster.Node {
	status, err := w.api.Status(w.soon(), &apiv1.StatusRequest{Site: string(site)})
	require.NoError(w.t, err)
	return cluster.Node(status.GetSites()[0].GetLeader())
}

// tour moves the desktop to each place in turn. A dry run of the first move must foresee no trouble.
func (d *desktop) tour(places ...cluster.Node) {
	require.NotRegexp(d.t, "(?i)refused|wait(s|ing)? for", d.on(desk).must("move", d.name, string(places[0]), "--dry-run"))
	for _, place := range places {
		move(d, place)
		d.writes()
	}
	require.Zero(d.t, d.reboots())
	d.judge()
}

func TestMovesArriveWhileANodeIsOffTheWAN(t *testing.T) {
	w := newWorld(t, shaped(100))
	for name, ways := range cutWays {
		w.each(name, func(w *world) {
			d, off := w.boot(newName(), light()), w.leaderOf(south)
			w.cutNode(off, string(north), ways)
			w.cutNode(off, string(west), ways)
			// It is the scheduler throughout, and in turn the keeper, the host and a peer.
			d.tour(off, "north/1", w.others(off)[0], "north/2", cluster.Node(south))
			w.alarm(south, fmt.Sprintf("%s has no direct path to north", off))
		})
	}
	w.whole()
}

func TestMovesArriveWhileTwoNodesHaveLostEachOther(t *testing.T) {
	w := newWorld(t, shaped(100))
	for name, ways := range cutWays {
		w.each(name, func(w *world) {
			d, leader := w.boot(newName(), light()), w.leaderOf(north)
			pair := []cluster.Node{d.host(), leader} // the host's lease comes across the cut
			if pair[0] == leader {
				pair[1] = w.others(leader)[0]
			}
			third := slices.DeleteFunc(w.Nodes(north), func(n cluster.Node) bool { return slices.Contains(pair, n) })[0]
			w.cutNode(pair[0], string(pair[1]), ways)
			w.alarm(north, fmt.Sprintf("%s has no direct path to %s", pair[0], pair[1]))
			d.tour(pair[1], cluster.Node(south), pair[0], third, cluster.Node(south), pair[1])
		})
	}
	w.whole()
}

func TestAMoveGoesOnWhenEitherEndLosesItsWANOnTheWay(t *testing.T) {
	w := newWorld(t, shaped(100))
	for _, end := range []cluster.Site{north, south} {
		w.each(string(end), func(w *world) {
			d := w.boot(newName(), dense(48))
			id := request(d, cluster.Node("south/1"))
			began := w.carried(south)
			require.Eventually(w.t, func() bool { return w.carried(south)-began > 4<<20 }, patience, poll)
			if end == north {
				w.cutNode(d.host(), string(south), cutWays["both ways"])
			} else {
				w.cutNode("south/1", string(north), cutWays["both ways"])
			}
			m := d.ends(id, arrived)
			w.t.Logf("%d bytes in %v", m.GetBytesSent(), m.GetEnded().AsTime().Sub(m.GetRequested().AsTime()))
			require.Zero(w.t, d.reboots())
		})
	}
}

func TestAMoveArrivesWhileItsHostAndTheFarSchedulerHaveBothLostTheirWAN(t *testing.T) {
	w := newWorld(t, shaped(100))
	d, scheduler := w.boot("alice", light()), w.leaderOf(south)
	w.cutNode(d.host(), string(south), cutWays["both ways"])
	w.cutNode(scheduler, string(north), cutWays["both ways"])
	d.tour(w.others(scheduler)[0])
}

func TestAUserWorksAndTheirDesktopComesWhileTwoSitesHaveLostEachOther(t *testing.T) {
	options := shaped(100)
	options.Roamers = []network.Roamer{laptop}
	w := newWorld(t, options)
	d, user := w.commuter()
	w.standAt(60)
	c := user.connect("anns", "--follow=false")
	conn := c.dial()
	c.says("connected through south")

	w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.links().Cut(north, south) })
	cut := time.Now()
	w.works(conn)
	worked := time.Since(cut)
	w.alarm(north, "has no direct path to south")
	asked := time.Now()
	move(d, south)
	t.Logf("the user worked again after %v, and the desktop came in %v", worked, time.Since(asked))
	w.works(conn)
	move(d, north)
	w.works(conn)
}

// It needs nft.
func TestAFirewallThatDropsOnlyTCPBetweenNeighboursIsGoneRound(t *testing.T) {
	wallOffTheLeader(t, "drop")
}

// It needs nft.
func TestAFirewallThatResetsTCPBetweenNeighboursIsGoneRound(t *testing.T) {
	wallOffTheLeader(t, "reject with tcp reset")
}

// wallOffTheLeader gives a desktop's host a rule for TCP from its leader.
func wallOffTheLeader(t *testing.T, verdict string) {
	w := newWorld(t, shaped(100))
	d, leader := w.boot("alice", light()), w.leaderOf(north)
	if d.host() == leader {
		move(d, w.others(leader)[0])
	}
	host := d.host()
	nft := func(rules string) { require.NoError(t, w.links().Do(host, exec.Command("nft", rules).Run)) }
	nft(fmt.Sprintf("add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip saddr %s meta l4proto tcp %s",
		netip.MustParseAddrPort(w.nodes[leader].APIListen).Addr(), verdict))
	cut := time.Now()
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "the way to a node has changed.*to="+string(host), w.log(leader))
		assert.Regexp(c, "the way to a node has changed.*to="+string(leader), w.log(host))
	})
	t.Logf("both ends had a detour after %v", time.Since(cut))
	w.alarm(north, fmt.Sprintf("%s has no direct path to %s", host, leader))
	d.writes()
	move(d, south)
	require.Zero(t, d.reboots())
	nft("delete table ip f")
	w.whole()
}

// It needs nft. Each move is a first visit, so a layer must cross too.
func TestAFirewallThatDropsOnlyTCPBetweenSitesIsGoneRound(t *testing.T) {
	w := newWorld(t, shaped(100))
	wall := func(node cluster.Node, from cluster.Site) {
		rules := "add table ip f; add chain ip f in { type filter hook input priority 0; }"
		for _, far := range w.Nodes(from) {
			rules += fmt.Sprintf("; add rule ip f in ip saddr %s meta l4proto tcp drop", netip.MustParseAddrPort(w.nodes[far].APIListen).Addr())
		}
		require.NoError(t, w.links().Do(node, exec.Command("nft", rules).Run))
	}
	leaves, arrives := w.boot("alice", light()), w.boot("bob", light())
	wall(leaves.host(), south)
	wall("west/1", north)
	move(leaves, south)
	move(arrives, cluster.Node("west/1"))
	require.Zero(t, leaves.reboots()+arrives.reboots())
}

// Each dial fails at once, as under a rule of the machine's own, where the firewalls above let it hang.
func TestARuleThatForbidsOnlyTCPBetweenNeighboursIsGoneRound(t *testing.T) {
	w := newWorld(t, shaped(100))
	leader := w.leaderOf(north)
	other := w.others(leader)[0]
	for from, to := range map[cluster.Node]cluster.Node{leader: other, other: leader} {
		address := netip.MustParseAddrPort(w.nodes[to].APIListen).Addr().String()
		require.NoError(t, w.links().Do(from, exec.Command("ip", "rule", "add", "to", address, "ipproto", "tcp", "prohibit").Run))
	}
	d := w.boot("alice", light())
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "the way to a node has changed.*to="+string(other), w.log(leader))
	})
	move(d, south)
	require.Zero(t, d.reboots())
}

// It needs nft. Each node cuts its own segments, or else the rules would see them joined.
func TestAPortThatDropsLargePacketsRebootsNobody(t *testing.T) {
	w := newWorld(t, shaped(100))
	d := w.boot("alice", light())
	host := d.host()
	for node := range w.nodes {
		require.NoError(t, w.links().Do(node, exec.Command("sh", "-ec", `for dev in $(ip -o link | grep -oP '^\d+: \K[^:@]+'); do ip link set $dev gso_max_segs 1; done`).Run))
	}
	narrow := func(node cluster.Node, size int, hooks ...string) {
		rules := "add table ip f"
		for _, hook := range hooks {
			rules += fmt.Sprintf("; add chain ip f %[1]s { type filter hook %[1]s priority 0; }", hook)
			for _, other := range w.nodes {
				if other.Name != node {
					end := map[string]string{"input": "saddr", "output": "daddr"}[hook]
					rules += fmt.Sprintf("; add rule ip f %s ip %s %s meta length > %d drop", hook, end, netip.MustParseAddrPort(other.APIListen).Addr(), size)
				}
			}
		}
		require.NoError(t, w.links().Do(node, exec.Command("nft", rules).Run))
	}
	narrow(host, 1000, "input", "output")
	narrow("south/1", 1000, "input")
	w.alarm(north, fmt.Sprintf("the path between %s and", host))
	d.writes()
	move(d, cluster.Node("south/1"))
	d.writes()
	require.Zero(t, d.reboots())
	for _, node := range []cluster.Node{host, "south/1"} {
		require.NoError(t, w.links().Do(node, exec.Command("nft", "delete table ip f").Run))
	}
	w.whole()
}
