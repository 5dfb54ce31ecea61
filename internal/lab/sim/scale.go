package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The customer's rush: 1,500 of 12,000 desktops move in an hour, 70% of them to a tenth of the sites.
const (
	rushLength   = time.Hour
	commuterPart = 8
	popularPart  = 10
	popularShare = 0.7
)

const (
	defaultFailover = 30 * time.Second

	// hurriedGap is the time between two orders about one site's desktops, in the phases that only prepare the world.
	hurriedGap = 20 * time.Millisecond

	searches    = 5000
	searchesFor = 5 * time.Second
	idleFor     = 5 * time.Second
)

// A Scale is a cluster of equal sites, 80 ms apart, whose links lose 0.3% of datagrams.
type Scale struct {
	Sites    int
	Nodes    int           // in each site
	Desktops int           // in each site
	Rush     time.Duration // how much of the end of the rush hour is run at its true rate, and measured
	Seed     uint64
}

// Figures are what a Scale was measured to cost.
type Figures struct {
	Popular, Ordinary Group
	Moves             int // in the measured part of the rush

	// WANBytesPerMove is what the control plane sent for each of yesterday's moves, its search and relays included.
	WANBytesPerMove float64

	// Search and CutOff are the lengths of searches, the second with a popular site cut off from those who ask.
	Search, CutOff RoundTrips

	// The node that ran the most desktops died, and the last of those Orphans ran again this long after failover_after.
	Orphans  int
	Failover time.Duration

	BadDay BadDay
}

// A Group describes the mean node of some sites.
type Group struct {
	Idle, Rush Cost
	Heap       int64

	// In its ledger at the end of the rush. Those that are neither residents nor standbys only say where a desktop is.
	Records, Residents, Standbys float64
	SnapshotBytes                float64
}

// RoundTrips are lengths of time, in round trips of the WAN.
type RoundTrips struct{ Median, P99, Longest float64 }

// Measure runs a cluster through a day and the next morning's rush, under all of the simulation's checks.
// Its desktops make no disk requests. It weighs the heap, so nothing else may run in the process.
func Measure(s Scale) (f Figures, err error) {
	if s.Sites < popularPart || s.Nodes < cluster.MinNodes || s.Desktops < commuterPart || s.Rush <= 0 || s.Rush > rushLength {
		return f, fmt.Errorf("a scale needs %d sites, each with %d nodes and %d desktops, and a rush of up to %v", popularPart, cluster.MinNodes, commuterPart, rushLength)
	}
	err = simulate(s.Seed, nil, func(w *world) {
		w.net.weather = weather{nearest: maxRoundTrip, wanLoss: 0.003}
		w.build(config{sites: slices.Repeat([]int{s.Nodes}, s.Sites), failoverAfter: defaultFailover, keepStandbys: true, metered: true})
		c := &city{world: w, Scale: s, popular: w.roster.Sites()[:s.Sites/popularPart]}
		c.measure(&f)
	})
	return f, err
}

type city struct {
	*world
	Scale
	popular []cluster.Site
}

func (c *city) measure(f *Figures) {
	c.settle()
	c.populate(c.Desktops, c.roster.Sites()...)
	everyone := slices.Clone(c.desktops)
	c.rand.Shuffle(len(everyone), func(i, j int) { everyone[i], everyone[j] = everyone[j], everyone[i] })
	count := len(everyone) / commuterPart
	visitors, commuters := everyone[:count], everyone[count:2*count]

	// Yesterday's visitors leave standbys and forwarding records behind.
	sent := c.wanBytes()
	c.hurry(visitors, c.workplace)
	c.hurry(visitors, func(d *desktop) cluster.Site { return d.record.Move("").From })
	f.WANBytesPerMove = float64(c.wanBytes()-sent) / float64(2*count)
	f.Moves = int(int64(count) * int64(c.Rush) / int64(rushLength))
	c.hurry(commuters[f.Moves:], c.workplace)

	popular := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(c.popular, n.site) })
	ordinary := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(c.popular, n.site) })
	idle := c.costOf(idleFor, popular, ordinary)
	c.commute(commuters[:f.Moves], c.Rush, c.workplace)
	rush := c.costOf(c.Rush, popular, ordinary)
	c.settle()
	f.Popular, f.Ordinary = describe(popular, idle[0], rush[0]), describe(ordinary, idle[1], rush[1])

	f.Search = c.search("")
	f.CutOff = c.search(c.popular[0])
	busiest := c.busiest()
	f.Orphans, f.Failover = len(busiest.guests), busiest.die()-c.failoverAfter
	c.settle()
	f.BadDay = c.badDay(visitors)
	heaps := c.weigh(popular, ordinary)
	f.Popular.Heap, f.Ordinary.Heap = heaps[0], heaps[1]
}

// settle is rest for a world so large that looking at all of it is slow.
func (w *world) settle() {
	w.heal()
	w.await(restWithin, func() error {
		w.run(silence)
		return w.unrest()
	})
	w.rest()
	w.orders = nil
}

// populate gives each of the sites some desktops.
func (w *world) populate(each int, sites ...cluster.Site) {
	for i := range each {
		for _, site := range sites {
			w.create(fmt.Sprint(site, "-", i), site)
		}
		w.run(hurriedGap)
	}
	w.settle()
}

func (c *city) workplace(d *desktop) cluster.Site {
	sites := c.roster.Sites()[len(c.popular):]
	if c.chance(popularShare) && !slices.Equal(c.popular, []cluster.Site{d.record.Site}) {
		sites = c.popular
	}
	for {
		if site := pick(c.world, sites...); site != d.record.Site {
			return site
		}
	}
}

// commute has each desktop ask for its move at some time within the length.
func (c *city) commute(desktops []*desktop, length time.Duration, to func(*desktop) cluster.Site) {
	for _, d := range desktops {
		c.after(c.between(0, length), func() { d.move(string(to(d))) })
	}
}

func (c *city) hurry(desktops []*desktop, to func(*desktop) cluster.Site) {
	length := time.Duration(c.Desktops) * hurriedGap
	c.commute(desktops, length, to)
	c.run(length)
	c.settle()
}

func describe(nodes []*node, idle, rush Cost) Group {
	g, share := Group{Idle: idle, Rush: rush}, 1/float64(len(nodes))
	for _, n := range nodes {
		state := n.daemon.agent.State()
		g.SnapshotBytes += share * float64(len(state.Snapshot()()))
		for _, d := range state.Desktops {
			if g.Records += share; d.Presence == ledger.Resident {
				g.Residents += share
			} else if len(d.Replicas) > 0 {
				g.Standbys += share
			}
		}
	}
	return g
}

// search has any node look for any desktop, as the API does before it passes a call on. Neither is at the site that is cut off, if one is.
func (c *city) search(cutOff cluster.Site) RoundTrips {
	if cutOff != "" {
		defer c.cut(string(cutOff), "", bothWays).heal()
	}
	var lengths []time.Duration
	for started := 0; started < searches; {
		n, d := pick(c.world, c.nodes...), pick(c.world, c.desktops...)
		if n.site == cutOff || d.record.Site == cutOff {
			continue
		}
		started++
		n.daemon.later(c.between(0, searchesFor), func() {
			began := c.now
			n.daemon.agent.Directory().Find(d.name, func(host cluster.Node, err error) {
				if c.must(err); host != d.record.Host.Node {
					c.failf("%s found %s on %s, and it runs on %s", n, d.name, host, d.record.Host.Node)
				}
				lengths = append(lengths, c.now-began)
			})
		})
	}
	c.until("every search ends", 2*searchesFor, func() bool { return len(lengths) == searches })
	slices.Sort(lengths)
	at := func(share float64) float64 { return float64(lengths[int(share*(searches-1))]) / float64(maxRoundTrip) }
	return RoundTrips{at(0.5), at(0.99), at(1)}
}

// die cuts the node's power, and returns how long it is until all its desktops run again.
func (n *node) die() time.Duration {
	w, began, orphans := n.w, n.w.now, slices.Clone(n.guests)
	n.crash()
	w.awaitReboots(orphans)
	return w.now - began
}

func (w *world) awaitReboots(orphans []*process) {
	w.await(w.failoverAfter+failoverWithin, func() error {
		if slices.ContainsFunc(orphans, func(p *process) bool { return p.desktop.running() == nil }) {
			return errors.New("a dead node's desktop has not booted")
		}
		return nil
	})
}
