package send

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A node begins at most so many first copies a second. Each makes a standby on three nodes.
const firstCopiesEachSecond = 4

// A duty is a sender's part in its desktop's off-site copy. The zero duty is none.
type duty struct {
	goal    time.Duration // as in policy.Offsite
	first   bool          // there is no copy
	untried bool          // the site has nothing of the disk, and another would do
	after   time.Time     // a move has the desktop to itself until then

	handedOver time.Time // as in policy.Offsite, so that a change wakes the sender
}

func (d duty) on() bool { return d.goal > 0 }

// renewalWait returns how long the sender may rest, given how long its standby alone would let it.
func (s *sender) renewalWait(g goal, standby time.Duration) time.Duration {
	if !g.duty.on() {
		return standby
	}
	wait := time.Until(s.cover.plan().NextLook(s.looked))
	if g.duty.after.After(s.looked) {
		wait = time.Until(g.duty.after)
	}
	if s.renewalNext {
		wait = 0
	} else if !s.to.diskOnly {
		wait = min(wait, standby)
	}
	return max(wait, policy.ShortestLook/4)
}

// awaitRenewal reports whether a sender of the disk alone may have work, once it is its turn at this node.
func (t *transfer) awaitRenewal(ctx context.Context) bool {
	s, plan := t.sender, t.sender.cover.plan()
	if s.looked.Before(plan.Due(true)) || s.looked.Before(t.goal.duty.after) {
		return false
	}
	for s.putOff.Waits(time.Now(), s.mover.rushed() || plan.None && pace.Pressed(), min(mostPutOff, plan.RetryWithin())) {
		if clock.Sleep(ctx, policy.ShortestLook) != nil {
			return false
		}
	}
	return !plan.None || s.mover.firstCopies.Wait(ctx) == nil
}

// shutOut reports whether another of the desktop's senders has the one session that the site's keeper allows it, as a late move may for hours.
func (s *sender) shutOut() bool {
	s.mover.mu.Lock()
	defer s.mover.mu.Unlock()
	if d := s.mover.desktops[s.cover.name]; d != nil {
		for to, other := range d.senders {
			if other != s && to.site == s.to.site && other.inSession.Load() {
				return true
			}
		}
	}
	return false
}

// renew is copyAhead for the disk alone.
func (t *transfer) renew(ctx, turn context.Context) error {
	s := t.sender
	if s.shutOut() { // so a grant would only leave the link idle
		return nil
	}
	if err := s.mirror.Scan(false); err != nil {
		return err
	}
	need, due, err := t.orRenewal(ctx, policy.Need{}, false)
	if err != nil || !due {
		return err
	}
	plan := s.cover.plan()
	next, choosy := plan.NextLook(time.Now()), t.goal.duty.untried && t.session == nil
	if choosy {
		next = time.Now().Add(plan.BusyAfter())
	}
	err = t.deliver(ctx, turn, need, next)
	if choosy && t.session == nil && errors.Is(err, errReplan) && t.flow.Queued().Far > plan.BusyAfter()/2 {
		return protocol.Refuse("the link of %s has no time for another off-site copy", s.to.site)
	}
	return err
}

// orRenewal returns the need that it is given, unless the off-site copy is due and outbids that. Then it plans a round of all that the disk lacks.
func (t *transfer) orRenewal(ctx context.Context, other policy.Need, otherDue bool) (_ policy.Need, due bool, err error) {
	s, now, schedule := t.sender, time.Now(), t.sender.cover.plan()
	// A renewal that has lost the link must bid again, or the standby would wait behind it at its low rank.
	begun, turn := t.renewing && t.session != nil && granted(t.flow.Status()), s.renewalNext
	s.renewalNext = false
	if t.renewing = false; !t.goal.duty.on() || !begun && now.Before(schedule.Due(true)) {
		return other, otherDue, nil
	}
	round := plan{made: now, sends: func(policy.Warmth) bool { return true }}
	bytes := int64(policy.InquiryBytes)
	if s.mirror.Known() {
		blocks := s.mirror.LackingOf(protocol.Disk)
		if round.perPage[protocol.Disk], err = s.mirror.Price(ctx, protocol.Disk, blocks, t.spliceRate(true)); err != nil {
			return other, false, err
		}
		round.todo[protocol.Disk], round.lacking = blocks, len(blocks)
		bytes = max(round.bytes(), int64(len(blocks)))
	}
	need, due := schedule.Need(now, bytes)
	if !begun && (!due || otherDue && other.Outbids(need) && !turn) {
		return other, otherDue, nil
	}
	t.plan, t.levelling, t.renewing = round, true, true
	return need, true, nil
}

// untilLook returns a context that ends with errReplan at the next look. A renewal goes on for as long as it has the link,
// since a disk that keeps changing would otherwise be sent from its start for ever.
func (t *transfer) untilLook(turn context.Context, next time.Time) (context.Context, func()) {
	if !t.renewing {
		return context.WithDeadlineCause(turn, next, errReplan)
	}
	look, cancel := context.WithCancelCause(turn)
	var watching sync.WaitGroup
	watching.Go(func() {
		for wait := time.Until(next); clock.Sleep(look, wait) == nil && granted(t.flow.Status()); {
			wait = policy.ShortestLook
		}
		cancel(errReplan)
	})
	return look, func() {
		cancel(nil)
		watching.Wait()
	}
}

// converge follows a renewal's round of so many blocks. It returns errReplan if another round would bring the checkpoint nearer.
func (t *transfer) converge(sent int) error {
	if err := t.sender.mirror.ScanDisk(); err != nil {
		return err
	}
	if left := t.sender.mirror.BlocksLacking(); left >= policy.CheckpointBatch && left < sent-sent/8 {
		return errReplan
	}
	return nil
}
