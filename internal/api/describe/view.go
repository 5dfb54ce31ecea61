// Package describe says what a desktop of this site is doing, by its record and by what its host knows, and puts that in the API's form.
package describe

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// verdictWithin outlasts a freeze, and the way back of its verdict.
const verdictWithin = time.Second

// A Viewer looks at the desktops of the site of Self.
type Viewer struct {
	Self   cluster.Node
	Site   *site.Handle
	Roster *cluster.Roster
	Ledger *local.Ledger

	// These are as in api.Config.
	Scale     policy.Scale
	DueWithin func() time.Duration
	Progress  func(desktop string) (send.Progress, bool)
}

// A View is a resident desktop at one instant.
type View struct {
	*ledger.Desktop
	HostLive bool
	failover time.Time     // see failsOver
	inDoubt  bool          // see site.Agent.InDoubt
	Hosting  site.Hosting  // empty unless this node owns the desktop
	Due      time.Duration // see Viewer.DueWithin
	Scale    policy.Scale
	Withheld error // see ledger.State.ErrIfMayBeStale
	Stuck    bool  // the ledger may lack its host's latest word
	Lost     []cluster.Site
	keptOut  bool // see site.Agent.ShutsOut
	Twinned  bool // see ledger.State.UsableTwin
	restored bool // see ledger.State.MayHaveForgotten

	suspicion   ledger.Suspicion
	offsiteGoal recovery.Goal
}

// Of is called on the loop.
func (s *Viewer) Of(state *ledger.State, d *ledger.Desktop) View {
	_, twinned := state.UsableTwin(d)
	return View{d, state.Live(d.Host), failsOver(state, d, s.Site.Agent.FailoverAfter()), s.Site.Agent.InDoubt(d.Name, verdictWithin), s.Site.Agent.Hosting(d.Name), s.DueWithin(), s.Scale, errIfUnproven(state, d), false, state.Lost(), s.Site.Agent.ShutsOut(d), twinned, state.MayHaveForgotten(), state.Suspicion, recovery.GoalOf(state, s.Roster, s.Scale.OffsiteGoal(s.Site.Agent.OffsiteGoal()))}
}

// HeldUp falls back on the host's own word, since the ledger may be waiting for the same disks as the desktop.
func (v View) HeldUp() string { return cmp.Or(v.Desktop.HeldUp(), v.Hosting.HeldUp) }

// LikelySites returns where the desktop is copied ahead to, unless it is being moved.
func (v View) LikelySites() (sites []cluster.Site) {
	for _, p := range (*policy.Routine)(v.Travels()).Prospects(time.Now(), v.Scale, v.Due) {
		sites = append(sites, p.Site)
	}
	return ledger.Except(sites, v.Lost...)
}

// View describes a desktop that this node answers for, and that has not been deleted.
func (s *Viewer) View(name string) (View, error) {
	v, err := s.AnyView(name)
	if err == nil {
		err = v.ErrIfDeleted()
	}
	return v, err
}

// AnyView describes a desktop that this node answers for. For any other it fails with ledger.ErrNotHere.
func (s *Viewer) AnyView(name string) (v View, err error) {
	if err := s.Ledger.Read(func(state *ledger.State) { v = s.Of(state, state.Desktop(name)) }); err != nil {
		return v, err
	}
	if v.Presence != ledger.Resident || v.HostLive && v.Host.Node != s.Self {
		return v, fmt.Errorf("desktop %s is %w", name, ledger.ErrNotHere)
	}
	return v, nil
}

// Hosted is View for a call that needs the desktop's disk, which only its host has open.
func (s *Viewer) Hosted(name string) (View, error) {
	v, err := s.View(name)
	if err == nil && v.Hosting.Epoch == 0 {
		err = fault.Unavailable("desktop %s has no host that is up", name)
	} else if err == nil {
		err = v.ErrIfRollingBack()
	}
	return v, err
}

// Follow is Until for the views of a desktop. It returns the last.
func (s *Viewer) Follow(ctx context.Context, name string, done func(View) (bool, error)) (v View, err error) {
	err = s.Ledger.Until(ctx, name, func() (bool, error) {
		if v, err = s.View(name); err != nil {
			return false, err
		}
		return done(v)
	})
	return v, err
}

// AwaitVerdict keeps an answer from going back on one that the destination has given. A desktop that is paused under an
// open attempt may have arrived there, and neither a host that was just cut off nor its site need know yet.
// After verdictWithin the move is in doubt, and its description says so.
func (s *Viewer) AwaitVerdict(ctx context.Context, name string) error {
	// Only a desktop's host is sure to know of its attempt, and to have the latest of its orders. While that is down, any node answers.
	if v, err := s.AnyView(name); err != nil || v.Attempt == nil && v.HostLive {
		return err
	}
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return err
	}
	began := time.Now()
	return s.Ledger.Until(ctx, name, func() (bool, error) {
		v, err := s.AnyView(name)
		return err != nil || v.Attempt == nil || v.Hosting.Running || time.Since(began) > verdictWithin, err
	})
}

// Residents returns the residents that match, however old this node's ledger is.
func (s *Viewer) Residents(match func(*ledger.Desktop) bool) (views []View) {
	s.Site.Do(func() {
		state := s.Site.Agent.State()
		for _, d := range state.Desktops {
			if d.Presence == ledger.Resident && match(d) {
				views = append(views, s.Of(state, d))
			}
		}
	})
	return views
}

// Describe is [View.Describe] with the progress that this node knows of.
func (s *Viewer) Describe(v View) *apiv1.Desktop { return v.Describe(s.ProgressOf(v)) }

// ProgressOf is empty unless this node is sending the desktop's pending move.
func (s *Viewer) ProgressOf(v View) send.Progress {
	if m := v.Pending(); m != nil {
		if p, ok := s.Progress(v.Name); ok && p.MoveID == m.ID {
			return p
		}
	}
	return send.Progress{}
}

// DescribeAfter describes a desktop that this node has just changed, unless the change failed.
func (s *Viewer) DescribeAfter(name string, changed error) (*apiv1.Desktop, error) {
	if changed != nil {
		return nil, changed
	}
	v, err := s.View(name)
	if err != nil {
		return nil, err
	}
	return s.Describe(v), nil
}

// DescribeBriefly is Describe for a row of a table.
func (s *Viewer) DescribeBriefly(v View) *apiv1.Desktop {
	d := &apiv1.Desktop{
		Name: v.Name, State: v.State(), Site: string(v.Site), Host: string(v.Host.Node), Epoch: uint64(v.Epoch), MemoryBytes: uint64(v.Spec.MemoryBytes),
		Image: v.Spec.Image, User: v.User, Guest: v.Spec.Guest, Pin: describePin(v.Pin), Trouble: v.Trouble(), HeldForTwin: v.Twinned,
	}
	if m := v.Pending(); m != nil {
		d.Moves = []*apiv1.Move{v.DescribeMove(m, s.ProgressOf(v))}
	}
	return d
}
