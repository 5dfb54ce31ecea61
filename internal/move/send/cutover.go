package send

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	// Each round sends the hottest pages again, so one that is only waiting for the destination takes at least this long.
	idleRound     = 200 * time.Millisecond
	shortestRound = 10 * time.Millisecond

	maxPauses = 20

	// betweenAttempts lets in a cancel or a newer request, which the ledger takes only while no attempt is open.
	betweenAttempts = 30 * time.Millisecond

	// betweenPauses keeps a user from feeling two pauses as one.
	betweenPauses = 500 * time.Millisecond
)

// move sends rounds and makes attempts until the desktop has moved.
func (t *transfer) move() error {
	t.moving = true
	whole := t.whole()
	t.update(func(p *Progress) {
		if p.Stage, p.Destination, p.Whole = Copying, t.replicas, whole; t.held {
			p.Reason, t.held = "", false
		}
	})
	if t.guest != nil {
		defer t.shadow.Hurry(false)
	}
	stop := t.watch()
	defer stop()
	var before Progress
	for failed := time.Duration(0); ; failed++ {
		err := t.converge(func() bool {
			return t.forecast.nearlyFits() && (t.forecast.roomy() || t.session.seq > 0 && t.forecast.drained())
		})
		if err != nil {
			return err
		}
		stop()
		if err = t.attempt(); !errors.Is(err, site.ErrStayed) {
			return err
		}
		if errors.Is(err, ledger.ErrFull) { // inside a site, where no keeper was asked for
			return protocol.Refuse("%v", err)
		}
		p := t.update(func(p *Progress) { p.Stage, p.Reason = Copying, err.Error() })
		if p.Pauses >= maxPauses {
			return protocol.Refuse("%d pauses left the desktop where it was; the last: %v", p.Pauses, err)
		}
		wait := min(betweenAttempts+failed*100*time.Millisecond, retryAtMost)
		if p.Pauses > before.Pauses {
			wait = max(wait, betweenPauses)
		}
		before = p
		retry := time.Now().Add(wait)
		if err := t.converge(func() bool { return time.Now().After(retry) }); err != nil {
			return err
		}
	}
}

// converge sends rounds until done, which it asks when each is planned.
func (t *transfer) converge(done func() bool) error {
	for {
		if t.session.seq > 0 || t.plan.holding || t.plan.made.Equal(t.forecast.at) {
			if err := t.survey(t.session.ctx); err != nil {
				return err
			}
		}
		if err := t.observe(); err != nil || done() {
			return err
		}
		if err := t.forecast.hopeless(); err != nil {
			return err
		}
		if t.loading && t.guest != nil {
			t.shadow.Hurry(true)
		}
		if err := t.round(); err != nil {
			return err
		}
		if !t.loading && t.nearEnd() {
			t.loading = true
			if err := t.session.send(func(seq uint64) []byte { return protocol.Frames.Frame(protocol.Step{Seq: seq, Load: true}) }); err != nil {
				return err
			}
		}
		if err := t.breathe(); err != nil {
			return err
		}
	}
}

// breathe waits between rounds. After a brief one it waits until the receiver has applied it, since more would only queue there.
func (t *transfer) breathe() error {
	if t.forecast.brief() {
		if err := t.session.settle(); err != nil {
			return err
		}
	}
	length, loaded := shortestRound, t.session.loaded
	if t.forecast.loaded {
		loaded = nil
	} else if t.loading {
		length = idleRound
	}
	select {
	case <-time.After(time.Until(t.plan.made.Add(length))):
	case <-loaded:
	case <-t.session.ctx.Done():
	}
	return context.Cause(t.session.ctx)
}

// observe brings the forecast up to date with the plan.
func (t *transfer) observe() error {
	stats, err := t.session.stream.Stats()
	if err != nil {
		return cmp.Or(context.Cause(t.session.ctx), err)
	}
	loaded := chans.Closed(t.session.loaded)
	trip, timed := t.session.echoes.trip(time.Now())
	if timed = timed && t.sprinting; timed || t.sprinting && trip > stats.RTT {
		stats.RTT = trip
	}
	t.forecast.observe(outlook{
		at: t.plan.made, pages: t.plan.lacking, bytes: t.plan.bytes() + t.plan.later, timed: timed,
		loaded: loaded || t.guest == nil, socket: stats, link: t.flow.Status(),
	})
	t.update(func(p *Progress) {
		if p.BytesLeft = t.plan.left(); t.forecast.brief() { // until then, the gauge knows better
			p.Freeze = t.forecast.freeze()
		}
	})
	return nil
}

// attempt returns nil if the desktop has moved, and site.ErrStayed if another attempt may be made.
func (t *transfer) attempt() error {
	live, over := context.WithCancel(t.session.ctx)
	defer over()
	prepared, ended := make(chan struct{}), make(chan error, 1)
	var epoch cluster.Epoch
	move := t.aimed().move
	departure, err := loop.Await(context.Background(), t.Site.Real, func(done func(*site.Departure, error)) {
		done(t.Site.Agent.Depart(t.record.Name, move, t.keeper, site.DepartureEvents{
			Prepared: func(e cluster.Epoch, replicas []cluster.Member) {
				t.update(func(p *Progress) { p.Destination = ledger.NodesOf(replicas) })
				epoch = e
				close(prepared)
			},
			Released:  over,
			Abandoned: over,
			Ended:     func(err error) { over(); ended <- err },
		}))
	})
	if err != nil {
		return fmt.Errorf("%w: %w", site.ErrStayed, err)
	}
	t.opened, t.had = time.Now(), t.forecast.link.Rate
	defer func() { t.sought, t.opened = t.waited(), time.Time{} }()
	var sprinted error
	err = t.converge(func() (lull bool) {
		lull, sprinted = t.sprint(live, prepared)
		return lull || sprinted != nil || live.Err() != nil
	})
	if err = errors.Join(err, sprinted); err == nil && live.Err() == nil {
		err = t.freeze(live, departure, epoch)
	}
	if err != nil || t.session.ctx.Err() != nil {
		reason := errors.Join(err, context.Cause(t.session.ctx)).Error()
		t.Site.Do(func() { departure.Abandon(reason) })
	}
	select {
	case outcome := <-ended:
		if outcome == nil {
			t.moved = true
		} else if _, refused := errors.AsType[protocol.Refusal](err); refused {
			return err
		}
		return outcome
	case <-t.Site.Stopped():
		return loop.ErrStopped
	case <-t.Mover.ctx.Done():
		return context.Canceled
	}
}
