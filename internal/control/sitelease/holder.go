package sitelease

import (
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// askEvery is the time between a node's rounds of questions. It is less just after the daemon has started.
	askEvery = time.Second

	// keptRounds is how many of them may be answered.
	keptRounds = 16

	// The leader renews a lease once this part of it has gone. The other nodes ask for themselves only if it fails to.
	leaderPart = 12
	othersPart = 3

	// waiverRounds gives every node the time to learn of the leases before it needs them again.
	waiverRounds = 5

	forever = clock.Time(math.MaxInt64)
)

// A round is a node's questions of one moment, from which the leases in their answers count.
type round struct {
	nonce uint64
	at    clock.Time
}

// A Holder is a node's knowledge of the leases that other sites have granted to its own. Its methods are called on the loop.
type Holder struct {
	node   *port.Node
	port   Port
	length time.Duration

	ends    map[cluster.Site]clock.Time // none is later than the grantor reckons
	rounds  []round                     // oldest first
	started clock.Time
	turn    int
	inTouch int // the rounds in a row in which this node held most sites' leases
}

// NewHolder returns a holder that has no lease, and takes none for longer than length.
func NewHolder(node *port.Node, p Port, length time.Duration) *Holder {
	return &Holder{node: node, port: p, length: length, ends: map[cluster.Site]clock.Time{}}
}

// Start begins to ask. The daemon need not have joined its site, so it has the leases by the time that it adopts its desktops.
func (h *Holder) Start() {
	h.started = h.node.Now()
	h.node.Loop.After(0, h.ask)
}

func (h *Holder) ask() {
	r, self := round{h.node.Rand.Uint64() | 1, h.node.Now()}, h.node.Self.Node
	h.rounds = append(h.rounds[max(len(h.rounds)+1-keptRounds, 0):], r)
	h.turn++
	part, leader := time.Duration(othersPart), h.port.Leader()
	if leader == self {
		part = leaderPart
	}
	others, lacking := 0, false
	for _, site := range h.node.Roster.Sites() {
		if site == h.node.Site() || h.node.State().LostSites[site] {
			continue
		}
		if others++; !h.fresh(h.ends[site], part) {
			h.node.SendSite(site, h.turn, directory.AmILost{Nonce: r.nonce, For: self})
		}
		lacking = lacking || !h.fresh(h.ends[site], othersPart)
	}
	for _, n := range h.node.Roster.Nodes(h.node.Site()) {
		if n != self && others > 0 && (lacking || n == leader) {
			h.node.Send(n, Ask{r.nonce})
		}
	}
	h.endWaiver()
	h.node.Loop.After(min(port.BackOff(r.at.Sub(h.started)), askEvery), h.ask)
}

// fresh reports whether less than a part of a lease has gone.
func (h *Holder) fresh(end clock.Time, part time.Duration) bool {
	return end >= h.node.Now().Add(h.length-h.length/part)
}

// endWaiver takes leases of any length for contact, since a waiver is offered only once most sites' have run out.
func (h *Holder) endWaiver() {
	if h.inTouch++; h.ofMost() <= h.node.Now() {
		h.inTouch = 0
	}
	if h.inTouch > waiverRounds && h.node.State().SiteLeases.Waived && h.node.Current() && h.node.Leading() {
		port.ProposeOnce(h.node, ledger.WaiveSiteLease{End: true}, nil)
	}
}

// Receive takes the answers to this node's questions, and its neighbours' questions. It ignores any other message.
func (h *Holder) Receive(from cluster.Node, msg any) {
	local := from.Site() == h.node.Site()
	switch msg := msg.(type) {
	case directory.NotLost:
		if !local && msg.For == "" { // from a site that records no leases yet
			h.take(msg.Nonce, from.Site(), h.length)
		} else if !local {
			h.take(msg.Nonce, from.Site(), msg.Lease)
		}
	case Held:
		for site, left := range msg.Left {
			if local {
				h.take(msg.Nonce, site, left-drift(left))
			}
		}
	case Ask:
		held := Held{msg.Nonce, map[cluster.Site]time.Duration{}}
		for site, end := range h.ends {
			if left := end.Sub(h.node.Now()); left > 0 {
				held.Left[site] = left
			}
		}
		if local && len(held.Left) > 0 {
			h.node.Send(from, held)
		}
	}
}

func (h *Holder) take(nonce uint64, from cluster.Site, length time.Duration) {
	if i := slices.IndexFunc(h.rounds, func(r round) bool { return r.nonce == nonce }); i >= 0 {
		h.ends[from] = max(h.ends[from], h.rounds[i].at.Add(min(length, h.length)))
	}
}

// End returns until when a desktop that has the given standbys may run: while most sites' leases last, or those of all that could boot it.
func (h *Holder) End(standbys []cluster.Site) clock.Time {
	end := forever
	for _, site := range h.node.State().Rivals(standbys) {
		end = min(end, h.ends[site])
	}
	if h.fresh(end, othersPart) { // which spares nearly every disk request the sorting
		return end
	}
	return max(end, h.ofMost())
}

// ofMost returns until when this site and those whose leases it holds are more than half of all.
func (h *Holder) ofMost() clock.Time {
	ends := []clock.Time{forever}
	for _, site := range h.node.State().Directory.Sites {
		if site != h.node.Site() {
			ends = append(ends, h.ends[site])
		}
	}
	slices.Sort(ends)
	return ends[(len(ends)-1)/2]
}
