package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// downAfter is the silence after which a node is given nothing new. It outlasts an election.
const downAfter = 1200 * time.Millisecond

// Heartbeat tells the leader that a node has just renewed its lease.
type Heartbeat struct {
	Joined uint64
	Sick   bool // it cannot write to its disk

	// Lapse is how long ago the node had its last lease before a break, if that break has only just ended.
	Lapse time.Duration `cbor:",omitempty"`
}

// The failure detector is how a leader judges its site's nodes. It judges only when its own lease has just been
// renewed, and starts its clocks again if that has lapsed, so time without a quorum never counts (X3).
//
// Every node keeps the clocks, so that a new leader goes on from where the last left off. A follower
// takes the ledger's word for the nodes that are up, and the others send their heartbeats to all.
type failureDetector struct {
	a         *Agent
	term      uint64
	renewed   clock.Time
	listening clock.Time // since when it has led without a break
	pulses    map[cluster.Node]*pulse
	lapsed    time.Time  // the date of its last lease before its latest break
	resumed   clock.Time // when that break ended

	following int // changes to the roster that are on their way into the ledger
}

type pulse struct {
	joined   uint64
	heard    clock.Time
	well     clock.Time
	answered bool // since the leader began to listen
	vouched  bool // the ledger had it as up at this follower's last renewal
	judging  bool
	beat     *Heartbeat // the latest since this node's last break
}

func (w *failureDetector) leased() {
	a, now := w.a, w.a.now()
	if w.pulses == nil || a.leasedSince > w.renewed {
		if w.lapsed = a.stopped; w.pulses != nil {
			w.lapsed = a.cfg.Loop.Wall().Add(w.renewed.Sub(now))
		}
		w.pulses, w.resumed = map[cluster.Node]*pulse{}, now
	}
	if w.beat(); a.ledger.Nodes[a.cfg.Self.Node].Unheard {
		port.ProposeOnce(a.node, ledger.Barrier{}, nil)
	}
	term, leading := a.member.Leading()
	if !leading || term != w.term || now.Sub(w.renewed) > downAfter/2 {
		w.term, w.listening = term, now
		w.follow()
	}
	if w.renewed = now; !leading {
		return
	}
	w.followRoster()
	for _, node := range a.cfg.Roster.Nodes(a.site()) {
		w.judge(node)
	}
	a.cfg.Loop.After(0, func() { a.member.Rebalance(w.fitness) })
}

func (w *failureDetector) beat() {
	a := w.a
	beat, up := Heartbeat{Joined: a.ledger.Joined(), Sick: a.sick(), Lapse: w.lapse()}, a.ledger.Live(a.cfg.Self)
	for _, node := range a.cfg.Roster.Nodes(a.site()) {
		if node == a.member.Leader() || !up {
			a.Send(node, beat)
		}
	}
}

// follow sets the clocks by what leaders have recorded.
func (w *failureDetector) follow() {
	now := w.a.now()
	for _, node := range w.a.cfg.Roster.Nodes(w.a.site()) {
		p, n := w.pulse(node), w.a.ledger.Nodes[node]
		up := n.Health == ledger.Up
		switch {
		case up:
			p.heard, p.well = now, now
		case p.vouched && !p.answered: // it has just been marked down; the leader's date is believed only as far as that allows
			p.heard = now.Add(-min(max(w.a.cfg.Loop.Wall().Sub(n.Heard), downAfter), downAfter+2*consensus.Renewal))
			p.well = p.heard
		}
		p.answered, p.vouched = false, up
	}
}

func (w *failureDetector) pulse(node cluster.Node) *pulse {
	p, joined := w.pulses[node], w.a.ledger.Nodes[node].Joined
	if p == nil || p.joined != joined {
		p = &pulse{joined: joined, heard: w.a.now(), well: w.a.now()}
		w.pulses[node] = p
	}
	return p
}

func (w *failureDetector) heard(node cluster.Node, h Heartbeat) {
	if w.pulses == nil {
		return
	}
	if p := w.pulse(node); p.joined == h.Joined {
		if p.heard, p.answered, p.beat = w.a.now(), true, &h; !h.Sick {
			p.well = p.heard
		}
	}
}

func (w *failureDetector) judge(node cluster.Node) {
	a, p := w.a, w.pulse(node)
	was, silent := a.ledger.Nodes[node].Health, a.now().Sub(p.heard)
	if listened := a.now().Sub(w.listening); listened < downAfter { // the node may not have found this leader yet
		silent = min(silent, listened)
	}
	health := ledger.Up
	p.vouched = false
	switch {
	case silent >= a.FailoverAfter():
		health = ledger.Gone
	case p.heard.Sub(p.well) >= a.FailoverAfter():
		health = ledger.Sick
	case silent >= downAfter || p.well < p.heard:
		health = ledger.Down
	}
	if p.judging || was == ledger.Absent || was == ledger.Lost || health == was || health < was && (!p.answered || health != ledger.Up) {
		return
	}
	p.judging = true
	a.cfg.Log.Warn("a node's health has changed", "node", node, "health", health, "silent", silent)
	away := w.away(node)
	if p.answered && silent >= downAfter { // it stopped at some time before its next heartbeat was due
		silent -= consensus.Renewal / 2
	}
	a.Propose(ledger.SetHealth{Node: node, Joined: p.joined, Health: health, Silent: max(silent, away), Unseen: away > 0 || !p.answered, Term: w.term}, func(error) { p.judging = false })
}

func (w *failureDetector) lapse() time.Duration {
	if w.lapsed.IsZero() || w.a.now().Sub(w.resumed) > 3*downAfter {
		return 0
	}
	return w.a.cfg.Loop.Wall().Sub(w.lapsed)
}

// away returns for how long a node that this one has not heard has been without a lease, counting any time without a quorum.
// That decides nothing, but dates a reboot. The site had its last quorum when the last of those that have it now lost their leases.
func (w *failureDetector) away(node cluster.Node) time.Duration {
	switch n := w.a.ledger.Nodes[node]; {
	case w.pulse(node).beat != nil:
		return 0
	case n.Health != ledger.Up:
		return w.a.cfg.Loop.Wall().Sub(n.Heard)
	}
	dark := w.lapse()
	for _, p := range w.pulses {
		switch {
		case p.beat == nil:
		case p.beat.Lapse == 0:
			return 0
		default:
			dark = min(dark, p.beat.Lapse+w.a.now().Sub(p.heard))
		}
	}
	return dark
}

func (w *failureDetector) fitness(node cluster.Node) consensus.Fitness {
	if w.a.ledger.Removing(node) || w.a.ledger.Failing(node) && w.a.ledger.Nodes[node].Health == ledger.Up {
		return consensus.Unfit
	}
	switch w.a.ledger.Nodes[node].Health {
	case ledger.Up:
		return consensus.Fit
	case ledger.Sick, ledger.Gone:
		return consensus.Unfit
	case ledger.Lost:
		return consensus.Banned
	}
	return consensus.Unsure
}

// DiskError returns why this node cannot write its ledger or one of its replicas, if it cannot.
func (a *Agent) DiskError() error {
	for _, err := range a.failing {
		return err
	}
	return a.member.DiskError()
}

// spaceSteps is how finely a node reports its free disk, so that a desktop's writes seldom cost the ledger an entry.
const spaceSteps = 16

// ReportSpace tells the agent how full its file system is. It tells the ledger if that is news.
func (a *Agent) ReportSpace(space ledger.Space) {
	a.space = space
	a.diskRoom.Set(space.Free, space.Floor())
	a.shelf.ReportSpace(space)
	known := a.ledger.Nodes[a.cfg.Self.Node].Space
	if change := space.Free - known.Free; a.Current() && !a.reporting && (space.Size != known.Size || space.Short() != known.Short() || max(change, -change) > known.Free/spaceSteps) {
		a.reporting = true
		a.Propose(ledger.SetSpace{Space: space}, func(error) { a.reporting = false })
	}
}
