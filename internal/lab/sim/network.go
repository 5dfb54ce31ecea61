package sim

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/detour"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	maxRoundTrip = 80 * time.Millisecond
	socketBuffer = 64 // messages that a connection keeps through a cut
	relays       = 2
)

// weather is what the network does to messages all the time.
type weather struct {
	nearest   time.Duration // the shortest round trip between sites
	wanLoss   float64
	lanLoss   float64 // of datagrams
	repeats   float64
	straggles float64 // datagrams that come seconds late
	breaks    float64 // messages at which their connection breaks
}

type network struct {
	w *world
	weather
	cuts    []*cut // of all that two nodes say to each other
	paths   []*cut // of what they say directly
	taps    []*tap
	stalled []*connection

	lastStraggler time.Duration // arrives
	isolations    int           // cuts that leave a site no path to some other
}

// A cut loses all that goes from one node to another, if it matches them.
type cut func(from, to *node) bool

// A tap sees each message as it is sent, and loses it by returning true.
type tap func(packet) (lose bool)

type packet struct {
	from cluster.Member
	to   *node
	msg  any
}

type lane uint8

const (
	datagram = lane(wan.Datagram)
	relayed  = lane(wan.Relayed)
	control  = lane(wan.Control)
	bulk     = lane(wan.Bulk)
)

func (l lane) String() string { return [...]string{"datagram", "relayed", "control", "bulk"}[l] }

func laneOf(msg any) lane { return lane(site.Lane(msg)) }

type route struct {
	to   *node
	lane lane
}

// A connection delivers in order to one daemon, until it breaks.
type connection struct {
	from    *node
	third   *daemon // nil for a direct one
	to      *daemon
	last    time.Duration // of its deliveries
	waiting []packet      // for a cut to heal
	broken  bool
}

func (d *daemon) send(to cluster.Node, msg any) {
	w, net := d.w, &d.w.net
	p := packet{d.self, w.byName[to], msg}
	if p.to == nil || !d.knows(to) {
		return
	}
	if _, model := msg.(transferMessage); w.encode && !model {
		var err error
		p.msg, err = site.Messages.Decode(site.Messages.Append(nil, msg))
		w.must(err)
	}
	w.traceMessage(p)
	w.sent(p)
	for _, tap := range net.taps {
		if (*tap)(p) {
			return
		}
	}
	switch lane, third := laneOf(msg), d.tell(p.to, (*detour.Finder).Use); {
	case lane >= control:
		d.meterSend(p.to, msg)
		net.stream(d, third, route{p.to, lane}, p)
	case lane == relayed && p.to.site != d.site:
		net.relay(d.node, p)
		fallthrough
	default:
		if third == nil || !net.blocked(d.node, p.to) {
			net.through(d.node, third, p.to, msg, func() { net.deliver(p) })
		}
	}
}

func (n *network) blocked(from, to *node) bool {
	return slices.ContainsFunc(n.cuts, func(c *cut) bool { return (*c)(from, to) })
}

// severed reports whether nothing passes directly.
func (n *network) severed(from, to *node) bool {
	return n.blocked(from, to) || slices.ContainsFunc(n.paths, func(c *cut) bool { return (*c)(from, to) })
}

// stalls reports whether a connection delivers nothing at present. Its acknowledgements need the path back.
func (n *network) stalls(c *connection) bool {
	pathless := func(a, b *node) bool {
		return n.severed(a, b) || slices.ContainsFunc(n.paths, func(c *cut) bool { return (*c)(b, a) })
	}
	if c.third == nil {
		return pathless(c.from, c.to.node)
	}
	return n.blocked(c.from, c.to.node) || pathless(c.from, c.third.node) || pathless(c.third.node, c.to.node)
}

// hop carries a datagram over one link.
func (n *network) hop(from, to *node, msg any, arrive func()) {
	from.meterSend(to, msg)
	w, loss := n.w, n.wanLoss
	if from.site == to.site {
		loss = n.lanLoss
	}
	if n.severed(from, to) || w.chance(loss) {
		return
	}
	for again := true; again; again = w.chance(n.repeats) {
		delay := n.latency(from, to)
		if w.chance(n.straggles) {
			delay = w.between(0, 5*time.Second)
			n.lastStraggler = max(n.lastStraggler, w.now+delay)
		}
		w.after(delay, arrive)
	}
}

func (n *network) latency(from, to *node) time.Duration {
	if from.site == to.site {
		return from.portDelay + n.w.between(50*time.Microsecond, 500*time.Microsecond)
	}
	return n.w.between(n.nearest, maxRoundTrip) / 2
}

// relay sends a datagram through nodes of other sites.
func (n *network) relay(from *node, p packet) {
	sites := n.w.roster.Sites()
	first, sent := n.w.rand.IntN(len(sites)), 0
	for i := 0; i < len(sites) && sent < relays; i++ {
		if site := sites[(first+i)%len(sites)]; site != from.site && site != p.to.site {
			sent++
			via := n.w.byName[pick(n.w, n.w.roster.Nodes(site)...)]
			n.hop(from, via, p.msg, func() {
				if via.awake() {
					n.hop(via, p.to, p.msg, func() { n.deliver(p) })
				}
			})
		}
	}
}

// deliver hands a message to whichever daemon its node now has.
func (n *network) deliver(p packet) {
	if d := p.to.daemon; d != nil {
		n.w.delivered(p)
		d.call(func() {
			if laneOf(p.msg) < control {
				d.tell(n.w.byName[p.from.Node], (*detour.Finder).Heard)
			}
			d.receive(p.from, p.msg)
		}, &d.messages)
	}
}

func (n *network) stream(d *daemon, third *node, r route, p packet) {
	var via *daemon
	if third != nil {
		if via = third.daemon; !third.awake() {
			return
		}
	}
	c := d.connections[r]
	if c != nil && c.third != via {
		c.broken, c = n.w.chance(0.5), nil
		delete(d.connections, r)
	}
	if c != nil && (c.to.dead || len(c.waiting) == socketBuffer || n.w.chance(n.breaks)) {
		c.broken = n.w.chance(0.5) // or else what it holds may yet arrive, after its successor's messages
		delete(d.connections, r)
		return
	}
	if c == nil {
		if c = (&connection{from: d.node, third: via, to: p.to.daemon}); c.to == nil || n.stalls(c) {
			return
		}
		d.connections[r] = c
	}
	if !n.stalls(c) && len(c.waiting) == 0 {
		n.carry(c, p)
		return
	}
	if c.waiting = append(c.waiting, p); len(c.waiting) == 1 {
		n.stalled = append(n.stalled, c)
	}
}

func (n *network) carry(c *connection, p packet) {
	c.last = max(c.last, n.w.now+n.latency(c.from, p.to))
	n.w.after(c.last-n.w.now, func() {
		if !c.broken && !c.to.dead {
			n.deliver(p)
		}
	})
}

// sever makes a cut, and returns the function that heals it.
func (n *network) sever(c cut) (heal func()) { return n.severIn(&n.cuts, c) }

func (n *network) severIn(cuts *[]*cut, c cut) (heal func()) {
	*cuts = append(*cuts, &c)
	return func() {
		*cuts = slices.DeleteFunc(*cuts, func(other *cut) bool { return other == &c })
		n.stalled = slices.DeleteFunc(n.stalled, n.retransmit)
	}
}

// retransmit sends what a connection has kept, unless it is still cut.
func (n *network) retransmit(c *connection) bool {
	if n.stalls(c) {
		return false
	}
	c.last = max(c.last, n.w.now+n.w.between(0, 200*time.Millisecond))
	for _, p := range c.waiting {
		n.carry(c, p)
	}
	c.waiting = nil
	return true
}

// listen adds a tap, and returns the function that removes it.
func (n *network) listen(t tap) (remove func()) {
	n.taps = append(n.taps, &t)
	return func() {
		n.taps = slices.DeleteFunc(slices.Clone(n.taps), func(other *tap) bool { return other == &t })
	}
}
