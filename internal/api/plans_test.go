package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

func planWithout(silent ...cluster.Node) *recovery.Plan {
	state := ledger.NewState("a")
	state.Desktops["d"] = resident()
	survey := &recovery.Survey{Restart: ledger.Restart{Silent: silent, LockOut: len(silent) > 1}, State: state, Present: map[cluster.Member]bool{one: true, two: true, three: true}}
	return new(recovery.PlanRestart(survey, recovery.Sightings{}, func(cluster.Node) bool { return false }))
}

func TestYesAcceptsNoMoreThanThePlanThatWasRead(t *testing.T) {
	s, ctx := new(server), context.WithValue(t.Context(), callerKey{}, caller{})
	s.shown(ctx, siteRecovery, planWithout("a/1", "a/3"))
	require.NoError(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/3"), nil))

	s.shown(ctx, siteRecovery, planWithout("a/3"))
	err := s.errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), nil)
	require.ErrorIs(t, err, ledger.ErrOvertaken)
	require.ErrorContains(t, err, "a/1 and a/3 are declared lost")
	require.NoError(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), nil), "the refusal has shown it")

	elsewhere := planWithout("a/3").Risks.List()
	require.ErrorIs(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), elsewhere), ledger.ErrOvertaken)
	require.ErrorIs(t, new(server).errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), elsewhere), ledger.ErrOvertaken)
}

func TestAPlanThatGaveUpNothingAcceptsNoLoss(t *testing.T) {
	s, ctx, harmless := new(server), context.WithValue(t.Context(), callerKey{}, caller{}), new(recovery.Plan)
	require.ErrorIs(t, new(server).errIfUnread(ctx, siteRecovery, planWithout("a/3"), harmless.Risks.Shown()), ledger.ErrOvertaken)
	require.NoError(t, s.errIfUnread(ctx, siteRecovery, harmless, harmless.Risks.Shown()))

	s.shown(ctx, siteRecovery, harmless)
	require.ErrorIs(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/3"), nil), ledger.ErrOvertaken)
	s.carriedOut(ctx, siteRecovery)
	require.NoError(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), nil), "a script reads no plan")
}
