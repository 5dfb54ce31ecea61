package session

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// aheadBranches bounds a question that asks ahead. Its hints take about 40 kB, which is under a round trip of most links.
const aheadBranches = 512

// Learn returns the receiver's tree of each volume that has a guess. It costs little where that is like the guess, and nothing if it is the guess.
// The answers come the other way, but they keep to the flow's rate, and so wait for its turn. Only such a wait ends with ctx.
func (s *Session) Learn(ctx context.Context, guesses protocol.Trees, roots [protocol.Volumes]page.Hash) (protocol.Trees, error) {
	return s.learn(ctx, guesses, roots, 0)
}

// LearnSoon is Learn in fewer round trips, for a few more bytes.
func (s *Session) LearnSoon(ctx context.Context, guesses protocol.Trees, roots [protocol.Volumes]page.Hash) (protocol.Trees, error) {
	return s.learn(ctx, guesses, roots, aheadBranches)
}

// A lesson is the learning of one volume.
type lesson struct {
	*hashtree.Descent
	unhinted bool // the next question, since a hint has matched by chance
}

func (s *Session) learn(ctx context.Context, guesses protocol.Trees, roots [protocol.Volumes]page.Hash, ahead int) (learnt protocol.Trees, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()
	var lessons [protocol.Volumes]lesson
	for v, guess := range guesses {
		if guess != nil {
			lessons[v].Descent = hashtree.NewDescent(guess, roots[v])
			learnt[v] = lessons[v].Tree()
		}
	}
	for {
		var questions []protocol.Describe
		for v := range protocol.Volumes {
			if q := lessons[v].next(v, ahead); len(q.Branches) > 0 {
				questions = append(questions, q)
			}
		}
		if len(questions) == 0 {
			return learnt, nil
		}
		if err := s.inquire(ctx, questions, &lessons); err != nil {
			return protocol.Trees{}, err
		}
	}
}

func (l *lesson) next(v protocol.Volume, ahead int) protocol.Describe {
	switch {
	case l.Descent == nil:
		return protocol.Describe{}
	case l.unhinted:
		return protocol.Describe{Volume: v, Branches: l.Next(protocol.MaxBranches)}
	}
	branches := l.NextAhead(protocol.MaxBranches, ahead)
	return protocol.Describe{Volume: v, Branches: branches, Hints: l.Hints()}
}

// inquire asks the volumes' questions in one round trip.
func (s *Session) inquire(ctx context.Context, questions []protocol.Describe, lessons *[protocol.Volumes]lesson) error {
	status, err := s.flow.Await(ctx)
	if err != nil {
		return err
	}
	asked, out, back := time.Now(), 0, 0
	for _, q := range questions {
		s.tell(q)
	}
	for _, q := range questions {
		answer, err := s.answer()
		d, ok := answer.(protocol.Described)
		if !ok {
			return protocol.Unexpected(answer, err)
		}
		l := &lessons[q.Volume]
		if err = l.AnswerAbridged(d.Children, d.Matched); err != nil && l.unhinted {
			return err
		}
		l.unhinted = err != nil
		out, back = out+len(q.Hints), back+len(d.Children)*len(page.Hash{})
	}
	return clock.Sleep(s.ctx, policy.OnLink(int64(max(out, back)), status.Rate)-time.Since(asked))
}
