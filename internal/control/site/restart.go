package site

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

const (
	// A survey listens for surveySteps steps. It starts again after one that takes surveyGap, since the answers may be lying unread.
	surveyStep  = 100 * time.Millisecond
	surveySteps = 10
	surveyGap   = 500 * time.Millisecond
)

// ErrNoNeed refuses to restart a ledger that can do without.
var ErrNoNeed = errors.New("its ledger needs no recovery")

// A survey finds out which of the site's nodes are left.
type survey struct {
	agent   *Agent
	present map[cluster.Member]bool
	stepped clock.Time
	steps   int
	done    func(*recovery.Survey, error)
}

// Survey asks the site's other nodes for their ledgers, and calls done with a plan to go on with those that have just answered (X5).
// The plan is nil if this node has a quorum. It holds only until done returns, which may pass it to Recover.
func (a *Agent) Survey(done func(*recovery.Survey, error)) {
	if a.survey != nil {
		done(nil, fmt.Errorf("the survey of site %s was %w", a.site(), ledger.ErrStale))
		return
	}
	a.survey = &survey{agent: a, done: done}
	a.survey.step()
}

func (s *survey) heard(from cluster.Member) {
	if s != nil {
		s.present[from] = true
	}
}

func (s *survey) step() {
	if s.present == nil || s.agent.now().Sub(s.stepped) > surveyGap {
		s.present, s.steps = map[cluster.Member]bool{s.agent.cfg.Self: true}, 0
		s.agent.member.Survey()
	}
	if s.stepped, s.steps = s.agent.now(), s.steps+1; s.steps <= surveySteps && !s.agent.Current() {
		s.agent.cfg.Loop.After(surveyStep, s.step)
		return
	}
	s.agent.survey = nil
	s.done(s.plan())
	s.agent.member.EndSurvey()
}

func (s *survey) plan() (*recovery.Survey, error) {
	survivors, silentVoters, voters := s.agent.member.Survivors()
	switch holder := s.agent.member.Leaseholder(); {
	case s.agent.Current():
		return nil, nil //nolint:nilnil // as documented
	case holder != "":
		return nil, fmt.Errorf("%s is in touch with a majority of site %s, so %w", holder, s.agent.site(), ErrNoNeed)
	case silentVoters == 0 && !s.agent.Bereft():
		return nil, fmt.Errorf("every voter of site %s answers, so %w", s.agent.site(), ErrNoNeed)
	}
	scratch := s.agent.scratch()
	if err := s.agent.member.Replay(scratch); err != nil {
		return nil, err
	}
	silent := slices.DeleteFunc(s.agent.group().Nodes, func(n cluster.Node) bool { // with those that were expelled while the site had no quorum
		return slices.Contains(survivors, n) || scratch.LockedOut(n)
	})
	blank := s.agent.member.Blank()
	restart := ledger.Restart{Silent: silent, LockOut: 2*silentVoters > voters, Doubtful: len(blank) > 0 || s.agent.member.AnyRestored()}
	return &recovery.Survey{Restart: restart, Survivors: survivors, Blank: blank, Present: s.present, State: scratch.State}, nil
}

// scratch returns an empty ledger that follows no log.
func (a *Agent) scratch() *ledger.Ledger {
	return ledger.New(ledger.Config{Self: a.cfg.Self, Loop: a.cfg.Loop, Changed: func([]string) {}})
}

// Recover carries out a plan. The site has a quorum again after an election.
func (a *Agent) Recover(r *recovery.Survey) {
	r.State.Restart(r.Restart, a.cfg.Loop.Wall())
	r.State.Rewind(r.Restart, a.cfg.Loop.Wall())
	a.member.Force(r.State.Snapshot()())
}

// givesWayTo reports whether a message from a node that is locked out must be heard all the same. That is so if this node has forced
// its ledger alone and is alone still: nothing can have been written under it, and the nodes that it gave up on may have a quorum.
func (a *Agent) givesWayTo(msg any) bool { return a.node.Alone() && a.member.Predates(msg) }
