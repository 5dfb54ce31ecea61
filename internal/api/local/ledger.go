// Package local reads and changes the ledger of a node's own site, on behalf of a call.
package local

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// A Ledger is that of the site of Self. Its methods are called off the site's loop.
type Ledger struct {
	Site  *site.Handle
	Self  cluster.Node
	Notes Notes
	Log   *slog.Logger
}

const (
	// applyWithin outlasts several elections.
	applyWithin = 5 * time.Second

	// stuckAfter leaves a list half of the time that a site has to answer.
	stuckAfter = 2 * time.Second

	// LookEvery is how often a waiting call looks at what changes without the ledger's notice.
	LookEvery = 100 * time.Millisecond

	// EraseWithin is how long a call waits for a desktop's copies to go, and for its name's registrars to hear.
	EraseWithin = 3 * time.Second
)

// Read calls f on the site's loop, unless this node's ledger may be more than a lease old. f must not keep the state.
func (l *Ledger) Read(f func(*ledger.State)) error {
	if l.Site.Read(f) {
		return nil
	}
	var outdated error
	if l.Site.Do(func() { outdated = l.Site.Agent.ErrIfOutdated(l.Self.Site()) }); outdated != nil {
		return fault.Unavailable("%v", outdated)
	}
	return fault.Unavailable("node %s is not in touch with a majority of its site", l.Self)
}

// ReadEvenIfOutdated is Read for the orders by which such a ledger gets rid of the nodes that hold it back.
func (l *Ledger) ReadEvenIfOutdated(f func(*ledger.State)) error {
	var dormant bool
	l.Site.Do(func() {
		if dormant = l.Site.Agent.Dormant(); dormant {
			f(l.Site.Agent.State())
		}
	})
	if dormant {
		return nil
	}
	return l.Read(f)
}

// Fit says why this node cannot take a call that needs its ledger, if it cannot.
func (l *Ledger) Fit(evenIfOutdated bool) error {
	if evenIfOutdated {
		return l.ReadEvenIfOutdated(func(*ledger.State) {})
	}
	return l.Current()
}

// ReadLatest is Read for a list, which must have every change that a caller has been told of, through whichever node.
func (l *Ledger) ReadLatest(ctx context.Context, f func(*ledger.State)) error {
	if l.Site.Refresh(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return l.Read(f)
}

// Stuck reports whether the ledger fails to record the entries that are on their way. A lease needs no disk, and so does not show that.
func (l *Ledger) Stuck(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	return l.Current() == nil && neverApplied(ctx, l.Site.Backlog)
}

func neverApplied(ctx context.Context, backlog func() (applied, last uint64)) bool {
	applied, awaited := backlog()
	for last := awaited; applied < min(awaited, last); applied, last = backlog() { // a new leader may drop some
		if clock.Sleep(ctx, LookEvery/10) != nil {
			return true
		}
	}
	return false
}

// Current says why Read would fail, if it would.
func (l *Ledger) Current() error { return l.Read(func(*ledger.State) {}) }

// Apply changes this site's ledger, and records who asked. After UNAVAILABLE the change may yet be made.
func (l *Ledger) Apply(ctx context.Context, c ledger.Command, subject string) error {
	return l.Give(ctx, l.Order(ctx, c, subject))
}

// ApplyTo is Apply for a command about one desktop, which no later one of its name will take.
func (l *Ledger) ApplyTo(ctx context.Context, d *ledger.Desktop, c ledger.Command) error {
	o := l.Order(ctx, c, d.Name)
	o.DesktopID = d.Spec.ID
	return l.Give(ctx, o)
}

// Give is Apply for an order that has been made already.
func (l *Ledger) Give(ctx context.Context, o ledger.Order) error {
	err := l.Commit(ctx, o)
	switch by, change, subject := auth.CallerOf(ctx), fmt.Sprintf("%T", o.Command), o.Event.Subject; {
	case err != nil:
	case by.IsUser():
		l.Log.Info("a user changed the ledger", "token", by.ID.String(), "change", change, "subject", subject)
	default:
		l.Log.Info("an operator changed the ledger", "operator", by.Name, "change", change, "subject", subject)
	}
	return err
}

// CatchUp returns once this node has every change that any node had when it was called.
// It comes before an answer that something is missing, since the caller may just have made it elsewhere.
func (l *Ledger) CatchUp(ctx context.Context) error { return l.Commit(ctx, ledger.Barrier{}) }

// Commit applies a command with no record of who asked.
func (l *Ledger) Commit(ctx context.Context, c ledger.Command) error {
	ctx, cancel := context.WithTimeoutCause(ctx, applyWithin, fault.Unavailable("the ledger of site %s did not answer within %v", l.Self.Site(), applyWithin))
	defer cancel()
	return l.Site.Apply(ctx, c)
}

// Until calls done now, whenever the name's record changes, and at least every LookEvery, until it reports true or fails.
func (l *Ledger) Until(ctx context.Context, name string, done func() (bool, error)) error {
	return l.UntilEvery(ctx, name, func() time.Duration { return LookEvery }, done)
}

// UntilEvery is Until with an interval that may change.
func (l *Ledger) UntilEvery(ctx context.Context, name string, every func() time.Duration, done func() (bool, error)) error {
	for {
		changed := l.Site.Watch(name)
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := clock.Pause(ctx, every(), changed); err != nil {
			return err
		}
	}
}

// ApplyNow is Apply for an order that must not wait for a quorum to return. A leader that has just lost its own would keep the entry, so a barrier goes first.
func (l *Ledger) ApplyNow(ctx context.Context, c ledger.Command, subject string) error {
	if err := l.CatchUp(ctx); err != nil {
		return err
	}
	return l.Apply(ctx, c, subject)
}

// LostSites returns where desktops have been lost.
func (l *Ledger) LostSites() (lost []cluster.Site) {
	l.Site.Do(func() {
		state := l.Site.Agent.State()
		if lost = state.Lost(); state.Forgotten() {
			lost = append(lost, ledger.Nowhere)
		}
	})
	return lost
}

// SiteLost reports whether a site has been declared lost.
func (l *Ledger) SiteLost(site cluster.Site) (lost bool) {
	l.Site.Do(func() { lost = l.Site.Agent.State().LostSites[site] })
	return lost
}

// KeepDeleted returns for how long a deleted desktop is kept by default.
func (l *Ledger) KeepDeleted() time.Duration {
	return time.Duration(l.Site.Agent.Settings().KeepDeleted)
}

// UpNodes returns those of this site's nodes that are likely to answer.
func (l *Ledger) UpNodes() (nodes []cluster.Node) {
	l.Site.Read(func(state *ledger.State) { _, nodes = state.Rollout() })
	return nodes
}
