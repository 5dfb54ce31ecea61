package roster

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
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
	answering, sites := []cluster.Node{"b/1", "b/2", "b/3", "d/1", "d/2"}, []cluster.Site{"b", "c", "d"}
	k := answeredBy(t, &answering)
	require.ErrorIs(t, k.Compare(t.Context(), sites, true), ErrUncompared)
	answering = append(answering, "c/1", "c/2")
	require.NoError(t, k.Compare(t.Context(), sites, true))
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
	require.NoError(t, k.Compare(t.Context(), []cluster.Site{"b", "c", "d"}, false))
}

func TestASlowerSiteIsHeardOutAfterAPowerCut(t *testing.T) {
	k := answeredBy(t, &[]cluster.Node{"b/1", "b/2", "b/3", "c/1", "c/2", "c/3"})
	synctest.Test(t, func(t *testing.T) {
		answer := k.ask
		k.ask = func(ctx context.Context, to cluster.Node, question any) (any, error) {
			if to.Site() == "c" && clock.Sleep(ctx, answerWithin/2) != nil {
				return nil, ctx.Err()
			}
			return answer(ctx, to, question)
		}
		hasty, cancel := context.WithTimeout(t.Context(), answerWithin/4)
		defer cancel()
		require.ErrorIs(t, k.Compare(hasty, []cluster.Site{"b", "c"}, false), ErrUncompared, "a caller who hangs up shortens nothing")
		require.NoError(t, k.Compare(t.Context(), []cluster.Site{"b", "c"}, false))
		require.True(t, k.wasLevel("c/1") || k.wasLevel("c/2"))
	})
}

// restarted returns the keeper of the node's next daemon.
func restarted(t *testing.T, k *Keeper) *Keeper {
	require.NoError(t, k.contacts.save())
	next := newKeeper(k.cfg)
	next.ask = k.ask
	return next
}

func TestARosterIsRecentOnlyWhileHalfOfTheSitesHaveShownTheirs(t *testing.T) {
	var answering []cluster.Node
	k, sites := answeredBy(t, &answering), []cluster.Site{"b", "c", "d"}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, k.Refresh(t.Context(), sites), "they are new to it")
		require.Empty(t, k.overdue(k.View()))
		time.Sleep(RecentFor - time.Second)
		require.Len(t, k.overdue(k.View()), 9)
		k = restarted(t, k)
		require.NoError(t, k.Refresh(t.Context(), sites))
		time.Sleep(time.Second)
		k = restarted(t, k)
		require.ErrorIs(t, k.Refresh(t.Context(), sites), ErrUncompared)

		k.Receive("b/2", messages.Append(nil, k.View().digest))
		k.Receive("c/2", messages.Append(nil, digest{Count: k.View().digest.Count + 1}))
		require.ErrorIs(t, k.Refresh(t.Context(), sites), ErrUncompared)
		answering = []cluster.Node{"d/3"}
		require.NoError(t, k.Refresh(t.Context(), sites))
	})
}

func TestADoubtOutlastsItsDaemonAndADamagedRecordBeginsOne(t *testing.T) {
	k := answeredBy(t, new([]cluster.Node))
	requireDoubt := func(restart uint64, uncompared, copied bool) {
		t.Helper()
		k = restarted(t, k)
		is, was := k.Doubt(restart)
		require.Equal(t, [2]bool{uncompared, copied}, [2]bool{is, was})
	}
	require.NoError(t, k.NoteCopied())
	requireDoubt(7, true, true)
	require.NoError(t, k.EndDoubt(7))
	requireDoubt(7, false, false)
	requireDoubt(8, true, false)

	require.NoError(t, os.WriteFile(k.contacts.path, []byte(`{"Restart": 7, "Sites": {"b`), 0o600))
	requireDoubt(7, true, true)
	require.ErrorIs(t, k.Refresh(t.Context(), []cluster.Site{"b"}), ErrUncompared)
}

func TestASiteThatMayHaveBeenExpelledWholeConfirmsNoRosterAfterAnUnannouncedRestore(t *testing.T) {
	err := answeredBy(t, &[]cluster.Node{"b/1", "b/2", "b/3"}).Compare(t.Context(), []cluster.Site{"b", "c"}, false)
	openbug.Shows(t, "restored-roster-trusts-expelled", func(t openbug.T) { require.ErrorIs(t, err, ErrUncompared) })
}

func TestARosterIsNotRecentAMinuteIntoACut(t *testing.T) {
	k, sites := answeredBy(t, new([]cluster.Node)), []cluster.Site{"b", "c", "d"}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, k.Refresh(t.Context(), sites))
		time.Sleep(time.Minute)
		err := k.Refresh(t.Context(), sites)
		openbug.Shows(t, "revocation-misses-cut-off-site", func(t openbug.T) { require.ErrorIs(t, err, ErrUncompared) })
	})
}
