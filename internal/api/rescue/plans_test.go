package rescue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

var one, two, three = cluster.Member{Node: "a/1", Incarnation: 1}, cluster.Member{Node: "a/2", Incarnation: 1}, cluster.Member{Node: "a/3", Incarnation: 1}

func planWithout(silent ...cluster.Node) *recovery.Plan {
	state := ledger.NewState("a")
	state.Desktops["d"] = &ledger.Desktop{Name: "d", Presence: ledger.Resident, Host: two, Replicas: []cluster.Member{one, two, three}}
	survey := &recovery.Survey{Restart: ledger.Restart{Silent: silent, LockOut: len(silent) > 1}, State: state, Present: map[cluster.Member]bool{one: true, two: true, three: true}}
	return new(recovery.PlanRestart(survey, recovery.Sightings{}, func(cluster.Node) bool { return false }))
}

func having(read ...string) consent { return &apiv1.RecoverSiteRequest{AcceptedRisks: read} }

func TestYesAcceptsNoMoreThanThePlanThatWasRead(t *testing.T) {
	small, large := planWithout("a/3"), planWithout("a/1", "a/3")
	require.NoError(t, errIfUnaccepted(small, having(large.Risks.List()...), nil))

	err := errIfUnaccepted(large, having(small.Risks.List()...), nil)
	require.ErrorIs(t, err, ledger.ErrOvertaken)
	require.ErrorContains(t, err, "a/1 and a/3 are declared lost")
	require.NoError(t, errIfUnaccepted(large, having(client.PlanShown(err)...), nil), "the refusal has shown it")
}

func TestAPlanThatGaveUpNothingAcceptsNoLoss(t *testing.T) {
	harmless, loss := new(recovery.Plan), planWithout("a/3")
	require.ErrorIs(t, errIfUnaccepted(loss, having(harmless.Risks.Shown()...), loss.Risks), ledger.ErrOvertaken)
	require.NoError(t, errIfUnaccepted(harmless, having(harmless.Risks.Shown()...), nil))
}

func TestAnOrderWithNoPlanGivesUpOnlyWhatItNames(t *testing.T) {
	for _, unread := range []consent{having(), having(client.Unread...)} {
		require.NoError(t, errIfUnaccepted(new(recovery.Plan), unread, nil))
		require.Equal(t, planWithout("a/3").Risks.List(), client.PlanShown(errIfUnaccepted(planWithout("a/3"), unread, nil)))

		p, err := recovery.PlanSiteLoss(ledger.NewState("a"), "b", false)
		require.NoError(t, err)
		require.NoError(t, errIfUnaccepted(&p, unread, recovery.LossOf("")))
		p.GiveUp([]recovery.Lost{{}})
		require.ErrorContains(t, errIfUnaccepted(&p, unread, recovery.LossOf("")), "no plan that was read")
	}
	require.NoError(t, errIfUnaccepted(planWithout("a/1", "a/3"), &apiv1.RecoverSiteRequest{AnyPlan: true}, nil))
}
