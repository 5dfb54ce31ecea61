package send

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A node whose share for bulk work is below busyBelow sends batches of at most busyBatch pages. A thread that is
// starved while it copies megabytes holds up Go's collector, and with that the whole daemon.
const busyBelow, busyBatch = 2, 256

// mostUnpaced is the most pages of a short round that does not give way to desktops. Such a round is near a move's pause,
// and must keep up with its desktop. On a fast link a much larger one is short too.
const mostUnpaced = 4096

// A plan is one round's work.
type plan struct {
	made    time.Time
	todo    source.Pages
	perPage [protocol.Volumes]float64 // bytes on the link
	lacking int                       // pages, with those that wait
	later   int64                     // bytes on the link, for those that wait

	// sends says which pages go in a long round. It is nil in a short one, which sends all.
	sends func(policy.Warmth) bool
}

func (p *plan) bytes() (bytes int64) {
	for v, numbers := range p.todo {
		bytes += int64(float64(len(numbers)) * p.perPage[v])
	}
	return bytes
}

// sendRound sends what is planned, unless ctx ends first. The session then stays open.
func (t *transfer) sendRound(ctx context.Context, round policy.Round) error {
	p := &t.plan
	round.Long, round.Memory = p.sends != nil, t.sender.source.Record.Spec.MemoryBytes
	paced := round.Long || !round.Short || p.todo.Len() > mostUnpaced
	if round.Ahead {
		if release, ok := t.takeDense(); ok {
			defer release()
			round.Dense = true
		}
	}
	t.sender.log.Debug("a round begins", "pages", p.todo.Len(), "bytes", p.bytes(), "later", p.later, "ahead", round.Ahead, "dense", round.Dense)
	for v := range protocol.Volumes {
		for len(p.todo[v]) > 0 {
			if t.session.Slow() { // one at a time takes one core, and holds up a move that is asked for meanwhile the least
				if err := t.session.Flush(ctx); err != nil {
					return err
				}
			}
			if err := t.session.Room(ctx, round.Reserve(t.flow.Status().Rate)); err != nil {
				return err
			}
			if round.Long { // pages that wait for the link in a batch only grow stale there
				if err := t.queue(ctx, granted); err != nil {
					return err
				}
			}
			if err := context.Cause(ctx); err != nil {
				return err
			}
			round.Capacity = t.capacity()
			n := min(len(p.todo[v]), round.Batch(p.perPage[v]))
			if paced && pace.Share() < busyBelow {
				n = min(n, busyBatch)
			}
			numbers := p.todo[v][:n:n]
			p.todo[v] = p.todo[v][n:]
			if err := t.sendBatch(v, numbers, &round, paced); err != nil {
				t.session.Fail(err) // the mirror may be ahead of the stream
				return err
			}
		}
	}
	return t.session.Flush(ctx)
}

func (t *transfer) sendBatch(v protocol.Volume, numbers []page.Number, round *policy.Round, paced bool) error {
	s, p := t.sender, &t.plan
	if paced {
		defer pace.Begin().End()
	}
	planned, own := len(numbers), numbers
	var based []codec.Page
	if round.Long {
		numbers = s.source.Select(v, numbers, p.sends) // more is known of them than when the round began
		if own = numbers; v == protocol.Memory {
			based, own = s.mirror.Based(numbers)
		}
	}
	nearEnd := !round.Ahead && t.nearEnd()
	parcel, err := s.mirror.Take(t.session.Context(), v, own, round.Long && (s.source.Indexed() || !nearEnd))
	if err != nil {
		return err
	}
	if s.mirror.TakeBased(based); round.Ahead {
		s.source.NoteAhead(parcel)
	}
	remembered := make(chan struct{})
	defer close(remembered)
	defer t.remember(parcel) // while it is encoded

	if !round.Ahead { // a move still has to send the pages that have turned out to be hot
		planned = len(numbers)
	}
	t.flow.Revise(-int64(float64(planned) * p.perPage[v]))
	if round.Ahead {
		bytes := int64(float64(len(numbers)) * p.perPage[v])
		s.refresh.Sent(bytes)
		s.churn.sent += bytes
	}
	p.lacking -= len(numbers)
	load, lacking, effort, rate := nearEnd && !t.loading, p.lacking, round.Effort(p.bytes()), round.Capacity
	t.loading = t.loading || load
	send := t.session.Send
	if round.Dense && codec.Repays(parcel.Pages()) {
		s.log.Debug("a batch is dense", "pages", len(own))
		send, effort = t.session.SendSlow, policy.Dense
	}
	return send(func(seq uint64) []byte {
		if paced {
			defer pace.Begin().End()
		}
		st := protocol.Step{Seq: seq, Load: load, Batches: []protocol.Batch{{Volume: v, Data: s.mover.encoder.encode(parcel.Pages(), rate, effort)}}}
		if len(based) > 0 { // second, since the others may refer to what these replace
			st.Batches = append(st.Batches, protocol.Batch{Volume: v, Data: codec.Encode(nil, based, codec.Fast)})
		}
		frame := protocol.Frames.Frame(st)
		t.session.Go(func() {
			<-remembered
			parcel.Release()
		})
		t.flow.Revise(int64(len(frame)))
		t.spent[v].add(len(numbers), len(frame))
		s.tracker.sent(len(frame), lacking)
		return frame
	})
}

// remember lets the shadow follow the desktop's first goal.
func (t *transfer) remember(p *source.Parcel) {
	if t.goal.first {
		t.sender.source.Remember(p, t.goal.move != "")
	}
}

func (t *transfer) nearEnd() bool {
	return policy.NearEnd(t.plan.bytes()+t.plan.later, t.sender.source.Record.Spec.MemoryBytes, t.capacity())
}

// A tally counts what a round's batches have cost. It is safe for concurrent use.
type tally struct{ pages, bytes atomic.Int64 }

func (t *tally) add(pages, bytes int) {
	t.pages.Add(int64(pages))
	t.bytes.Add(int64(bytes))
}

// take returns the bytes for each page, and starts again.
func (t *tally) take() float64 { return float64(t.bytes.Swap(0)) / float64(max(t.pages.Swap(0), 1)) }
