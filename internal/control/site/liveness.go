package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// downAfter is the silence after which a node is given nothing new. It outlasts an election.
const downAfter = 1200 * time.Millisecond

// Heartbeat tells the leader that a node has just renewed its lease.
type Heartbeat struct {
	Joined uint64
	Sick   bool // it cannot write to its disk
}

// The failure detector is how a leader judges its site's nodes. It judges only when its own lease has just been
// renewed, and starts its clocks again after any break, so time without a quorum never counts (X3).
type failureDetector struct {
	a       *Agent
	term    uint64
	renewed clock.Time
	pulses  map[cluster.Node]*pulse

	following int // changes to the roster that are on their way into the ledger
}

type pulse struct {
	joined   uint64
	heard    clock.Time
	well     clock.Time
	answered bool // since the clocks were started
	judging  bool
}

func (w *failureDetector) leased() {
	a, now := w.a, w.a.now()
	if leader := a.member.Leader(); leader != "" {
		a.Send(leader, Heartbeat{Joined: a.joined, Sick: a.DiskError() != nil})
	}
	term, leading := a.member.Leading()
	if !leading || term != w.term || now.Sub(w.renewed) > downAfter/2 {
		w.term, w.pulses = term, map[cluster.Node]*pulse{}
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
		if p.heard, p.answered = w.a.now(), true; !h.Sick {
			p.well = p.heard
		}
	}
}

func (w *failureDetector) judge(node cluster.Node) {
	a, p := w.a, w.pulse(node)
	was, silent := a.ledger.Nodes[node].Health, a.now().Sub(p.heard)
	health := ledger.Up
	switch {
	case silent >= a.cfg.FailoverAfter:
		health = ledger.Gone
	case p.heard.Sub(p.well) >= a.cfg.FailoverAfter:
		health = ledger.Sick
	case silent >= downAfter || p.well < p.heard:
		health = ledger.Down
	}
	if p.judging || was == ledger.Absent || was == ledger.Lost || health == was || health < was && (!p.answered || health != ledger.Up) {
		return
	}
	p.judging = true
	a.cfg.Log.Warn("a node's health has changed", "node", node, "health", health, "silent", silent)
	a.Propose(ledger.SetHealth{Node: node, Joined: p.joined, Health: health, Silent: silent, Term: w.term}, func(error) { p.judging = false })
}

func (w *failureDetector) fitness(node cluster.Node) consensus.Fitness {
	if w.a.ledger.Removing(node) {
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
	known := a.ledger.Nodes[a.cfg.Self.Node].Space
	if change := space.Free - known.Free; a.Current() && !a.reporting && (space.Size != known.Size || space.Short() != known.Short() || max(change, -change) > known.Free/spaceSteps) {
		a.reporting = true
		a.Propose(ledger.SetSpace{Space: space}, func(error) { a.reporting = false })
	}
}
