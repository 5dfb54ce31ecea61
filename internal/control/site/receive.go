package site

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/health"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
	"github.com/driftdesk/driftdesk/internal/control/vouch"
)

// Send sends a message to any node, this one included.
func (a *Agent) Send(to cluster.Node, msg any) {
	if to == a.cfg.Self.Node {
		a.cfg.Loop.After(0, func() { a.Receive(a.cfg.Self, msg) })
	} else {
		a.cfg.Send(to, msg)
	}
}

// Receive takes one of Messages.
func (a *Agent) Receive(from cluster.Member, msg any) {
	if a.putBack() {
		return
	}
	local := from.Node.Site() == a.site()
	if _, census := msg.(consensus.Census); !census && a.ledger.LockedOut(from.Node) && (!local || !a.givesWayTo(msg)) {
		_, raft := msg.(consensus.Raft)
		if _, lost := msg.(directory.Lost); raft || !local && !lost {
			a.Send(from.Node, directory.Lost{Proof: a.ledger.LossProofs[from.Node.Site()]})
		}
		return // but a census is answered, since that is how a lost node that restarts learns its fate
	}
	switch msg := msg.(type) {
	case directory.Lost:
		if !local {
			a.standing.Told(from.Node, msg)
		} else if a.joined != 0 {
			a.quit(ErrLost)
		}
	case consensus.Outlived:
		if local && a.member.Predates(msg) {
			a.standing.Outlived(from.Node)
		}
	case logbook.Message:
		a.logbook.Receive(from, msg)
	case directory.NotLost:
		a.standing.Answered(msg)
		a.directory.Heard(from.Node.Site())
		a.siteLeases.Receive(from.Node, msg)
		a.grantor.Answered(from.Node, msg)
	case sitelease.Ask, sitelease.Held:
		a.siteLeases.Receive(from.Node, msg)
	case consensus.Raft, consensus.Census, consensus.Standing, consensus.Reset, consensus.Leaving, consensus.Ticket:
		if local {
			a.survey.heard(from)
			a.meet(from, msg)
			a.member.Receive(from.Node, msg)
		}
	default:
		if _, beat := msg.(Heartbeat); a.joined != 0 || beat && a.awaitsUpgrade() {
			a.dispatch(from, local, msg)
		}
	}
}

// dispatch gives the agent's own files their messages. Each other part picks out its own.
func (a *Agent) dispatch(from cluster.Member, local bool, msg any) {
	switch msg := msg.(type) {
	case replica.Message:
		if d := a.desktops[msg.Disk()]; local && d != nil && d.held.Replica() != nil {
			d.held.Replica().Receive(from, msg)
		}
	case handoff.Message:
		a.cutoverCame(from, msg)
	case Heartbeat:
		a.failureDetector.heard(from.Node, msg)
	case health.Ping, health.Pong:
		if local {
			a.healthCame(from, msg)
		}
	case vouch.Ask, vouch.Answer:
		if local {
			a.voucher.Receive(from.Node, msg)
		}
	case ClockSample:
		if local {
			a.chimeCame(msg)
		}
	case Sound, Sounding, Sounded:
		if local {
			a.soundingCame(from.Node, msg)
		}
	case directory.AmILost:
		if msg.For == "" {
			a.directory.Receive(from.Node, msg)
		} else {
			a.grantor.Asked(from.Node, msg)
		}
	case Evicted:
		a.evictedCame(from.Node.Site(), msg)
	case Read:
		a.read(from.Node, msg)
	case Reading:
		a.readingCame(from, msg)
	default:
		a.mismatches.receive(msg)
		a.matches.receive(msg, a.cfg.Stragglers)
		a.orderRunner.receive(from.Node, msg)
		a.settings.Receive(from.Node, msg)
		a.folders.Receive(from.Node, msg)
		a.shelf.Receive(from.Node, msg)
		a.guard.Receive(from.Node, msg)
		a.directory.Receive(from.Node, msg)
	}
}
