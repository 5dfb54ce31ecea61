package api

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// verdictWithin outlasts a freeze, and the way back of its verdict.
const verdictWithin = time.Second

// A view is a resident desktop at one instant.
type view struct {
	*ledger.Desktop
	hostLive bool
	failover time.Time     // see failsOver
	inDoubt  bool          // see site.Agent.InDoubt
	hosting  site.Hosting  // empty unless this node owns the desktop
	due      time.Duration // see Config.DueWithin
	scale    policy.Scale
	unproven error // see ledger.State.ErrIfMayBeStale
	stuck    bool  // the ledger may lack its host's latest word
	lost     []cluster.Site
	keptOut  bool // see site.Agent.ShutsOut
	twinned  bool // see ledger.State.UsableTwin
	restored bool // see ledger.State.MayHaveForgotten

	offsiteGoal recovery.Goal
}

func (s *server) viewOf(state *ledger.State, d *ledger.Desktop) view {
	_, twinned := state.UsableTwin(d)
	return view{d, state.Live(d.Host), failsOver(state, d, s.Site.Agent.FailoverAfter()), s.Site.Agent.InDoubt(d.Name, verdictWithin), s.Site.Agent.Hosting(d.Name), s.DueWithin(), s.Scale, errIfUnproven(state, d), false, state.Lost(), s.Site.Agent.ShutsOut(d), twinned, state.MayHaveForgotten(), recovery.GoalOf(state, s.Roster, s.Scale.OffsiteGoal(s.Site.Agent.OffsiteGoal()))}
}

// HeldUp falls back on the host's own word, since the ledger may be waiting for the same disks as the desktop.
func (v view) HeldUp() string { return cmp.Or(v.Desktop.HeldUp(), v.hosting.HeldUp) }

// likelySites returns where the desktop is copied ahead to, unless it is being moved.
func (v view) likelySites() (sites []cluster.Site) {
	for _, p := range (*policy.Routine)(v.Travels()).Prospects(time.Now(), v.scale, v.due) {
		sites = append(sites, p.Site)
	}
	return ledger.Except(sites, v.lost...)
}

// view describes a desktop that this node answers for, and that has not been deleted.
func (s *server) view(name string) (view, error) {
	v, err := s.anyView(name)
	if err == nil {
		err = v.ErrIfDeleted()
	}
	return v, err
}

// anyView describes a desktop that this node answers for. For any other it fails with ledger.ErrNotHere.
func (s *server) anyView(name string) (v view, err error) {
	if err := s.local.Read(func(state *ledger.State) { v = s.viewOf(state, state.Desktop(name)) }); err != nil {
		return v, err
	}
	if v.Presence != ledger.Resident || v.hostLive && v.Host.Node != s.self {
		return v, fmt.Errorf("desktop %s is %w", name, ledger.ErrNotHere)
	}
	return v, nil
}

// hosted is view for a call that needs the desktop's disk, which only its host has open.
func (s *server) hosted(name string) (view, error) {
	v, err := s.view(name)
	if err == nil && v.hosting.Epoch == 0 {
		err = fault.Unavailable("desktop %s has no host that is up", name)
	} else if err == nil {
		err = v.ErrIfRollingBack()
	}
	return v, err
}

// follow is Until for the views of a desktop. It returns the last.
func (s *server) follow(ctx context.Context, name string, done func(view) (bool, error)) (v view, err error) {
	err = s.local.Until(ctx, name, func() (bool, error) {
		if v, err = s.view(name); err != nil {
			return false, err
		}
		return done(v)
	})
	return v, err
}

// awaitVerdict keeps an answer from going back on one that the destination has given. A desktop that is paused under an
// open attempt may have arrived there, and neither a host that was just cut off nor its site need know yet.
// After verdictWithin the move is in doubt, and its description says so.
func (s *server) awaitVerdict(ctx context.Context, name string) error {
	// Only a desktop's host is sure to know of its attempt, and to have the latest of its orders. While that is down, any node answers.
	if v, err := s.anyView(name); err != nil || v.Attempt == nil && v.hostLive {
		return err
	}
	if err := s.local.CatchUp(ctx); err != nil {
		return err
	}
	began := time.Now()
	return s.local.Until(ctx, name, func() (bool, error) {
		v, err := s.anyView(name)
		return err != nil || v.Attempt == nil || v.hosting.Running || time.Since(began) > verdictWithin, err
	})
}

// residentViews returns the residents that match, however old this node's ledger is.
func (s *server) residentViews(match func(*ledger.Desktop) bool) (views []view) {
	s.Site.Do(func() {
		state := s.Site.Agent.State()
		for _, d := range state.Desktops {
			if d.Presence == ledger.Resident && match(d) {
				views = append(views, s.viewOf(state, d))
			}
		}
	})
	return views
}

func (s *server) describe(v view) *apiv1.Desktop { return v.describe(s.progress(v)) }

// progress is empty unless this node is sending the desktop's pending move.
func (s *server) progress(v view) send.Progress {
	if m := v.Pending(); m != nil {
		if p, ok := s.Progress(v.Name); ok && p.MoveID == m.ID {
			return p
		}
	}
	return send.Progress{}
}

// describeAfter describes a desktop that this node has just changed, unless the change failed.
func (s *server) describeAfter(name string, changed error) (*apiv1.Desktop, error) {
	if changed != nil {
		return nil, changed
	}
	v, err := s.view(name)
	if err != nil {
		return nil, err
	}
	return s.describe(v), nil
}
