package send

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
)

const (

	// encodeAhead is how many steps may be encoded while one is being written.
	encodeAhead = 2

	// mostQueued bounds the steps that wait to be written, however small they are.
	mostQueued = 64
)

// A session is the sending end of one conversation with a receiver.
type session struct {
	stream  *stream
	flow    *uplink.Flow
	ctx     context.Context // ends with the session
	cancel  context.CancelCauseFunc
	detach  func() bool // keeps the stream open past that
	answers chan any
	queue   chan func() []byte // gives each step's frame, once it is encoded
	news    chan struct{}      // a step has been encoded, written or applied
	loaded  chan struct{}      // closed once the receiver has loaded the memory
	workers sync.WaitGroup
	seq     uint64
	skipped []protocol.Step // numbered, and not yet on the stream
	echoes  echoes

	mu       sync.Mutex
	written  uint64 // the last step that has been, whole
	acked    uint64
	encoding int // steps
	backlog  int // bytes that are encoded, and not yet written
	hung     *time.Timer
}

func newSession(ctx context.Context, st *stream, flow *uplink.Flow) *session {
	s := &session{stream: st, flow: flow, answers: make(chan any, 1), queue: make(chan func() []byte, mostQueued), news: make(chan struct{}, 1), loaded: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.detach = context.AfterFunc(s.ctx, func() { st.Close() })
	s.hung = time.AfterFunc(time.Hour, func() { s.cancel(fmt.Errorf("%s does not answer", st.to)) })
	s.hung.Stop()
	s.workers.Go(func() { s.fail(s.read()) })
	s.workers.Go(func() { s.fail(s.write()) })
	return s
}

func (s *session) fail(err error) {
	if err != nil {
		s.cancel(err)
	}
}

func (s *session) close() {
	s.cancel(nil)
	s.workers.Wait()
	s.hung.Stop()
}

// release closes a session that the receiver has ended, and returns its stream if that can be used again.
func (s *session) release() *stream {
	defer s.close()
	if s.detach() {
		return s.stream
	}
	return nil
}

func (s *session) read() error {
	for {
		frame, err := protocol.Frames.ReadFrame(s.stream)
		switch frame := frame.(type) {
		case nil:
			return fmt.Errorf("read from %s: %w", s.stream.to, err)
		case protocol.Refusal:
			return frame
		case protocol.Applied:
			s.note(frame)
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

func (s *session) note(a protocol.Applied) {
	s.echoes.hear(a.Seq, time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acked = a.Seq
	chans.Signal(s.news)
	if s.hung.Stop(); s.acked < s.written {
		s.hung.Reset(protocol.SilentAtMost)
	}
}

func (s *session) write() error {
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
			s.hung.Reset(protocol.SilentAtMost)
		}
		s.mu.Unlock()
		chans.Signal(s.news)
	}
}

// skip counts the next step as sent by another way. The stream makes sure of it before it carries anything else.
func (s *session) skip(st protocol.Step) { s.seq, s.skipped = st.Seq, append(s.skipped, st) }

// catchUp queues the skipped steps, or just the numbers of those that the receiver has applied by their turn.
func (s *session) catchUp() error {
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

// send queues the next step. Its frame is made meanwhile, by a call of encode from another goroutine.
func (s *session) send(encode func(seq uint64) []byte) error {
	if err := s.catchUp(); err != nil {
		return err
	}
	s.seq++
	seq := s.seq
	return s.enqueue(func() []byte { return encode(seq) })
}

func (s *session) enqueue(encode func() []byte) error {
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

// flush waits until every step has been written.
func (s *session) flush() error { return s.await(&s.written) }

// settle waits until every step has been applied.
func (s *session) settle() error { return s.await(&s.acked) }

func (s *session) settled() bool { return s.reached(&s.acked) }

func (s *session) reached(count *uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *count >= s.seq
}

func (s *session) await(count *uint64) error {
	if err := s.catchUp(); err != nil {
		return err
	}
	return s.until(func() bool { return s.reached(count) })
}

// room waits until another step should be encoded: soon enough to keep the link busy, or while fewer than so many bytes wait for it.
func (s *session) room(bytes int64) error {
	if err := s.catchUp(); err != nil {
		return err
	}
	return s.until(func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.seq-s.written <= encodeAhead || s.encoding <= encodeAhead && int64(s.backlog) < bytes
	})
}

func (s *session) until(ok func() bool) error {
	for !ok() {
		select {
		case <-s.news:
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// ask sends a frame outside the schedule, once every step is written, and returns its answer.
func (s *session) ask(frame any) (any, error) {
	if err := s.flush(); err != nil {
		return nil, err
	}
	if _, err := s.stream.Write(protocol.Frames.Frame(frame)); err != nil {
		s.cancel(fmt.Errorf("write to %s: %w", s.stream.to, err))
	}
	for {
		select {
		case answer := <-s.answers:
			if _, more := answer.(protocol.Working); !more {
				return answer, nil
			}
		case <-time.After(protocol.SilentAtMost):
			return nil, fmt.Errorf("%s does not answer", s.stream.to)
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		}
	}
}

// learn returns the receiver's tree of a volume. It costs little where that is like the guess, and nothing if it is the guess.
func (s *session) learn(v protocol.Volume, guess *hashtree.Tree, root page.Hash) (*hashtree.Tree, error) {
	descent := hashtree.NewDescent(guess, root)
	for branches := descent.Next(protocol.MaxBranches); len(branches) > 0; branches = descent.Next(protocol.MaxBranches) {
		answer, err := s.ask(protocol.Describe{Volume: v, Branches: branches})
		d, ok := answer.(protocol.Described)
		if !ok {
			return nil, protocol.Unexpected(answer, err)
		}
		if err := descent.Answer(d.Children); err != nil {
			return nil, err
		}
	}
	return descent.Tree(), nil
}
