package api

import (
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// applyWithin outlasts several elections.
	applyWithin = 5 * time.Second

	// lookEvery is how often a waiting call looks at what changes without the ledger's notice.
	lookEvery = 100 * time.Millisecond
)

// read calls f on the site's loop, unless this node's ledger may be more than a lease old. f must not keep the state.
func (s *server) read(f func(*ledger.State)) error {
	if s.Site.Read(f) {
		return nil
	}
	var outdated error
	if s.Site.Do(func() { outdated = s.Site.Agent.ErrIfOutdated(s.self.Site()) }); outdated != nil {
		return fault.Unavailable("%v", outdated)
	}
	return fault.Unavailable("node %s is not in touch with a majority of its site", s.self)
}

// readEvenIfOutdated is read for the orders by which such a ledger gets rid of the nodes that hold it back.
func (s *server) readEvenIfOutdated(f func(*ledger.State)) error {
	var dormant bool
	s.Site.Do(func() {
		if dormant = s.Site.Agent.Dormant(); dormant {
			f(s.Site.Agent.State())
		}
	})
	if dormant {
		return nil
	}
	return s.read(f)
}

// fit says why this node cannot take a call that needs its ledger, if it cannot.
func (s *server) fit(evenIfOutdated bool) error {
	if evenIfOutdated {
		return s.readEvenIfOutdated(func(*ledger.State) {})
	}
	return s.current()
}

// readLatest is read for a list, which must have every change that a caller has been told of, through whichever node.
func (s *server) readLatest(ctx context.Context, f func(*ledger.State)) error {
	if s.Site.Refresh(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return s.read(f)
}

// ledgerStuck reports whether the ledger fails to record the entries that are on their way. A lease needs no disk, and so does not show that.
func (s *server) ledgerStuck(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWithin/2)
	defer cancel()
	return s.current() == nil && neverApplied(ctx, s.Site.Backlog)
}

func neverApplied(ctx context.Context, backlog func() (applied, last uint64)) bool {
	applied, awaited := backlog()
	for last := awaited; applied < min(awaited, last); applied, last = backlog() { // a new leader may drop some
		if clock.Sleep(ctx, lookEvery/10) != nil {
			return true
		}
	}
	return false
}

func (s *server) current() error { return s.read(func(*ledger.State) {}) }

// apply changes this site's ledger, and records who asked. After UNAVAILABLE the change may yet be made.
func (s *server) apply(ctx context.Context, c ledger.Command, subject string) error {
	return s.give(ctx, s.order(ctx, c, subject))
}

// applyTo is apply for a command about one desktop, which no later one of its name will take.
func (s *server) applyTo(ctx context.Context, d *ledger.Desktop, c ledger.Command) error {
	o := s.order(ctx, c, d.Name)
	o.DesktopID = d.Spec.ID
	return s.give(ctx, o)
}

func (s *server) give(ctx context.Context, o ledger.Order) error {
	err := s.commit(ctx, o)
	switch by, change, subject := auth.CallerOf(ctx), fmt.Sprintf("%T", o.Command), o.Event.Subject; {
	case err != nil:
	case by.IsUser():
		s.Log.Info("a user changed the ledger", "token", by.ID.String(), "change", change, "subject", subject)
	default:
		s.Log.Info("an operator changed the ledger", "operator", by.Name, "change", change, "subject", subject)
	}
	return err
}

// catchUp returns once this node has every change that any node had when it was called.
// It comes before an answer that something is missing, since the caller may just have made it elsewhere.
func (s *server) catchUp(ctx context.Context) error { return s.commit(ctx, ledger.Barrier{}) }

func (s *server) commit(ctx context.Context, c ledger.Command) error {
	ctx, cancel := context.WithTimeoutCause(ctx, applyWithin, fault.Unavailable("the ledger of site %s did not answer within %v", s.self.Site(), applyWithin))
	defer cancel()
	return s.Site.Apply(ctx, c)
}

// until calls done now, whenever the name's record changes, and at least every lookEvery, until it reports true or fails.
func (s *server) until(ctx context.Context, name string, done func() (bool, error)) error {
	return s.untilEvery(ctx, name, func() time.Duration { return lookEvery }, done)
}

// untilEvery is until with an interval that may change.
func (s *server) untilEvery(ctx context.Context, name string, every func() time.Duration, done func() (bool, error)) error {
	for {
		changed := s.Site.Watch(name)
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := clock.Pause(ctx, every(), changed); err != nil {
			return err
		}
	}
}
