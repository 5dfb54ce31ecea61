package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestACheckedCensusFindsADesktopThatMovedBetweenTwoAnswers(t *testing.T) {
	moved, stayed, changed := &apiv1.Desktop{Name: "moved", Epoch: 2}, &apiv1.Desktop{Name: "stayed", Epoch: 1}, &apiv1.Desktop{Name: "stayed", Epoch: 1, User: "ann"}
	var asked [][]cluster.Site
	desktops, unreachable := census([]cluster.Site{"a", "b", "c", "d"}, &apiv1.ListDesktopsRequest{User: "ann"}, func(sites []cluster.Site, _ *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
		if asked = append(asked, sites); len(asked) == 1 {
			return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{stayed}, UnreachableSites: []string{"c"}}
		}
		return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{changed, moved}, UnreachableSites: []string{"d"}}
	})
	require.Equal(t, [][]cluster.Site{{"a", "b", "c", "d"}, {"a", "b", "d"}}, asked)
	require.Equal(t, []*apiv1.Desktop{moved, changed}, desktops)
	require.Equal(t, []string{"c", "d"}, unreachable)
}

func TestAListOfAllDesktopsMissesNoneThatMovedBetweenTwoAnswers(t *testing.T) {
	moved, rounds := &apiv1.Desktop{Name: "moved", Site: "b"}, 0
	desktops, _ := census([]cluster.Site{"a", "b"}, new(apiv1.ListDesktopsRequest), func(_ []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
		if rounds++; rounds == 1 {
			return nil
		} else if q.GetNamesOnly() {
			return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{{Name: "moved"}}}
		}
		return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{moved}}
	})
	require.Equal(t, []*apiv1.Desktop{moved}, desktops)
}

func TestAListHasADesktopThatKeepsMovingOrSaysThatItIsNotWhole(t *testing.T) {
	for moves := range uint64(8) {
		var round uint64
		desktops, unreachable := census([]cluster.Site{"a", "b"}, new(apiv1.ListDesktopsRequest), func([]cluster.Site, *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
			round++
			answer := &apiv1.ListDesktopsResponse{Departed: []*apiv1.Desktop{{Name: "erased", Site: "a", Epoch: 1}, {Name: "restless", Site: "b", Epoch: min(round, moves)}}}
			if round > moves {
				answer.Desktops = []*apiv1.Desktop{{Name: "restless"}}
			}
			return answer
		})
		if moves <= 4 {
			require.Len(t, desktops, 1, moves)
			require.Empty(t, unreachable)
		} else {
			require.Equal(t, []string{"b"}, unreachable)
		}
	}
}

func TestAListDoesNotSayThatADesktopRunsWhileItsLedgerRecordsNothing(t *testing.T) {
	v := view{Desktop: resident(), hostLive: true, stuck: true}
	v.Started = true
	require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_UNKNOWN, v.state())
}

func TestListsShowTheTwinThatCanBeUsed(t *testing.T) {
	usable, held := &apiv1.Desktop{Name: "ann", Site: "a", Epoch: 3}, &apiv1.Desktop{Name: "ann", Site: "b", Epoch: 4, HeldForTwin: true}
	require.Equal(t, []*apiv1.Desktop{usable}, latest([]*apiv1.Desktop{held, usable}))
	require.Equal(t, []*apiv1.Desktop{held}, latest([]*apiv1.Desktop{held, {Name: "ann", Site: "b", Epoch: 3}}), "an earlier round's account is no twin")

	shown := func(other *apiv1.DesktopSummary) string {
		rows := []*apiv1.DesktopSummary{{Name: "ann", Site: "b", Epoch: 4, HeldForTwin: true}, other}
		page := mergePages([]*apiv1.SearchDesktopsResponse{{Desktops: rows}}, 10)
		require.Len(t, page.GetDesktops(), 1)
		return page.GetDesktops()[0].GetSite()
	}
	require.Equal(t, "a", shown(&apiv1.DesktopSummary{Name: "ann", Site: "a", Epoch: 3}))
	require.Equal(t, "b", shown(&apiv1.DesktopSummary{Name: "ann", Site: "a", Epoch: 3, Hearsay: true}))
}
