package roster

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// answeredBy returns the keeper of a/1, which hears only from those nodes.
func answeredBy(t *testing.T, answering *[]cluster.Node) *Keeper {
	r := newRig(t, "a/1", "b/1", "b/2", "b/3", "c/1", "c/2", "c/3", "d/1", "d/2", "d/3")
	k := newKeeper(Config{Book: r.book(r.first), Identity: r.identities["a/1"], Log: slog.New(slog.DiscardHandler), Send: func(cluster.Node, []byte) {}})
	k.ask = func(_ context.Context, to cluster.Node, question any) (any, error) {
		if !slices.Contains(*answering, to) {
			return nil, context.DeadlineExceeded
		}
		return k.answer("a/1", question), nil // from a book that is as old
	}
	return k
}

func TestASiteThatMayHaveBeenExpelledWholeConfirmsNoRoster(t *testing.T) {
	err := answeredBy(t, &[]cluster.Node{"b/1", "b/2", "b/3"}).Compare(t.Context(), []cluster.Site{"b", "c"}, false)
	openbug.Shows(t, "restored-roster-trusts-expelled", func(t openbug.T) { require.ErrorIs(t, err, ErrUncompared) })
}

func TestOneNodeThatMayHaveBeenExpelledConfirmsNoRoster(t *testing.T) {
	answering := []cluster.Node{"b/1"}
	k := answeredBy(t, &answering)
	require.ErrorIs(t, k.Compare(t.Context(), []cluster.Site{"b"}, false), ErrUncompared)
	answering = append(answering, "b/3")
	require.NoError(t, k.Compare(t.Context(), []cluster.Site{"b"}, false))

	// The whole of b may have been expelled too.
	require.NoError(t, k.Compare(t.Context(), []cluster.Site{"b", "c"}, false))
	require.ErrorIs(t, k.Compare(t.Context(), []cluster.Site{"b", "c"}, true), ErrUncompared)
	require.ErrorIs(t, k.Compare(t.Context(), []cluster.Site{"b", "c", "d"}, false), ErrUncompared)
	answering = append(answering, "d/1", "d/2")
	require.NoError(t, k.Compare(t.Context(), []cluster.Site{"b", "c", "d"}, true))
}
