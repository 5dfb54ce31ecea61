package send

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A migration is the part of a transfer that moves the desktop. It carries out what its policy.Move says.
type migration struct {
	transfer *transfer
	policy   policy.Move
	attempt  *attempt      // nil between attempts
	gone     time.Time     // when the datagrams so far will have left
	prepared bool          // it was open at both sites when the policy was last asked
	encoding time.Duration // of the last sprint that was sent
	busy     time.Duration // with that, and with the scan since
	scan     time.Duration // that the last took
	sealed   machine.Seal  // at the last pause
	checked  bool          // it reads all of the memory
	checker  *checker      // while it is driven
}

// run returns nil once the desktop has moved. While it waits for a session, it returns errReplan if turn ends or the next look comes.
func (m *migration) run(ctx, turn context.Context) error {
	t, s := m.transfer, m.transfer.sender
	if t.session != nil && (t.goal.choosy && !t.choosy || t.goal.ahead && !t.ahead) {
		return context.Canceled // a copy ahead has become a drain's move or a move ahead, which its receiver learns only from a new hello
	}
	if err := m.errIfFenced(); err != nil {
		return err
	}
	m.policy.Ahead, m.policy.Undoes = t.goal.ahead, t.goal.undoes
	if s.tracker.follow(t.flow); t.session == nil {
		s.mover.sizing.Wait(ctx)
	}
	if err := m.survey(ctx); err != nil {
		return err
	}
	if t.session == nil {
		release, err := m.connect(ctx, turn)
		defer release()
		if err != nil {
			return err
		}
	}
	s.retries.Lacks(t.plan.lacking)
	s.tracker.copying(t.replicas, m.whole(), t.plan.lacking)
	defer s.source.Hurry(false)
	full := s.mover.hashes.expect(s.source.Record.Name, t.goal.move)
	defer full.settle(nil)
	defer s.mover.auditing(s.source.Record.Name)()
	m.checker = &checker{first: make(chan struct{})}
	err := m.drive(ctx)
	if m.checker.close(); err != nil {
		return err
	}
	t.flow.Want(policy.Need{Class: policy.CutoverClass}, t.goal.since) // for the numbers of the last steps
	t.session.Part()
	if s.source.Guest() == nil {
		full.settle(new(s.mirror.Roots()[protocol.Memory])) // of a save, or as its checksum of no memory is
		return nil
	}
	actual, err := s.mover.audit(s.source.Guest(), m.sealed, full)
	if err == nil && s.to.site != s.mover.cfg.Self.Site() {
		err = s.source.Leave(s.mover.ctx, actual)
	}
	if err != nil {
		s.log.Error("cannot audit the memory that the desktop left, or keep it", "error", err)
	}
	return nil
}

// connect opens a session once the move's turn is near. A few short moves of each node do so at once, and release lets another do that.
func (m *migration) connect(ctx, turn context.Context) (release func(), err error) {
	t, s := m.transfer, m.transfer.sender
	known, yielded := s.mirror.Known(), s.yielded.Load()
	inquires := !known && s.mover.inquiries.Allow()
	if release = func() {}; inquires {
		t.want(m.policy.Need(policy.InquiryBytes))
	} else {
		m.want()
	}
	var early chan struct{}
	if !yielded && (inquires || known && policy.OpensEarly(t.plan.bytes()+t.plan.later, t.capacity())) {
		early = s.mover.early
	}
	select {
	case early <- struct{}{}:
		release = func() { <-s.mover.early }
	default:
		turn, cancel := context.WithDeadlineCause(turn, s.refresh.NextLookOfMove(cmp.Or(t.plan.made, time.Now()), t.flow.Status().Wait), errReplan)
		defer cancel()
		if err := t.queue(turn, func(status policy.Status) bool {
			return granted(status) || !yielded && status.Opens(s.mover.sessions.Load(), pace.Share())
		}); err != nil {
			return release, err
		}
		s.yielded.Store(false)
	}
	if !known { // it has the session either way, and may learn that it has little to send
		t.want(m.policy.Need(policy.InquiryBytes))
	}
	unsized := t.plan.made.IsZero() && !s.mirror.Local() && t.fast() // as the other site's link now shows too
	exact, err := t.connect(ctx, ctx, unsized || known && t.nearEnd())
	if err == nil && (!exact || t.plan.sends != nil || time.Since(t.plan.made) > policy.ShortestLook) {
		err = m.survey(ctx)
	}
	return release, err
}

// drive acts on each plan in turn, until the desktop has moved.
func (m *migration) drive(ctx context.Context) error {
	t := m.transfer
	stopGauge := sync.OnceFunc(m.watch())
	defer stopGauge()
	defer m.checker.rest()
	for err := m.observe(); ; {
		if err == nil {
			err = m.act(stopGauge)
		}
		if a := m.attempt; a != nil && (err != nil || a.live.Err() != nil) {
			if err = m.conclude(ctx, err); !errors.Is(err, site.ErrStayed) {
				return err
			}
		}
		if errors.Is(err, site.ErrStayed) {
			err = m.stayed(err)
		}
		if err != nil {
			return err
		}
		began := time.Now()
		if err = m.survey(t.session.Context()); err == nil {
			m.busy += time.Since(began)
			err = m.observe()
		}
	}
}

func (m *migration) act(stopGauge func()) error {
	prepared := m.attempt != nil && chans.Closed(m.attempt.prepared)
	m.prepared = prepared
	if m.attempt != nil && chans.Closed(m.attempt.live.Done()) {
		return nil
	}
	endTurn := func() {}
	if prepared {
		endTurn, prepared = m.turn()
	}
	defer endTurn()
	action, err := m.policy.Next(time.Now(), prepared, m.transfer.session.Settled())
	if action != policy.Pause {
		endTurn()
	}
	switch {
	case err != nil:
		return protocol.Refuse("%v", err)
	case action == policy.OpenAttempt:
		stopGauge()
		return m.open()
	case action == policy.SendSprint:
		return m.sprint()
	case action == policy.Pause:
		return m.freeze(endTurn)
	case m.policy.Short(): // it is no runaway, and the gauge's scans would cost as much as its rounds
		stopGauge()
	}
	return m.round()
}

// stayed returns nil if another attempt may be made.
func (m *migration) stayed(cause error) error {
	if errors.Is(cause, ledger.ErrFull) { // inside a site, where no keeper was asked for
		return protocol.Refuse("%v", cause)
	}
	p := m.transfer.sender.tracker.update(func(p *Progress) { p.Stage, p.Reason = Copying, cause.Error() })
	if err := m.policy.Stayed(time.Now(), p.Pauses, cause); err != nil {
		return protocol.Refuse("%v", err)
	}
	return nil
}

// want tells the schedulers what the plan takes.
func (m *migration) want() {
	t := m.transfer
	need := m.policy.Need(t.plan.bytes() + t.plan.later)
	need.Screen = t.sender.mover.cfg.Link.UserRate(t.sender.source.Record.Name, t.sender.to.site)
	t.want(need)
}

// round sends the plan on the stream, and waits until the next should be planned.
func (m *migration) round() error {
	t, ctx := m.transfer, m.transfer.session.Context()
	t.sender.source.Hurry(t.loading)
	if m.want(); t.bringsSave && t.loading && t.plan.lacking == 0 && m.awaited() != nil {
		return m.awaitSave()
	}
	defer t.keepNeedTrue(t.session.Context(), t.sender.mirror.Scanned(), t.sender.source.Scan)()
	t.sender.tracker.round(t.plan.lacking)
	if err := t.sendRound(ctx, policy.Round{Short: m.policy.Short()}); err != nil {
		return err
	}
	if load := !t.loading && t.nearEnd(); load || m.policy.Probes() {
		t.loading = t.loading || load
		if err := t.session.Send(func(seq uint64) []byte { return protocol.Frames.Frame(protocol.Step{Seq: seq, Load: load}) }); err != nil {
			return err
		}
	}
	if m.policy.Brief() {
		if err := t.session.Settle(); err != nil {
			return err
		}
	}
	m.startChecks()
	awaited := m.awaited()
	if awaited == nil && !m.policy.Loaded && m.policy.ShortOfCores() == nil {
		return context.Cause(ctx)
	}
	select {
	case <-time.After(time.Until(m.policy.NextRound(t.loading))):
	case <-awaited:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// awaitSave waits for the destination to store a sleeper's memory. Nothing changes meanwhile, so no round is needed.
func (m *migration) awaitSave() error {
	t := m.transfer
	t.sender.tracker.update(func(p *Progress) { p.BytesLeft, p.Reason = 0, "its memory is being saved on two nodes there" })
	defer t.sender.tracker.update(func(p *Progress) { p.Reason = "" })
	select {
	case <-t.session.Loaded():
	case <-t.session.Context().Done():
	}
	return context.Cause(t.session.Context())
}

// observe tells the policy of the plan.
func (m *migration) observe() error {
	t := m.transfer
	path, err := t.session.Path()
	if err != nil {
		return err
	}
	if t.plan.sends == nil { // through a long round they would only take its cores
		m.startChecks()
	}
	o := m.outlook(path)
	o.Checks = m.checks()
	m.policy.Observe(o)
	t.sender.tracker.update(func(p *Progress) {
		m.checker.explainWait(p, m.policy.ShortOfCores())
		if p.BytesLeft = int64(o.Pages) * page.Size; m.policy.Brief() { // until then, the gauge knows better
			p.Freeze = m.policy.Freeze()
		}
	})
	return nil
}

func (m *migration) outlook(path policy.Path) policy.Outlook {
	t := m.transfer
	o := policy.Outlook{
		At: t.plan.made, Pages: t.plan.lacking, Bytes: t.plan.bytes() + t.plan.spliced + t.plan.later, Path: path, Link: t.flow.Status(), Busy: m.busy,
		Loaded: m.awaited() == nil,
		Early:  !t.loading, Scan: m.scan, Queued: t.flow.Queued().Total(),
	}
	o.Echo, o.Answered = t.session.Echo()
	return o
}

// whole returns what a plain copy of the desktop would send.
func (m *migration) whole() (bytes int64) {
	s := m.transfer.sender
	if s.mirror.Covers(protocol.Disk) {
		bytes += int64(s.mirror.Scanned()[protocol.Disk].Len()) * page.Size
	}
	if s.mirror.Covers(protocol.Memory) {
		bytes += s.source.Record.Spec.MemoryBytes
	}
	return bytes
}
