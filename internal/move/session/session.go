// Package session is the sending end of conversations with receivers: finding a desktop's keeper, and the steps on the stream to it.
package session

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (

	// EncodeAhead is how many steps may be encoded while one is being written.
	EncodeAhead = 2

	// mostQueued bounds the steps that wait to be written, however small they are.
	mostQueued = 64

	// slowFactor allows for the slowest step, which takes about protocol.SilentAtMost, on a receiver that has since become busy.
	slowFactor = 4

	// partWithin bounds the goodbye, which only saves the next session a new stream.
	partWithin = 2 * time.Second
)

// A Session is the sending end of one conversation with a receiver.
type Session struct {
	streams *Streams
	stream  *stream
	flow    *uplink.Flow
	ctx     context.Context // ends with the session
	cancel  context.CancelCauseFunc
	detach  func() bool // keeps the stream open past that
	answers chan any
	working chan struct{}      // the receiver has said so
	queue   chan func() []byte // gives each step's frame, once it is encoded
	news    chan struct{}      // a step has been encoded, written or applied
	loaded  chan struct{}      // closed once the receiver has loaded the memory
	workers sync.WaitGroup
	seq     uint64
	skipped []protocol.Step // numbered, and not yet on the stream
	echoes  echoes
	offer   atomic.Pointer[protocol.Offer]

	mu       sync.Mutex
	written  uint64 // the last step that has been, whole
	acked    uint64
	slow     uint64 // the last step that is slow to encode and to decode
	encoding int    // steps
	backlog  int    // bytes that are encoded, and not yet written
	hung     *time.Timer
}

func newSession(ctx context.Context, streams *Streams, st *stream, flow *uplink.Flow) *Session {
	s := &Session{streams: streams, stream: st, flow: flow, answers: make(chan any, 1), working: make(chan struct{}, 1), queue: make(chan func() []byte, mostQueued), news: make(chan struct{}, 1), loaded: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.detach = context.AfterFunc(s.ctx, func() { st.Close() })
	s.hung = time.AfterFunc(time.Hour, func() { s.cancel(fmt.Errorf("%s does not answer", st.to)) })
	s.hung.Stop()
	s.workers.Go(func() { s.Fail(s.read()) })
	s.workers.Go(func() { s.Fail(s.write()) })
	return s
}

// Context returns one that ends with the session.
func (s *Session) Context() context.Context { return s.ctx }

// Loaded returns a channel that is closed once the receiver has loaded the memory.
func (s *Session) Loaded() <-chan struct{} { return s.loaded }

// Version returns that of the protocol which both ends speak.
func (s *Session) Version() int { return s.stream.Version() }

// Go runs work that Close waits for.
func (s *Session) Go(work func()) { s.workers.Go(work) }

// Path returns what the stream has measured.
func (s *Session) Path() (policy.Path, error) {
	stats, err := s.stream.Stats()
	if err != nil {
		err = cmp.Or(context.Cause(s.ctx), err)
	}
	return policy.Path(stats), err
}

// Fail ends the session, unless err is nil.
func (s *Session) Fail(err error) {
	if err != nil {
		s.cancel(err)
	}
}

// Close ends the session, if it has not ended.
func (s *Session) Close() {
	s.cancel(nil)
	s.workers.Wait()
	s.hung.Stop()
}

// Part says goodbye and closes the session. It reports whether the receiver has applied all that was sent.
func (s *Session) Part() bool {
	defer s.Close()
	ctx, cancel := context.WithTimeout(s.ctx, partWithin)
	defer cancel()
	if s.Flush(ctx) != nil || s.Slow() && s.Settle() != nil {
		return false
	}
	answer, _ := s.ask(protocol.Bye{})
	if answer != any(protocol.Farewell{}) {
		return false
	}
	s.recycle()
	return true
}

// recycle closes a session that the receiver has ended, and keeps its stream for another.
func (s *Session) recycle() {
	reusable := s.detach()
	if s.Close(); reusable {
		s.streams.put(s.stream)
	}
}

func (s *Session) read() error {
	for {
		frame, err := protocol.Frames.ReadFrame(s.stream)
		switch frame := frame.(type) {
		case nil:
			return fmt.Errorf("read from %s: %w", s.stream.to, err)
		case protocol.Refusal:
			return frame
		case protocol.Applied:
			s.note(frame)
		case protocol.Offer:
			s.offer.Store(&frame)
		case protocol.Working:
			s.reassured()
		case protocol.Missed:
			if resend := s.echoes.resender(frame.Seq); resend != nil {
				s.workers.Go(resend)
			}
		case protocol.Loaded:
			if !chans.Closed(s.loaded) {
				close(s.loaded)
			}
		default:
			select {
			case s.answers <- frame:
			case <-s.ctx.Done():
			}
			switch frame.(type) {
			case protocol.Redirect, protocol.Farewell:
				return nil
			}
		}
	}
}

func (s *Session) note(a protocol.Applied) {
	s.echoes.hear(a.Seq, time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acked = a.Seq
	chans.Signal(s.news)
	s.waitAfresh()
}

func (s *Session) reassured() {
	chans.Signal(s.working)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitAfresh()
}

// waitAfresh follows a word from the receiver. It needs the lock.
func (s *Session) waitAfresh() {
	if s.hung.Stop(); s.acked < s.written {
		s.hung.Reset(s.patience())
	}
}

// patience returns how long the receiver may take over its next step. It needs the lock.
func (s *Session) patience() time.Duration {
	if s.acked < s.slow {
		return slowFactor * protocol.SilentAtMost
	}
	return protocol.SilentAtMost
}

func (s *Session) write() error {
	for seq := uint64(1); ; seq++ {
		var encoded func() []byte
		select {
		case encoded = <-s.queue:
		case <-s.ctx.Done():
			return nil
		}
		frame := encoded()
		if err := s.flow.Write(s.ctx, s.stream.Conn, frame); err != nil {
			return fmt.Errorf("write to %s: %w", s.stream.to, err)
		}
		s.mu.Lock()
		s.backlog -= len(frame)
		if s.written = seq; s.acked == seq-1 {
			s.hung.Reset(s.patience())
		}
		s.mu.Unlock()
		page.Return(frame)
		chans.Signal(s.news)
	}
}

// Skip numbers a step that goes by another way. The stream makes sure of it before it carries anything else.
func (s *Session) Skip(st protocol.Step) protocol.Step {
	s.seq++
	st.Seq = s.seq
	s.skipped = append(s.skipped, st)
	return st
}

// Expect times the answer to a skipped step, which would come at due if the path had no length and no queue.
// Unless resend is nil, it is called at most once, if the receiver misses the step.
func (s *Session) Expect(seq uint64, due time.Time, resend func()) {
	s.echoes.expect(echo{seq, due, resend})
}

// Echo returns the latest round trip of an expected answer, or the wait for one that is later still, and whether any has come.
func (s *Session) Echo() (trip time.Duration, answered bool) { return s.echoes.trip(time.Now()) }

// Answered returns a channel that is closed once Echo reports an answer.
func (s *Session) Answered() <-chan struct{} { return s.echoes.first() }

// CatchUp queues the skipped steps, or just the numbers of those that the receiver has applied by their turn.
func (s *Session) CatchUp() error {
	for len(s.skipped) > 0 {
		st := s.skipped[0]
		s.skipped = s.skipped[1:]
		s.mu.Lock()
		if s.acked >= st.Seq {
			st = protocol.Step{Seq: st.Seq}
		}
		s.mu.Unlock()
		if err := s.enqueue(func() []byte { return protocol.Frames.Frame(st) }); err != nil {
			return err
		}
	}
	return nil
}

// Send queues the next step. Its frame is made meanwhile, by a call of encode from another goroutine, and is given to page.Return afterwards.
func (s *Session) Send(encode func(seq uint64) []byte) error {
	if err := s.CatchUp(); err != nil {
		return err
	}
	s.echoes.forget()
	s.seq++
	seq := s.seq
	return s.enqueue(func() []byte { return encode(seq) })
}

// SendSlow is Send for a step that may take seconds to encode, and as long to decode.
func (s *Session) SendSlow(encode func(seq uint64) []byte) error {
	s.mu.Lock()
	s.slow = s.seq + 1
	s.mu.Unlock()
	return s.Send(encode)
}

// Slow reports whether the last step was such a one.
func (s *Session) Slow() bool { return s.seq > 0 && s.reached(&s.slow) }

func (s *Session) enqueue(encode func() []byte) error {
	s.mu.Lock()
	s.encoding++
	s.mu.Unlock()
	encoded := sync.OnceValue(func() []byte {
		frame := encode()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.encoding, s.backlog = s.encoding-1, s.backlog+len(frame)
		chans.Signal(s.news)
		return frame
	})
	s.workers.Go(func() { encoded() })
	select {
	case s.queue <- encoded:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Flush waits until every step has been written.
func (s *Session) Flush(ctx context.Context) error {
	return s.until(ctx, func() bool { return s.reached(&s.written) })
}

// Settle waits until every step has been applied.
func (s *Session) Settle() error { return s.until(s.ctx, s.Settled) }

// Settled reports whether every step has been applied.
func (s *Session) Settled() bool { return s.reached(&s.acked) }

// Backlog returns the bytes that are encoded, and not yet written.
func (s *Session) Backlog() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.backlog)
}

func (s *Session) reached(count *uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *count >= s.seq
}

// Room waits until another step should be encoded: soon enough to keep the link busy, or while fewer than so many bytes wait for it.
// Ahead is how many may be encoded while one is being written.
func (s *Session) Room(ctx context.Context, ahead int, bytes int64) error {
	return s.until(ctx, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.seq-s.written <= uint64(ahead) || s.encoding <= ahead && int64(s.backlog) < bytes
	})
}

func (s *Session) until(ctx context.Context, ok func() bool) error {
	if err := s.CatchUp(); err != nil {
		return err
	}
	return s.await(ctx, ok)
}

// Linger waits until every step has been applied, or the deadline. Unlike Settle, it does not put skipped steps on the stream.
func (s *Session) Linger(deadline time.Time) {
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	defer cancel()
	_ = s.await(ctx, s.Settled) // a session that has failed says so to the next call
}

func (s *Session) await(ctx context.Context, ok func() bool) error {
	for !ok() {
		select {
		case <-s.news:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// ask sends a frame outside the schedule, and returns its answer. Every step must have been written.
func (s *Session) ask(frame any) (any, error) {
	s.tell(frame)
	return s.answer()
}

func (s *Session) tell(frame any) {
	if _, err := s.stream.Write(protocol.Frames.Frame(frame)); err != nil {
		s.cancel(fmt.Errorf("write to %s: %w", s.stream.to, err))
	}
}

// answer returns that to the oldest frame which has had none.
func (s *Session) answer() (any, error) {
	defer s.flow.Stall(false)
	for {
		select {
		case answer := <-s.answers:
			return answer, nil
		case <-s.working:
			s.flow.Stall(true) // the receiver may need the link for a layer
		case <-time.After(protocol.SilentAtMost):
			return nil, fmt.Errorf("%s does not answer", s.stream.to)
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		}
	}
}
