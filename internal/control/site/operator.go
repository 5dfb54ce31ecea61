package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Leader returns the node that leads the site's ledger, as far as this one knows.
func (a *Agent) Leader() cluster.Node { return a.member.Leader() }

// Uplink returns what operators have set for the site's uplink. Any goroutine may call it, and Leader.
func (a *Agent) Uplink() ledger.Uplink { return *a.uplink.Load() }

// Votes reports whether a node is one of the ledger's voters.
func (a *Agent) Votes(node cluster.Node) bool { return a.member.Votes(node) }

// Awaited returns the nodes that this one must hear from before it may take part in the ledger (L3).
func (a *Agent) Awaited() []cluster.Node { return a.member.Awaited() }

// Bereft reports whether this node has lost its ledger, and waits since no node that answers has one (L4).
func (a *Agent) Bereft() bool { return a.member.Bereft() }

// Unsettled returns for how long this node has known of a desktop's open attempt or failover.
func (a *Agent) Unsettled(name string) time.Duration {
	if e := a.tasks[name]; e != nil {
		return a.now().Sub(e.since)
	}
	return 0
}

// Survey starts to ask the site's other nodes for their ledgers, for PlanRecovery. EndSurvey must follow.
func (a *Agent) Survey() {
	a.surveyed = map[cluster.Member]bool{a.cfg.Self: true}
	a.member.Survey()
}

func (a *Agent) survey(from cluster.Member) {
	if a.surveyed != nil {
		a.surveyed[from] = true
	}
}

// EndSurvey stops asking, unless this node still needs the answers to take part in the ledger.
func (a *Agent) EndSurvey() {
	a.surveyed = nil
	a.member.EndSurvey()
}

// A Recovery is a plan to go on with the nodes that have answered a survey (X5).
type Recovery struct {
	ledger.Restart
	Survivors []cluster.Node

	// Present holds the survivors in their present incarnations, which State may not know of yet.
	Present map[cluster.Member]bool

	// State is the newest ledger among the survivors. It is the plan's own copy.
	State *ledger.State
}

// PlanRecovery changes nothing. It returns nil if every voter has answered the survey.
func (a *Agent) PlanRecovery() (*Recovery, error) {
	survivors, silentVoters, voters := a.member.Survivors()
	if silentVoters == 0 && !a.Bereft() {
		return nil, nil
	}
	scratch := ledger.New(ledger.Config{Self: a.cfg.Self, Loop: a.cfg.Loop, Changed: func([]string) {}})
	if err := a.member.Replay(scratch); err != nil {
		return nil, err
	}
	silent := slices.DeleteFunc(slices.Clone(a.cfg.Roster.Nodes(a.site())), func(n cluster.Node) bool {
		return slices.Contains(survivors, n) || scratch.LockedOut(n)
	})
	return &Recovery{ledger.Restart{Silent: silent, LockOut: 2*silentVoters > voters}, survivors, a.surveyed, scratch.State}, nil
}

// Recover carries out a plan that was made in the same callback. The site has a quorum again after an election.
func (a *Agent) Recover(r *Recovery) {
	r.State.Restart(r.Restart, a.cfg.Loop.Wall())
	a.member.Force(r.State.Snapshot()())
}
