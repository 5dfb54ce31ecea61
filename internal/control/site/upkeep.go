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
	"github.com/driftdesk/driftdesk/internal/control/outbox"
)

const (
	orderRepeat = 200 * time.Millisecond
	orderSoon   = 5 * time.Millisecond
	pauseRepeat = time.Second
)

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
	agent     *Agent
	draining  *loop.Alarm
	proposals int  // in flight
	drains    int  // as of the last change
	queued    bool // a desktop waits for another's move to end
}

func newOrderRunner(a *Agent) *orderRunner {
	s := &orderRunner{agent: a}
	s.draining = loop.NewAlarm(a.cfg.Loop, s.drain)
	return s
}

// follow is told of each change in the ledger. A new drain, or one that may have a free place now, does not wait for the next repeat.
func (s *orderRunner) follow() {
	if s.queued || len(s.agent.ledger.Drains) > s.drains {
		s.repeat(orderSoon)
	} else {
		s.repeat(orderRepeat)
	}
	s.drains = len(s.agent.ledger.Drains)
}

// repeat sets the alarm for as long as there are orders.
func (s *orderRunner) repeat(after time.Duration) {
	if s.agent.joined != 0 && len(s.agent.ledger.Drains) > 0 {
		s.draining.In(after)
	}
	s.agent.outbox.Post("pauses", s.pauses)
}

func (s *orderRunner) drain() {
	defer s.repeat(orderRepeat)
	s.queued = false
	_, leading := s.agent.member.Leading()
	if s.proposals > 0 || !s.agent.Current() || !leading && !s.anyStuck() {
		return
	}
	// A drained node is about to be stopped, which should cost the site no election.
	nodes := s.agent.cfg.Roster.Nodes(s.agent.site())
	if i := slices.IndexFunc(nodes, s.mayLead); i >= 0 && leading && s.agent.ledger.Draining(s.agent.cfg.Self.Node) {
		s.agent.member.HandOver(nodes[i])
	}
	for _, step := range s.agent.ledger.EvacuationPast(s.agent.cfg.Loop.Wall(), s.stuck) {
		s.queued = s.queued || !step.Due && step.Obstacle == "" && step.Pending() == nil
		if _, defers := s.agent.ledger.Deferral(step.Desktop, s.agent.cfg.Loop.Wall()); defers && s.stuck(step.Desktop) {
			s.proposals++
			s.agent.Propose(ledger.DeferMove{Name: step.Name, Waiting: step.Pending().ID, MoveID: s.moveID()}, func(error) { s.proposals-- })
		} else if step.Due && (leading || step.Presence == ledger.Resident && step.HostedBy(s.agent.cfg.Self)) {
			s.proposals++
			s.agent.Propose(ledger.Evacuate{Name: step.Name, MoveID: s.moveID()}, func(error) { s.proposals-- })
		}
	}
}

func (s *orderRunner) moveID() string {
	return fmt.Sprintf("drain-%012x", s.agent.cfg.Rand.Uint64()>>16)
}

// stuck reports whether this node carries out a move of the desktop to another site which cannot send, and is a drain's or holds up its own.
func (s *orderRunner) stuck(d *ledger.Desktop) bool {
	m := d.Pending()
	return m != nil && (m.Drain > 0 || s.agent.ledger.Draining(s.agent.cfg.Self.Node)) && m.To != s.agent.site() && d.HostedBy(s.agent.cfg.Self) && s.agent.cfg.Stuck != nil && s.agent.cfg.Stuck(d.Name)
}

func (s *orderRunner) anyStuck() bool {
	for _, d := range s.agent.desktops {
		if s.stuck(d.record) {
			return true
		}
	}
	return false
}

func (s *orderRunner) mayLead(node cluster.Node) bool {
	return s.agent.member.Votes(node) && s.agent.ledger.Nodes[node].Health == ledger.Up && !s.agent.ledger.Draining(node) && !s.agent.ledger.Ailing(node)
}

func (s *orderRunner) pauses() (letters []outbox.Letter) {
	owed := s.agent.ledger.OwedPauses
	for _, site := range slices.Sorted(maps.Keys(owed)) {
		letters = append(letters, outbox.Letter{To: site, About: owed[site].Issued.UnixNano(), Message: Paused{owed[site]}, Every: pauseRepeat})
	}
	return letters
}

func (s *orderRunner) paused(from cluster.Node, msg Paused) {
	if !s.agent.Current() {
		return
	}
	if !msg.Pause.Outranks(s.agent.ledger.Pause) || !msg.Pause.Warranted(s.agent.site(), s.agent.cfg.Roster, s.agent.cfg.Loop.Wall()) {
		s.agent.Send(from, PausedHeard{msg.Pause.Issued})
		return
	}
	s.agent.Propose(msg.Pause.PassedOn(s.agent.site()), func(err error) {
		if err == nil || errors.Is(err, ledger.ErrOvertaken) {
			s.agent.Send(from, PausedHeard{msg.Pause.Issued})
		}
	})
}

func (s *orderRunner) pausedHeard(from cluster.Node, msg PausedHeard) {
	if _, owed := s.agent.ledger.OwedPauses[from.Site()]; owed {
		s.agent.Propose(ledger.PauseDelivered{Site: from.Site(), Issued: msg.Issued}, nil)
	}
}

func (s *orderRunner) receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Paused:
		s.paused(from, msg)
	case PausedHeard:
		s.pausedHeard(from, msg)
	}
}
