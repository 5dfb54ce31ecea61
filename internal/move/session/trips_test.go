package session

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// describe answers each question about the trees a round trip after it was asked, until the stream ends.
func describe(far net.Conn, held protocol.Trees, trip time.Duration) {
	type question struct {
		protocol.Describe
		due time.Time
	}
	questions := make(chan question, protocol.Volumes)
	var answering sync.WaitGroup
	defer answering.Wait()
	defer close(questions)
	answering.Go(func() {
		for q := range questions {
			children, _ := held[q.Volume].Children(q.Branches) // an answer with none fails the session
			others, matched := hashtree.Abridge(children, q.Hints)
			time.Sleep(time.Until(q.due))
			_, _ = far.Write(protocol.Frames.Frame(protocol.Described{Children: others, Matched: matched}))
		}
	})
	for {
		frame, _ := protocol.Frames.ReadFrame(far)
		q, ok := frame.(protocol.Describe)
		if !ok {
			return
		}
		questions <- question{q, time.Now().Add(trip)}
	}
}

func TestBothVolumesAreLearntAtOnceAndForAMoveInTwoRoundTrips(t *testing.T) {
	const pages, trip = 1 << 16, 80 * time.Millisecond
	var guesses, held protocol.Trees
	var roots [protocol.Volumes]page.Hash
	for v := range protocol.Volumes {
		guesses[v] = hashtree.New(pages)
		for n := page.Number(0); n < pages; n += 200 {
			guesses[v].Set(n, page.Hash{1, byte(v)})
		}
		held[v] = guesses[v].Clone()
		for n := page.Number(v); n < pages; n += 999 {
			held[v].Set(n, page.Hash{2, byte(n)})
		}
		roots[v] = held[v].Root()
	}
	for soon, trips := range map[bool]time.Duration{false: 4, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			var receiver sync.WaitGroup
			defer receiver.Wait()
			receiver.Go(func() { describe(far, held, trip) })
			flow := uplink.New(uplink.Config{Self: "a/1"}).Open("a/2")
			defer flow.Close()
			s := newSession(t.Context(), nil, &stream{Conn: &wan.Conn{Conn: near}, to: "a/2"}, flow)
			s.detach() // only a transport's connections can be closed
			defer s.Close()
			defer near.Close()

			learn, began := s.Learn, time.Now()
			if soon {
				learn = s.LearnSoon
			}
			learnt, err := learn(t.Context(), guesses, roots)
			require.NoError(t, err)
			require.Equal(t, trips*trip, time.Since(began))
			for v, tree := range learnt {
				require.Equal(t, roots[v], tree.Root())
			}
		})
	}
}
