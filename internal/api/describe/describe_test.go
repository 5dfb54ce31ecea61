package describe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAMoveIsFullyHashedOnlyOnceItIsVerified(t *testing.T) {
	for _, verified := range []bool{false, true} {
		m := View{Desktop: new(ledger.Desktop)}.DescribeMove(&ledger.Move{Outcome: ledger.Arrived, Verified: verified}, send.Progress{})
		require.Equal(t, verified, m.GetFullyHashed())
	}
}

func TestAListDoesNotSayThatADesktopRunsWhileItsLedgerRecordsNothing(t *testing.T) {
	v := View{Desktop: resident(), HostLive: true, Stuck: true}
	v.Started = true
	require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_UNKNOWN, v.State())
}

func TestOnlyATokenFromBeforeASuspectedRestoreIsSuspended(t *testing.T) {
	old, renewed := pki.TokenID{1}, pki.TokenID{2}
	v := View{Desktop: resident(), suspicion: ledger.Suspicion{Tokens: []pki.TokenID{old}}}
	v.Tokens = []ledger.Token{{ID: old}, {ID: renewed}}
	tokens := v.Describe(send.Progress{}).GetTokens()
	require.Equal(t, []bool{true, false}, []bool{tokens[0].GetSuspended(), tokens[1].GetSuspended()})
}

func TestARebalanceThatNobodyAskedForIsTheSitesOwn(t *testing.T) {
	for by, want := range map[string]string{"": "site a", "ada": "ada"} {
		v := View{Desktop: resident()}
		v.Moves = []ledger.Move{{From: "a", To: "a", By: by, Rebalance: true}}
		require.Equal(t, want, v.Describe(send.Progress{}).GetMoves()[0].GetBy())
	}
}

var one, two, three = cluster.Member{Node: "a/1", Incarnation: 1}, cluster.Member{Node: "a/2", Incarnation: 1}, cluster.Member{Node: "a/3", Incarnation: 1}

func resident() *ledger.Desktop {
	return &ledger.Desktop{Name: "d", Presence: ledger.Resident, Host: two, Replicas: []cluster.Member{one, two, three}}
}

func TestAMoveShowsOnlyItsOwnProgress(t *testing.T) {
	v, m := View{Desktop: resident(), HostLive: true}, &ledger.Move{ID: "new"}
	progress := send.Progress{MoveID: "old", Stage: send.Copying, Round: 3, Destination: []cluster.Node{"b/2", "b/1"}}
	got := v.DescribeMove(m, progress)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_WAITING, got.GetState())
	require.Zero(t, got.GetRound())
	require.Equal(t, []string{"a/2", "a/1", "a/3"}, got.GetSourceReplicas())

	progress.MoveID, v.Attempt = "new", &ledger.Attempt{To: "b/2"}
	got = v.DescribeMove(m, progress)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_CUTOVER, got.GetState())
	require.Equal(t, []string{"b/2", "b/1"}, got.GetDestinationReplicas())

	m.Outcome, m.Report = ledger.Arrived, ledger.Report{Rounds: 4, ToReplicas: []cluster.Node{"b/2", "b/3"}}
	got = v.DescribeMove(m, progress)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_ARRIVED, got.GetState())
	require.EqualValues(t, 4, got.GetRound())
	require.Equal(t, []string{"b/2", "b/3"}, got.GetDestinationReplicas())
}

func TestEveryCopyThatIsSetAsideIsListedUnlessItsNodeIsLost(t *testing.T) {
	state, kept := ledger.NewState("a"), []ledger.Aside{{Name: "ann", ID: "0a", Doubt: ledger.Namesake}}
	state.Asides, state.Nodes["a/2"] = map[cluster.Node][]ledger.Aside{"a/1": kept, "a/2": kept}, ledger.Node{Health: ledger.Lost}
	list := Aside(state)
	require.Len(t, list, 1)
	require.Equal(t, []string{"ann", "0a", "a/1", "namesake"}, []string{list[0].GetDesktop(), list[0].GetDesktopId(), list[0].GetNode(), list[0].GetDoubt()})
}
