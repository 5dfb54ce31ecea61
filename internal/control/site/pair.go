package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// In a cutover onto a pair of replicas the host may say NO although OPEN has been logged. So OPEN
// does not show that ownership has passed, and if that NO may have been lost, the source's ledger decides (P1 to P3).

// toList returns the replicas for an attempt from another site. It leaves an ailing peer out if that makes a pair,
// since with one more fault that peer alone could end the freeze (X4).
func (d *desktop) toList(p handoff.Prepare) []cluster.Member {
	state, replicas := d.agent.ledger, d.inStep()
	i := slices.IndexFunc(replicas, func(m cluster.Member) bool { return m != d.agent.cfg.Self && state.Ailing(m.Node) })
	if i >= 0 && p.Pairs && !p.Stopped && state.Pairs(d.record, len(replicas)-1) {
		return slices.Delete(replicas, i, i+1)
	}
	return replicas
}

func (s sourcePort) Withdraw(reason string) {
	s.p.reason = reason
	port.ProposeOnce(s.p.d.agent.node, ledger.Withdraw{Name: s.p.d.name, Epoch: s.p.epoch}, nil)
}

// testify adds to a replica's vote what its disk shows of the new host, and to PREPARED what the ledger will keep.
func (v *arrival) testify(msg any) any {
	if prepared, ok := msg.(handoff.Prepared); ok {
		prepared.Records = true
		return prepared
	}
	vote, ok := msg.(handoff.Vote)
	if a := v.d.record.Attempt; ok && a.Inbound() && a.Paired && v.d.held.Replica() != nil {
		vote.Ran = v.ran || v.d.held.Replica().Stamp().Position.Term.Epoch == a.Epoch && v.d.record.Term.Epoch < a.Epoch // and so no keeper's
		return vote
	}
	return msg
}

// askSource follows an OPEN that shows no run. A lost source may have resumed the desktop, and sent it on.
func (e *task) askSource(voter cluster.Member) {
	a, s := e.record.Attempt, &e.settlement
	if !slices.Contains(s.unsure, voter) {
		s.unsure = append(s.unsure, voter)
	}
	if from := a.From.Node.Site(); e.agent.ledger.LostSites[from] {
		answered := ledger.NodesOf(e.withLost(slices.Concat(s.noes, s.unsure), a.Replicas))
		if !slices.ContainsFunc(a.Replicas, func(m cluster.Member) bool { return !slices.Contains(answered, m.Node) }) {
			e.propose(ledger.Close{Name: e.name, Epoch: a.Epoch})
		}
	} else {
		e.agent.node.SendSite(from, e.turn, handoff.Doubt{ID: handoff.ID{Desktop: e.name, Epoch: a.Epoch}})
	}
}

// doubted answers from what is committed, and a node whose ledger lags learns that by proposing.
func (a *Agent) doubted(from cluster.Node, q handoff.Doubt) {
	switch rec := a.ledger.Desktop(q.Desktop); {
	case rec.Closed(q.Epoch):
		a.Send(from, handoff.Cede{ID: q.ID, Stayed: rec.Epoch != q.Epoch})
	case rec.Attempt != nil && rec.Attempt.Epoch == q.Epoch && rec.Attempt.Ceded:
		a.Send(from, handoff.Cede{ID: q.ID})
	default:
		port.ProposeOnce(a.node, ledger.Cede{Name: q.Desktop, Epoch: q.Epoch}, nil)
	}
}

func (a *Agent) ceded(from cluster.Node, y handoff.Cede) {
	if attempt := a.ledger.Desktop(y.Desktop).Attempt; attempt.Inbound() && attempt.Epoch == y.Epoch && attempt.From.Node.Site() == from.Site() {
		port.ProposeOnce(a.node, ledger.Close{Name: y.Desktop, Epoch: y.Epoch, Moved: !y.Stayed}, nil)
	}
}
