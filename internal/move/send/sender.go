package send

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// errReplan ends a wait, because the goal has changed or it is time to look at the desktop again.
var errReplan = errors.New("the plan is out of date")

// A sender keeps one copy of a desktop close to the original.
type sender struct {
	mover   *Mover
	source  *source.Source
	cover   *cover
	keepers *keepers
	to      target
	log     *slog.Logger
	ctx     context.Context
	cancel  context.CancelFunc
	changed chan struct{}
	ended   chan struct{} // closed once its goroutine has, which frees the mirror for a successor
	lag     atomic.Pointer[Lag]
	reading atomic.Pointer[reading]
	flow    atomic.Uint64 // the number of its latest transfer's
	tracker tracker

	inSession atomic.Bool
	yielded   atomic.Bool // its last session, to the off-site copy

	heldBack atomic.Bool // as its refresh last heard

	// These belong to the sender's goroutine.
	route   *session.Route
	mirror  *source.Mirror
	created time.Time
	putOff  pace.Deferral // of copying ahead
	thin    bool          // as policy.Thin said of the last look's plan
	refresh policy.Refresh
	prices  [policy.Fleeting][protocol.Volumes]policy.Price
	retries policy.Retries
	churn   churnMeter

	predecessor *sender // until it has taken over from that
	shortfall   policy.Shortfall
	detour      policy.Detour
	checkpoints policy.Checkpoints
	declined    string         // the last reason that the log has
	looked      time.Time      // when its latest transfer began
	renewalNext bool           // the off-site copy bids at the next look, since a refresh may outbid it at every one
	covered     store.Position // of the last checkpoint that the site's witnesses have covered
	unanswered  time.Duration  // by the guest's emulator, in the transfers before this one

	mu       sync.Mutex
	goal     goal
	withdraw context.CancelFunc // ends the transfer under way
	replan   func()             // ends its wait for the link
}

func newSender(m *Mover, d *desktop, to target, g goal, left origin) *sender {
	record := d.source.Record
	var keeper cluster.Node
	if to.node == "" && to.site != m.cfg.Self.Site() {
		keeper = d.keepers.among(m.cfg.Roster.Nodes(to.site))
	}
	s := &sender{
		mover: m, source: d.source, cover: d.cover, keepers: &d.keepers, to: to, log: m.cfg.Log.With("desktop", record.Name, "to", to.site), changed: make(chan struct{}, 1), ended: make(chan struct{}),
		route:   m.streams.Route(to.site, to.node, keeper),
		created: time.Now(), refresh: policy.Refresh{Scale: m.cfg.Scale, Memory: record.Spec.MemoryBytes},
		goal: g, withdraw: func() {}, replan: func() {},
	}
	if s.ctx, s.cancel = context.WithCancel(d.ctx); to.diskOnly {
		s.source, left.trees[protocol.Memory] = d.source.OfDisk(s.ctx), nil
		if tree := left.trees[protocol.Disk]; tree != nil { // which another sender may be given too
			left.trees[protocol.Disk] = tree.Clone()
		}
	}
	s.mirror = s.source.Mirror(to.site, left.trees)
	if s.lag.Store(new(Lag)); s.mirror.Known() { // the desktop has just left that standby
		s.churn.start(time.Now(), 0)
	}
	s.checkpoints = policy.NewCheckpoints(time.Now(), s.mirror.Known())
	s.tracker.from, s.tracker.to = m.cfg.Self.Site(), to.site
	s.tracker.reset(g)
	return s
}

// aim changes the goal. A copy ahead that is under way becomes the move that it was for.
func (s *sender) aim(g goal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.goal
	if s.goal = g; g.move == was.move && g.held == was.held && g.duty == was.duty && g.idle() == was.idle() && !g.prospect.Surprises(was.prospect, time.Now()) {
		return
	}
	if g.move != was.move {
		s.tracker.reset(g)
		s.yielded.Store(false)
	}
	if g.idle() || was.move != "" && g.move != was.move {
		s.withdraw()
	}
	if g.held != "" {
		s.tracker.hold(g.held)
	}
	s.replan()
	chans.Signal(s.changed)
}

func (s *sender) aimed() goal {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.goal
}

// turn returns the goal, and a context that ends with errReplan when that changes.
func (s *sender) turn(ctx context.Context) (goal, context.Context, func()) {
	turn, cancel := context.WithCancelCause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replan = func() { cancel(errReplan) }
	return s.goal, turn, s.replan
}

// rest waits for the time to pass or the goal to change, and reports whether the sender should go on.
func (s *sender) rest(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-s.changed:
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

func (s *sender) run() {
	defer close(s.ended)
	if s.to.diskOnly {
		defer s.source.Close()
	}
	s.succeed()
	var last goal
	for wait := time.Duration(0); s.rest(wait); {
		g, err := s.transfer()
		if err == nil || g.move != last.move {
			s.retries, s.shortfall, s.detour = policy.Retries{}, policy.Shortfall{}, policy.Detour{}
			s.route.Relent()
		}
		switch last = g; {
		case g.idle():
			wait = time.Hour
		case errors.Is(err, context.Canceled):
			wait = 0
		case err == nil:
			wait = s.renewalWait(g, s.checkpoints.Wait(max(time.Until(s.refresh.NextLook()), policy.ShortestLook)))
		default:
			wait = s.failed(g, err)
		}
	}
}

// failed returns how soon to try again.
func (s *sender) failed(g goal, err error) time.Duration {
	failure, outcome := policy.Broken, ledger.Failed
	r, _ := errors.AsType[protocol.Refusal](err)
	switch {
	case s.shortfall.Outlasts(time.Now(), r.Short && g.move != "", g.asker), r.Final:
		failure, outcome = policy.Declined, ledger.Refused
	case r.Held:
		failure = policy.Held
	}
	sent := s.tracker.update(func(*Progress) {}).BytesSent
	if g.move == "" {
		if failure == policy.Declined && r.Reason != s.declined {
			s.declined = r.Reason
			s.log.Info("a site will not keep a standby", "reason", err)
		} else {
			s.log.Debug("copying ahead broke off", "error", err)
		}
		wait := s.retries.Refresh(time.Now(), failure, sent)
		if g.duty.on() {
			s.cover.failed(s.to, failure, r.Keeps)
			wait = min(wait, s.cover.plan().RetryWithin())
		}
		return wait
	}
	if s.to.site != s.mover.cfg.Self.Site() {
		s.retries.Unheard(time.Now(), s.mover.cfg.Transport.WANSilence())
	}
	wait, giveUp := s.retries.Move(time.Now(), failure, sent)
	stuck := !r.Copying && s.detour.Due(time.Now(), sent)
	if giveUp || g.roams && stuck { // if the ledger is busy, the move is tried again and ends later
		s.log.Warn("a move has ended without arriving", "move", g.move, "reason", err)
		_ = s.mover.cfg.Site.Apply(s.ctx, ledger.EndMove{Name: s.source.Record.Name, ID: g.move, Outcome: outcome, Reason: err.Error(), Report: s.report()})
		return wait
	}
	if s.retries.Shuns() || stuck && errors.Is(err, session.ErrOutOfReach) {
		s.route.Shun()
	} else {
		s.route.Relent()
	}
	if failure == policy.Broken {
		s.log.Info("a transfer broke off, and will be tried again", "error", err)
	}
	s.tracker.broke(err.Error())
	return wait - time.Since(s.looked) // one that has waited in vain for an answer would rest through the end of a cut
}

// transfer makes one, and returns the goal that its error is about. A site that refuses a standby may yet take the move.
func (s *sender) transfer() (goal, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.mu.Lock()
	t := &transfer{sender: s, goal: s.goal}
	s.withdraw = cancel
	s.mu.Unlock()
	if s.looked = time.Now(); t.goal.idle() || s.to.diskOnly && !t.awaitRenewal(ctx) {
		return t.goal, nil
	}
	err := t.run(ctx)
	if ctx.Err() != nil {
		err = context.Canceled
	}
	return t.goal, err
}

func (s *sender) report() ledger.Report {
	p := s.tracker.describe("")
	r, cfg := p.Report(), s.mover.cfg
	r.Ahead, r.Published = s.refresh.SentAhead(), s.mirror.Spared()
	r.FromReplicas, r.ToReplicas = protocol.HostFirst(cfg.Self, cfg.Site.Record(s.source.Record.Name)), p.Destination
	return r
}

// noteLag records that the standby lacks so many pages of a scan.
func (s *sender) noteLag(scanned time.Time, pages int) {
	if s.mirror.Known() {
		s.lag.Store(&Lag{Bytes: int64(pages) * page.Size, At: scanned, Roots: s.mirror.Roots()})
	}
}
