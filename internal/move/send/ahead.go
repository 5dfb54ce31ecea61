package send

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// copyAhead looks at the desktop, and refreshes the standby if that is due. It returns errReplan if turn ends first, or the next look comes.
func (t *transfer) copyAhead(ctx, turn context.Context) error {
	s := t.sender
	first := s.refresh.AtFirstLooks() // which are not put off, since nothing is known of the desktop's churn without them
	if !first && t.givesWay() {
		return nil
	}
	need, due, err := t.look(ctx)
	if err == nil {
		if s.mirror.Known() {
			t.goAhead(s.reading.Load().lacks)
		}
		wasThin := s.thin
		if s.thin = policy.Thin(policy.Amount{Pages: t.plan.todo.Len(), Bytes: t.plan.bytes()}, t.capacity()); (first || s.thin && !wasThin) && t.givesWay() {
			return nil
		}
		need, due = t.orCheckpoint(need, due)
		need, due, err = t.orRenewal(ctx, need, due)
	}
	if err != nil || !due && t.session == nil {
		return err
	}
	if err := t.deliver(ctx, turn, need, s.refresh.NextLook()); err != nil {
		return err
	}
	s.renewalNext = t.goal.duty.on() && !t.renewing && !time.Now().Before(s.cover.plan().Due(false))
	lacking := s.mirror.Lacking()
	s.noteLag(t.plan.made, lacking.Len())
	if r := s.reading.Load(); r != nil && !t.renewing {
		t.goAhead(r.lacks - need.Bytes)
	}
	return nil
}

// deliver bids for the link, and sends what is planned in one session. It returns errReplan if turn ends first, or the next look comes.
func (t *transfer) deliver(ctx, turn context.Context, need policy.Need, next time.Time) error {
	s, blocks := t.sender, len(t.plan.todo[protocol.Disk])
	look, cancel := t.untilLook(turn, next)
	defer cancel()
	t.want(need)
	if t.session == nil {
		if err := t.queue(look, granted); err != nil {
			if t.goal.duty.on() {
				s.cover.waited(s.to, t.flow.Status())
			}
			return err
		}
		if exact, err := t.connect(ctx, turn, false); err != nil {
			return err
		} else if !exact {
			return errReplan
		}
	}
	if err := t.sendRound(look, policy.Round{Ahead: true}); err != nil {
		return err
	}
	if t.renewing {
		if err := t.converge(blocks); err != nil {
			return err
		}
	}
	if err := t.checkpoint(look); err != nil {
		return err
	}
	t.want(policy.Need{Class: policy.AheadClass, Worth: need.Worth, Spare: need.Spare})
	if err := t.sendCovered(turn); err != nil {
		return err
	}
	if t.session.Part() {
		s.refresh.Confirmed(time.Now())
	}
	return nil
}

// givesWay reports whether copying ahead should leave the node's cores to moves for now.
func (t *transfer) givesWay() bool {
	s := t.sender
	return s.putOff.Waits(time.Now(), t.session == nil && (s.mover.rushed() || s.thin && pace.Pressed()), mostPutOff)
}

// look scans the desktop, and plans a round of the pages that the policy chooses.
func (t *transfer) look(ctx context.Context) (need policy.Need, due bool, err error) {
	s := t.sender
	if err := s.mover.looks.Acquire(ctx, 1); err != nil {
		return need, false, err
	}
	defer s.mover.looks.Release(1)
	defer pace.Begin().End()
	if err := s.mirror.Scan(false); err != nil {
		return need, false, err
	}
	now, lacking := time.Now(), s.mirror.Lacking()
	s.noteLag(now, lacking.Len())
	s.refresh.Look(now, t.goal.prospect)
	if t.plan = (plan{made: now}); !s.mirror.Known() {
		return s.refresh.Inquiry(), true, nil
	}
	s.pricesHold()
	if t.goal.prospect.Reboots {
		lacking[protocol.Memory] = nil
	}
	var lack policy.Lack
	var bytes [policy.Fleeting][protocol.Volumes]float64
	for tier, pages := range t.tiers(lacking) {
		for v, numbers := range pages {
			price := &s.prices[tier][v]
			if !price.Holds(now, len(numbers)) {
				*price = policy.Price{Pages: len(numbers), At: now}
				if price.PerPage, err = t.price(ctx, protocol.Volume(v), numbers); err != nil {
					return need, false, err
				}
			}
			bytes[tier][v] = price.PerPage * float64(len(numbers))
			lack[tier].Pages, lack[tier].Bytes = lack[tier].Pages+len(numbers), lack[tier].Bytes+int64(bytes[tier][v])
		}
	}
	s.reading.Store(s.churn.read(now, lack, s.refresh.Scale))
	bid, due := s.refresh.Bid(lack)
	t.plan.lacking, t.plan.sends = lacking.Len(), func(w policy.Warmth) bool { return s.tierOf(w) <= bid.Through }
	for v := range protocol.Volumes {
		t.plan.todo[v] = s.source.Select(v, lacking[v], t.plan.sends)
		for tier := range bid.Through + 1 {
			t.plan.perPage[v] += bytes[tier][v] / float64(max(len(t.plan.todo[v]), 1))
		}
	}
	return bid.Need, due, nil
}

// tiers sorts pages by their chance of lasting, and leaves out those that are not worth copying ahead.
func (t *transfer) tiers(pages source.Pages) (tiers [policy.Fleeting]source.Pages) {
	for v := range protocol.Volumes {
		t.sender.source.Warmths(v, pages[v], func(n page.Number, w policy.Warmth) {
			if tier := t.sender.tierOf(w); tier < policy.Fleeting {
				tiers[tier][v] = append(tiers[tier][v], n)
			}
		})
	}
	return tiers
}
