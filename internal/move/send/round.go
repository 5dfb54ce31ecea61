package send

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/session"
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
	spliced int64                     // bytes more that todo would take in a short round, which has no splices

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
	if round.Ahead && !t.flow.MayOutrun() {
		if release, ok := t.takeDense(); ok {
			defer release()
			round.Dense = true
		}
	}
	t.sender.log.Debug("a round begins", "pages", p.todo.Len(), "bytes", p.bytes(), "later", p.later, "ahead", round.Ahead, "dense", round.Dense, "share", pace.Share())
	if t.spliceRate(round.Long && !t.flow.MayOutrun()) != source.NoSplices {
		t.prepareSplices(ctx, round.Ahead)
	}
	r := &reader{transfer: t, round: round, paced: round.Long || !round.Short || p.todo.Len() > mostUnpaced, all: p.todo, unread: p.todo}
	defer r.close()
	for p.todo.Len() > 0 {
		if t.session.Slow() { // one at a time takes one core, and holds up a move that is asked for meanwhile the least
			if err := t.session.Flush(ctx); err != nil {
				return err
			}
		}
		if err := t.session.Room(ctx, max(session.EncodeAhead, len(r.ahead)), round.Reserve(t.flow.Status().Rate)); err != nil {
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
		if err := t.sendBatch(r); err != nil {
			t.session.Fail(err) // the mirror may be ahead of the stream
			return err
		}
	}
	return t.session.Flush(ctx)
}

// sendBatch does the part of the work that must be done in order, and leaves the encoding to another goroutine.
func (t *transfer) sendBatch(r *reader) error {
	awaited := t.goal.move != "" && !t.goal.ahead && t.loading // its user has little more to wait for
	if r.paced {
		defer pace.BeginFor(awaited).End()
	}
	b := r.next()
	if b.err != nil {
		return b.err
	}
	s, p, v, round := t.sender, &t.plan, b.volume, &b.round
	p.todo[v] = p.todo[v][b.planned:]
	nearEnd := !round.Ahead && t.nearEnd()
	roomy := round.Stored && !t.flow.Line().Slow() // so that whole pages cost less than diffs
	b.parcel.NoDiffs = b.parcel.NoDiffs || roomy && s.mirror.Local()
	s.mirror.Take(b.parcel, t.spliceRate(round.Long && !round.Stored))
	if s.mirror.TakeBased(b.based); round.Ahead {
		s.source.NoteAhead(b.parcel)
	}
	if round.Ahead && t.goal.first {
		s.source.RememberBased(b.based)
	}
	// Such a move waits for cores. Inside a site no standby will need its pages, and otherwise Source.Leave stores them.
	goal, needless := t.goal, roomy && r.paced && !round.Ahead && (s.mirror.Local() || v == protocol.Memory)
	remember := sync.OnceFunc(func() {
		if !needless {
			s.remember(goal, b.parcel)
		}
	})
	if !round.Stored {
		defer remember() // while it is encoded, and before the next looks for splices
	}

	pages := len(b.parcel.Pages()) + len(b.based)
	bytes := int64(float64(pages) * p.perPage[v])
	if round.Ahead {
		s.refresh.Sent(bytes)
		s.churn.sent += bytes
		bytes = int64(float64(b.planned) * p.perPage[v]) // only a move still has to send the pages that have turned out to be hot
	}
	t.flow.Revise(-bytes)
	p.lacking -= pages
	load, lacking := nearEnd && !t.loading, p.lacking
	t.loading = t.loading || load
	send, effort := t.session.Send, round.Effort(p.bytes())
	if round.Dense && !round.Stored && codec.Repays(b.parcel.Pages()) {
		s.log.Debug("a batch is dense", "pages", len(b.parcel.Pages()))
		send, effort = t.session.SendSlow, policy.Dense
	}
	return send(func(seq uint64) []byte {
		if r.paced {
			defer pace.BeginFor(awaited).End()
		}
		st := protocol.Step{Seq: seq, Load: load, Batches: s.mover.encoder.batches(b, effort)}
		frame := st.Frame()
		for _, encoded := range st.Batches {
			page.Return(encoded.Data)
		}
		if round.Stored {
			remember()
		}
		t.session.Go(func() {
			remember()
			b.parcel.Release()
		})
		t.flow.Revise(int64(len(frame)))
		t.spent[v].add(pages, len(frame))
		s.tracker.sent(len(frame), lacking)
		return frame
	})
}

// remember lets the shadow follow the desktop's first goal.
func (s *sender) remember(g goal, p *source.Parcel) {
	if g.first {
		s.source.Remember(p, g.move != "")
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
