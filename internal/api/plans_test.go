package api

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

func planWithout(silent ...cluster.Node) *plan {
	state, d := ledger.NewState("a"), resident()
	state.Desktops[d.Name] = d
	present := map[cluster.Member]bool{}
	for _, m := range d.Replicas {
		present[m] = true
	}
	return &planRestart(&site.Recovery{Restart: ledger.Restart{Silent: silent, LockOut: len(silent) > 1}, State: state, Present: present}, sightings{}, noneRemoved).plan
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

	elsewhere := planWithout("a/3").risks.list()
	require.ErrorIs(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), elsewhere), ledger.ErrOvertaken)
	require.ErrorIs(t, new(server).errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), elsewhere), ledger.ErrOvertaken)
}

func TestAPlanThatGaveUpNothingAcceptsNoLoss(t *testing.T) {
	s, ctx, harmless := new(server), context.WithValue(t.Context(), callerKey{}, caller{}), new(plan)
	require.ErrorIs(t, new(server).errIfUnread(ctx, siteRecovery, planWithout("a/3"), harmless.risks.shown()), ledger.ErrOvertaken)
	require.NoError(t, s.errIfUnread(ctx, siteRecovery, harmless, harmless.risks.shown()))

	s.shown(ctx, siteRecovery, harmless)
	require.ErrorIs(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/3"), nil), ledger.ErrOvertaken)
	s.carriedOut(ctx, siteRecovery)
	require.NoError(t, s.errIfUnread(ctx, siteRecovery, planWithout("a/1", "a/3"), nil), "a script reads no plan")
}

func TestAHostThatAMajorityMayHaveReplacedIsAtRisk(t *testing.T) {
	require.Regexp(t, "keep their hosts, and may lose acknowledged writes", strings.Join(planWithout("a/1", "a/3").consequences, "\n"))
	require.NotRegexp(t, "may lose acknowledged writes", strings.Join(planWithout("a/3").consequences, "\n"))
}

func noneRemoved(cluster.Node) bool { return false }
