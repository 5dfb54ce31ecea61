package send

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	// While a pause must wait, sprints are this far apart, and further by a little of the attempt's age.
	sprintGap = 20 * time.Millisecond

	// stepPages keeps a step well within a message and a frame, and lets one travel while the next is encoded.
	stepPages = 1536
)

// sprint sends rounds that wait for no answer, and reports whether a lull has come. If not, the stream must take over.
//
// A sprint travels as the last delta will. So it keeps that delta small, and its answer shows
// how long that would take now, behind whatever queues on the link and at the receiver.
func (t *transfer) sprint(ctx context.Context, prepared <-chan struct{}) (bool, error) {
	f, first := &t.forecast, time.Now()
	if t.outpaced { // the pause follows a round that the receiver has applied
		return chans.Closed(prepared) && t.session.settled() && f.lull(t.waited()), nil
	}
	t.sprinting = true
	t.session.echoes.forget()
	defer func() { t.sprinting = false }()
	var before time.Duration // the work of the last sprint, if this one follows at once
	var changed int64        // bytes, since the first
	for ctx.Err() == nil && f.nearlyFits() && !t.outpaced {
		waited := t.waited()
		calm := chans.Closed(prepared) && f.calm(waited)
		if calm && f.lull(waited) && f.spent(before) {
			return true, nil
		}
		t.want()
		t.beginRound()
		began := time.Now()
		sent, err := t.rush(ctx, nil)
		if err != nil {
			return false, err
		}
		t.keepAll(sent.memory)
		busy := time.Since(began)
		next := t.clear.Add(-busy) // so that the next is encoded as this one leaves
		if before = f.work(); !calm {
			before, next = 0, later(next, t.plan.made.Add(sprintGap+time.Since(t.opened)/32))
		}
		if err := clock.Sleep(t.session.ctx, time.Until(next)); err != nil {
			return false, err
		}
		began = time.Now()
		if err := errors.Join(t.survey(t.session.ctx), t.observe()); err != nil {
			return false, err
		}
		f.busy, changed = busy+time.Since(began), changed+f.bytes
		t.outpaced = f.outpaced(changed, time.Since(first))
	}
	return false, nil
}

// waited returns how long the move has looked for a lull.
func (t *transfer) waited() time.Duration { return t.sought + time.Since(t.opened) }

// A shipment is what one call of rush has sent.
type shipment struct {
	memory       []*parcel
	pages, bytes int
}

// rush sends all that the receiver lacked at the last scan. Any seal goes
// on the last step, and is asked for once every page has been read.
func (t *transfer) rush(ctx context.Context, seal func(pages int) *protocol.Seal) (sent shipment, err error) {
	parts := cut(t.differences(&t.theirs))
	for i, part := range parts {
		st := protocol.Step{Urgent: true}
		for v := range protocol.Volumes {
			if len(part[v]) == 0 {
				continue
			}
			b, err := t.encodeNow(v, part[v], &sent)
			if err != nil {
				t.session.cancel(err) // the mirror may be ahead of the stream
				return sent, err
			}
			st.Batches = append(st.Batches, b)
		}
		if i == len(parts)-1 && seal != nil {
			st.Seal = seal(sent.pages)
		}
		if err := t.dispatch(ctx, st, len(part[protocol.Disk])+len(part[protocol.Memory])); err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// cut shares pages out among steps, in order. Even with no pages there is one.
func cut(todo [protocol.Volumes][]page.Number) (parts [][protocol.Volumes][]page.Number) {
	for len(parts) == 0 || len(todo[protocol.Disk])+len(todo[protocol.Memory]) > 0 {
		var part [protocol.Volumes][]page.Number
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
	p, err := t.take(v, numbers)
	if err != nil {
		return protocol.Batch{}, err
	}
	data := codec.Encode(nil, p.pages, codec.Urgent)
	t.spent[v].add(len(numbers), len(data))
	t.update(func(p *Progress) { p.BytesLeft, p.BytesSent = 0, p.BytesSent+int64(len(data)) })
	if sent.pages, sent.bytes = sent.pages+len(numbers), sent.bytes+len(data); v == protocol.Memory {
		sent.memory = append(sent.memory, p)
	} else {
		p.release()
	}
	return protocol.Batch{Volume: v, Data: data}, nil
}

// dispatch numbers a step, and sends it as datagrams with parity. Inside a site, where nothing is lost, the stream is quicker.
func (t *transfer) dispatch(ctx context.Context, st protocol.Step, pages int) error {
	st.Seq = t.session.seq + 1
	t.session.skip(st)
	work := time.Duration(pages) * pageWork / 2 // the receiver's half
	if t.to.site == t.Self.Site() {
		t.session.echoes.expect(echo{seq: st.Seq, due: time.Now().Add(work)})
		return t.session.catchUp()
	}
	to, payload, rate := t.keeper, wire.Append(nil, protocol.Express{Desktop: t.record.Name, Session: t.id, Step: st}), t.capacity()
	send := func(spare bool) {
		if err := t.Express(ctx, to, payload, wan.Pacing{Rate: int(rate), Spare: spare}); err != nil && ctx.Err() == nil {
			t.log.Warn("cannot send datagrams", "error", err)
		}
	}
	leaves := later(t.clear, time.Now())
	t.clear = leaves.Add(wan.BurstLoad(len(payload), int(rate)))
	t.session.echoes.expect(echo{st.Seq, leaves.Add(onLink(int64(len(payload)), rate) + work), func() { send(true) }})
	t.session.workers.Go(func() { send(st.Seal != nil) })
	return nil
}

func (t *transfer) keepAll(sent []*parcel) {
	for _, p := range sent {
		t.remember(protocol.Memory, p)
		p.release()
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
