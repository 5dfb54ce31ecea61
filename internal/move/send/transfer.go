package send

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A transfer is a sender's work over one session. It holds none while it first waits for the link.
type transfer struct {
	sender *sender
	goal   goal // as last acted on
	flow   *uplink.Flow
	heard  time.Time // from both schedulers, or else when they were first told a need

	session    *session.Session
	detach     func() bool // lets the session outlast the transfer's context
	id         uint64
	takesDense bool           // as the receiver's welcome said
	bringsSave bool           // of a sleeper, which the receiver must store before an attempt
	choosy     bool           // as the hello said
	ahead      bool           // the receiver has agreed to a move ahead
	replicas   []cluster.Node // at the receiver
	loading    bool           // the receiver has been asked to load the memory

	levelling bool               // its only work is a checkpoint
	renewing  bool               // and that is the off-site copy's
	uncovered *ledger.Checkpoint // whose blocks have been sent, and which waits for the site's witnesses

	plan  plan
	spent [protocol.Volumes]tally
}

// run refreshes the standby if that is due, or moves the desktop.
func (t *transfer) run(ctx context.Context) error {
	s := t.sender
	if t.goal.move == "" && !s.mover.cfg.Link.Settings().CopyAhead {
		return nil
	}
	if g, turn, _ := s.turn(ctx); g.move == "" {
		s.mover.looking.Wait(turn)
	}
	keeper, err := s.route.Keeper()
	if err != nil {
		return err
	}
	if err := s.source.Open(ctx); err != nil {
		return err
	}
	if t.flow = s.mover.cfg.Link.Open(keeper); s.retries.Failing() {
		t.flow.Doubt()
	}
	s.flow.Store(t.flow.Number())
	defer t.close()
	m := &migration{transfer: t}
	for err = errReplan; errors.Is(err, errReplan); {
		g, turn, end := s.turn(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if t.goal = g; s.to.diskOnly {
			err = t.renew(ctx, turn)
		} else if g.move == "" {
			err = t.copyAhead(ctx, turn)
		} else {
			t.levelling, t.renewing = false, false
			err = m.run(ctx, turn)
		}
		end()
	}
	return err
}

func (t *transfer) close() {
	if t.session != nil {
		t.detach()
		t.session.Close()
		t.sender.mirror.EndOffer()
		t.sender.mover.sessions.Add(-1)
		t.sender.inSession.Store(false)
	}
	t.sender.tracker.follow(nil)
	t.sender.refresh.Closed()
	t.flow.Close()
	if t.sender.to.diskOnly {
		t.sender.mirror.Rest()
	}
}

func granted(s policy.Status) bool { return s.Rate > 0 }

// queue waits until the flow's standing passes a test. No stream may be open yet to show that the keeper has died, and it is the keeper that passes demands on.
func (t *transfer) queue(ctx context.Context, ready func(policy.Status) bool) error {
	patience := session.DialWithin
	if t.session != nil {
		patience, t.heard = policy.UnscheduledFor, time.Now()
	}
	for {
		status, changed := t.flow.Watch()
		switch {
		case ready(status):
			t.heard = time.Now()
			return nil
		case status.Known:
			t.heard = time.Now()
		case time.Since(t.heard) > patience:
			keeper, _ := t.sender.route.Keeper() // which it has found before
			t.sender.route.Forget()
			return fmt.Errorf("no answer from %s, which may be down, or from a scheduler of the link to it", keeper)
		}
		var broken <-chan struct{}
		if t.session != nil {
			broken = t.session.Context().Done()
		}
		var err error
		began := time.Now()
		select {
		case <-changed:
		case <-time.After(session.DialWithin):
		case <-broken:
			err = context.Cause(t.session.Context())
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if status.Known {
			t.sender.retries.Queued(time.Since(began))
		}
		if err != nil {
			return err
		}
	}
}

// connect opens a session with the copy's keeper, and learns what that holds. It reports whether the mirror was right.
// If it has to wait for the link to learn that, and turn ends first, it returns context.Canceled, so that the sender begins anew.
func (t *transfer) connect(ctx, turn context.Context, load bool) (exact bool, err error) {
	s := t.sender
	s.mover.sessions.Add(1)
	defer func() {
		if t.session == nil {
			s.mover.sessions.Add(-1)
		}
	}()
	if t.goal.move != "" {
		s.mover.opening.Wait(ctx)
	}
	if err := t.announce(ctx); err != nil {
		return false, err
	}
	hello := s.source.Hello(s.route.Named(), t.goal.worth)
	hello.Session, hello.Load, hello.Choosy, hello.Ahead = rand.Uint64(), load, t.goal.choosy, t.goal.ahead
	if s.mirror.Local() {
		hello.Sample = s.source.Sample()
	} else if !hello.DiskOnly {
		hello.Keepers = s.keepers.all()
	}
	lasting, cancel := context.WithCancel(s.mover.ctx)
	t.detach = context.AfterFunc(ctx, cancel)
	s.refresh.Opened()
	opened, welcome, err := session.Greet[protocol.Welcome](lasting, s.route, t.flow, hello)
	if r, _ := errors.AsType[protocol.Refusal](err); r.Final && hello.On != s.to.node { // the sender chose that node, and others may do
		err = errors.New(r.Reason)
	}
	if err != nil {
		return false, err
	}
	context.AfterFunc(opened.Context(), cancel)
	s.inSession.Store(true)
	t.session, t.id, t.loading, t.replicas = opened, hello.Session, load, welcome.Replicas
	t.takesDense, t.choosy = welcome.Dense, hello.Choosy
	if keeper, _ := s.route.Keeper(); !s.mirror.Local() { // which has just answered
		s.keepers.note(keeper)
	}
	s.cover.welcomed(s.to, welcome.Bare)
	s.mirror.TakeOffer(ctx, opened.Offers)
	if t.ahead = welcome.Ahead; hello.Ahead && !t.ahead {
		return false, protocol.Refuse("moving ahead %v %s", ledger.ErrTooNew, s.to.site)
	}
	if t.bringsSave = hello.Save != page.Absent && !s.mirror.Local(); t.bringsSave && !welcome.Saves {
		return false, protocol.Refuse("moving a desktop that is asleep %v %s: wake it first", ledger.ErrTooNew, s.to.site)
	}
	learn := opened.Learn
	if t.goal.move != "" {
		learn = opened.LearnSoon
	}
	if exact, err = s.mirror.Correct(turn, welcome.Roots, learn); errors.Is(err, errReplan) {
		err = context.Canceled // a session cannot go on with a mirror that may be wrong
	}
	if err == nil && t.goal.first {
		s.mirror.KeepFormer()
	}
	return s.pricesHold() && exact, err
}

// pricesHold forgets the prices of pages if the published layers that they can refer to have changed.
func (s *sender) pricesHold() bool {
	changed := s.mirror.PricesChanged()
	if changed {
		clear(s.prices[:])
	}
	return !changed
}

// announce tells the ledger of a site before anything is sent there.
func (t *transfer) announce(ctx context.Context) error {
	cfg, name, to := t.sender.mover.cfg, t.sender.source.Record.Name, t.sender.to.site
	var outdated error
	if cfg.Site.Do(func() { outdated = cfg.Site.Agent.ErrIfOutdated(to) }); outdated != nil {
		return protocol.Refuse("%v", outdated)
	}
	if to == cfg.Self.Site() || slices.Contains(cfg.Site.Record(name).Standbys, to) {
		return nil
	}
	spread := cfg.Site.Agent.Spread
	if t.sender.to.diskOnly {
		spread = cfg.Site.Agent.SpreadDisk
	}
	err := cfg.Site.Wait(ctx, func(done func(error)) { spread(name, to, done) })
	if errors.Is(err, site.ErrShortLease) {
		return protocol.Refuse("%v", err)
	}
	return err
}

// want tells the schedulers what the transfer needs, besides what is already encoded.
func (t *transfer) want(need policy.Need) {
	if t.session != nil {
		need.Bytes += t.session.Backlog()
	}
	if t.flow.Want(need, t.goal.since.Add(-t.goal.waited)); t.heard.IsZero() {
		t.heard = time.Now()
	}
}

// capacity returns the path's rate, as the schedulers have it or else as this site's operator does.
func (t *transfer) capacity() int64 {
	if s := t.flow.Status(); s.Known {
		return s.Capacity
	}
	return t.sender.mover.cfg.Link.Settings().Rate
}

// fast reports whether that outruns zstd.
func (t *transfer) fast() bool { return policy.MayOutrun(t.capacity(), false) }
