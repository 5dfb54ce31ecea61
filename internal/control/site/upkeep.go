package site

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const orderRepeat = 200 * time.Millisecond

// The messages by which an order to pause or resume moves reaches a site that was cut off when it was given. Any node answers for its site.
type (
	// Paused tells a site of an order.
	Paused struct{ Pause ledger.Pause }

	// PausedHeard says that its ledger has had the order.
	PausedHeard struct{ Issued time.Time }
)

// The order runner carries out operators' standing orders. All that it needs is in the ledger. Every node keeps the alarms, and the leader acts.
// So does a host whose drain's moves are stuck, for its own desktops, since the leader does not know.
type orderRunner struct {
	*Agent
	draining, telling *loop.Alarm
	proposals         int // in flight
}

func newOrderRunner(a *Agent) *orderRunner {
	s := &orderRunner{Agent: a}
	s.draining, s.telling = loop.NewAlarm(a.cfg.Loop, s.drain), loop.NewAlarm(a.cfg.Loop, s.tell)
	return s
}

// follow sets the alarms for as long as there are orders.
func (s *orderRunner) follow() {
	if s.joined != 0 && len(s.ledger.Drains) > 0 {
		s.draining.In(orderRepeat)
	}
	if s.joined != 0 && len(s.ledger.OwedPauses) > 0 {
		s.telling.In(announceRepeat)
	}
}

func (s *orderRunner) drain() {
	defer s.follow()
	_, leading := s.member.Leading()
	if s.proposals > 0 || !s.Current() || !leading && !s.anyStuck() {
		return
	}
	// A drained node is about to be stopped, which should cost the site no election.
	nodes := s.cfg.Roster.Nodes(s.site())
	if i := slices.IndexFunc(nodes, s.mayLead); i >= 0 && leading && s.ledger.Draining(s.cfg.Self.Node) {
		s.member.HandOver(nodes[i])
	}
	for _, step := range s.ledger.EvacuationPast(s.cfg.Loop.Wall(), s.stuck) {
		if step.Due && (leading || step.Presence == ledger.Resident && step.HostedBy(s.cfg.Self)) {
			s.proposals++
			s.Propose(ledger.Evacuate{Name: step.Name, MoveID: fmt.Sprintf("drain-%012x", s.cfg.Rand.Uint64()>>16)}, func(error) { s.proposals-- })
		}
	}
}

// stuck reports whether this node carries out a drain's move of the desktop to another site, which cannot send.
func (s *orderRunner) stuck(d *ledger.Desktop) bool {
	m := d.Pending()
	return m != nil && m.Drain > 0 && m.To != s.site() && d.HostedBy(s.cfg.Self) && s.cfg.Stuck != nil && s.cfg.Stuck(d.Name)
}

func (s *orderRunner) anyStuck() bool {
	for _, d := range s.desktops {
		if s.stuck(d.record) {
			return true
		}
	}
	return false
}

func (s *orderRunner) mayLead(node cluster.Node) bool {
	return s.member.Votes(node) && s.ledger.Nodes[node].Health == ledger.Up && !s.ledger.Draining(node) && !s.ledger.Ailing(node)
}

func (s *orderRunner) tell() {
	defer s.follow()
	if _, leading := s.member.Leading(); leading {
		for _, site := range slices.Sorted(maps.Keys(s.ledger.OwedPauses)) {
			s.sendSite(site, s.cfg.Rand.IntN(1<<16), Paused{s.ledger.OwedPauses[site]})
		}
	}
}

func (s *orderRunner) paused(from cluster.Node, msg Paused) {
	if !s.Current() {
		return
	}
	if !msg.Pause.Issued.After(s.ledger.Pause.Issued) {
		s.Send(from, PausedHeard{msg.Pause.Issued})
		return
	}
	s.Propose(msg.Pause.PassedOn(s.site()), func(err error) {
		if err == nil || errors.Is(err, ledger.ErrOvertaken) {
			s.Send(from, PausedHeard{msg.Pause.Issued})
		}
	})
}

func (s *orderRunner) pausedHeard(from cluster.Node, msg PausedHeard) {
	if _, owed := s.ledger.OwedPauses[from.Site()]; owed {
		s.Propose(ledger.PauseDelivered{Site: from.Site(), Issued: msg.Issued}, nil)
	}
}
