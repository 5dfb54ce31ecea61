package send

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// stepPages keeps a step well within a message and a frame, and lets one travel while the next is encoded.
const stepPages = 1536

// sprint sends a round that waits for no answer, and then waits until the next should be planned.
func (m *migration) sprint() error {
	t := m.transfer
	t.sender.source.Hurry(true)
	m.want()
	if !m.policy.Spares() {
		t.sender.tracker.round(t.plan.lacking)
		began := time.Now()
		if err := m.sendSprint(); err != nil {
			return err
		}
		m.encoding = time.Since(began)
	}
	if m.busy = m.encoding; m.policy.Near() {
		t.session.Linger(policy.AnswerBy(time.Now()))
	}
	return m.restUntil(m.policy.Sprinted(time.Now(), m.gone, m.busy))
}

// restUntil waits for the time of the next sprint, or until something has come that the pause was waiting for.
func (m *migration) restUntil(next time.Time) error {
	session := m.transfer.session
	ctx := session.Context()
	if err := clock.Sleep(ctx, time.Until(m.gone.Add(-m.busy))); err != nil {
		return err
	}
	var awaited <-chan struct{}
	switch a := m.attempt; {
	case a == nil:
	case !m.prepared:
		awaited = a.prepared
	case !m.policy.Answered:
		awaited = session.Answered()
	}
	select {
	case <-time.After(time.Until(next)):
	case <-awaited:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

func (m *migration) sendSprint() error {
	defer pace.Urgent()()
	if m.policy.Warns() {
		m.hush()
	}
	sent, err := m.rush(m.policy.Warns(), nil)
	if err == nil {
		m.transfer.keep(sent)
	}
	return err
}

// hush holds the node's bulk work back for the rest of the attempt, or for a moment, if the receiver is near.
func (m *migration) hush() {
	if m.policy.Near() {
		context.AfterFunc(m.attempt.live, pace.Hush())
	}
}

// A shipment is what one call of rush has sent.
type shipment struct {
	parcels      []*source.Parcel
	pages, bytes int
}

// keep ends the use of a shipment, once there is time for that.
func (t *transfer) keep(sent shipment) {
	for _, p := range sent.parcels {
		t.sender.remember(t.goal, p)
		p.Release()
	}
}

// rush sends all that the receiver lacked at the last scan. Any seal goes
// on the last step, and is asked for once every page has been read.
func (m *migration) rush(hush bool, seal func(pages int) *protocol.Seal) (sent shipment, err error) {
	t := m.transfer
	parts := cut(t.sender.mirror.Lacking())
	for i, part := range parts {
		st := protocol.Step{Urgent: true, Hush: hush && i == 0}
		for v := range protocol.Volumes {
			if len(part[v]) == 0 {
				continue
			}
			b, err := t.encodeNow(v, part[v], &sent)
			if err != nil {
				t.session.Fail(err) // the mirror may be ahead of the stream
				return sent, err
			}
			st.Batches = append(st.Batches, b)
		}
		if i == len(parts)-1 && seal != nil {
			st.Seal = seal(sent.pages)
		}
		if err := m.dispatch(t.session.Skip(st), part.Len()); err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// cut shares pages out among steps, in order. Even with no pages there is one.
func cut(todo source.Pages) (parts []source.Pages) {
	for len(parts) == 0 || todo.Len() > 0 {
		var part source.Pages
		room := stepPages
		for v, numbers := range todo {
			n := min(len(numbers), room)
			part[v], todo[v], room = numbers[:n], numbers[n:], room-n
		}
		parts = append(parts, part)
	}
	return parts
}

func (t *transfer) encodeNow(v protocol.Volume, numbers []page.Number, sent *shipment) (protocol.Batch, error) {
	p, err := t.sender.source.Read(t.session.Context(), v, numbers)
	if err != nil {
		return protocol.Batch{}, err
	}
	t.sender.mirror.Take(p, source.NoSplices)
	level := codec.Urgent
	if t.fast() {
		level = codec.Quick
	}
	data := codec.Encode(nil, p.Pages(), level)
	t.spent[v].add(len(numbers), len(data))
	t.sender.tracker.sent(len(data), 0)
	sent.parcels, sent.pages, sent.bytes = append(sent.parcels, p), sent.pages+len(numbers), sent.bytes+len(data)
	return protocol.Batch{Volume: v, Data: data}, nil
}

// dispatch sends a step as datagrams with parity. Inside a site, where nothing is lost, the stream is quicker.
func (m *migration) dispatch(st protocol.Step, pages int) error {
	t, s, live := m.transfer, m.transfer.sender, m.transfer.session.Context()
	if m.policy.Phase() == policy.Paused { // an earlier sprint is of use to the next attempt too
		live = m.attempt.live
	}
	leaves, work := time.Now(), policy.ReceiverWork(pages)
	if s.to.site == s.mover.cfg.Self.Site() {
		t.session.Expect(st.Seq, leaves.Add(work), nil)
		return t.session.CatchUp()
	}
	to, err := s.route.Keeper()
	if err != nil {
		return err
	}
	payload, rate := wire.Append(nil, protocol.Express{Desktop: s.source.Record.Name, Session: t.id, Step: st}), t.capacity()
	send := func(spare bool) {
		if err := s.mover.cfg.Express(live, to, payload, wan.Pacing{Rate: int(rate), Spare: spare}); err != nil && live.Err() == nil {
			s.log.Warn("cannot send datagrams", "error", err)
		}
	}
	if m.gone.After(leaves) {
		leaves = m.gone
	}
	m.gone = leaves.Add(wan.BurstLoad(len(payload), int(rate)))
	t.session.Expect(st.Seq, leaves.Add(policy.OnLink(int64(len(payload)), rate)+work), func() { send(true) })
	t.session.Go(func() { send(st.Seal != nil) })
	return nil
}
