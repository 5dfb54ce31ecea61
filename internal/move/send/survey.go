package send

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// survey scans the desktop, and plans a move's next round. A long one leaves out the pages that keep changing.
func (m *migration) survey(ctx context.Context) (err error) {
	t, s := m.transfer, m.transfer.sender
	if t.session == nil && m.unsized() { // so the receiver can make its process meanwhile
		s.source.ScanSoon()
		return nil
	}
	if err := m.checkpoint(ctx); err != nil {
		return err
	}
	if m.policy.Phase() == policy.Sprinting {
		defer pace.Urgent()()
	}
	began := time.Now()
	if err := s.mirror.Scan(m.policy.Short()); err != nil {
		return err
	}
	m.scan = time.Since(began)
	last, all := t.plan, plan{made: time.Now(), todo: s.mirror.Lacking()}
	all.lacking = all.todo.Len()
	for v := range protocol.Volumes {
		if all.perPage[v] = t.spent[v].take(); !policy.Recent(all.made, last.made) || last.sends != nil || all.perPage[v] == 0 {
			if all.perPage[v], err = s.mirror.Price(ctx, v, all.todo[v], source.NoSplices); err != nil {
				return err
			}
		}
	}
	if t.plan = all; !policy.LongRound(all.bytes(), t.capacity()) {
		return nil
	}
	cold := all
	cold.sends = func(w policy.Warmth) bool { return w == (policy.Warmth{}) || !w.Hot(time.Now()) } // the clock is too slow to read for every page
	if last.made.IsZero() && t.flow.MayOutrun() {                                                   // each batch will leave out its own, while others are being sent
		t.plan = cold
		return nil
	}
	for v := range protocol.Volumes {
		cold.todo[v] = s.source.Select(v, all.todo[v], cold.sends)
		if hot := len(all.todo[v]) - len(cold.todo[v]); policy.LongRound(int64(hot)*page.Size, t.capacity()) { // they may well cost more than the others
			if cold.perPage[v], err = s.mirror.Price(ctx, v, cold.todo[v], source.NoSplices); err != nil {
				return err
			}
		}
	}
	if cold.later = max(all.bytes()-cold.bytes(), 0); policy.LongRound(cold.bytes(), t.capacity()) {
		t.plan = cold
		return t.countSplices(ctx)
	}
	return nil
}

// unsized reports whether the move may open its session before it has been sized. No scheduler asks for the size of one
// inside a site, or of an inquiry. Only on a fast link is the time that this saves worth a process that may have long to wait.
func (m *migration) unsized() bool {
	t, s := m.transfer, m.transfer.sender
	return s.mirror.Local() || !s.mirror.Known() && t.fast() && s.mover.inquiries.Tokens() >= 1
}

// watch scans a moving desktop through its long rounds. That shows which pages are hot, and refuses a runaway early.
func (m *migration) watch() (stop func()) {
	t := m.transfer
	if t.sender.source.Guest() == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(t.session.Context())
	g := source.Gauge{Harmless: policy.HarmlessPages(t.capacity())}
	price := int64(t.plan.perPage[protocol.Memory])
	var watching sync.WaitGroup
	watching.Go(func() {
		for began := time.Now(); clock.Sleep(ctx, policy.GaugeWindow) == nil; {
			if g.Rests(time.Since(began), t.flow.Status()) {
				g.Restart()
			} else if err := t.read(ctx, &g, price); ctx.Err() == nil {
				t.session.Fail(err)
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// read ends one of a gauge's windows. A page is taken to cost price until the gauge knows better.
func (t *transfer) read(ctx context.Context, g *source.Gauge, price int64) error {
	changed, window, err := g.Measure(ctx, t.sender.source)
	if err != nil || window == 0 {
		return err
	}
	status, pages := t.flow.Status(), int64(len(changed))
	path, _ := t.session.Path() // if the stream has broken, so has the session
	t.sender.tracker.update(func(p *Progress) {
		p.DirtyRate, p.Freeze = int64(float64(pages*page.Size)/window.Seconds()), policy.FreezeOnceConverged(pages, pages*cmp.Or(g.Typical(), price), path, status)
	})
	if err := g.Judge(pages, window, status.Ceiling); err != nil {
		return protocol.Refuse("%v", err)
	}
	return nil
}
