package census

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestACheckedCensusFindsADesktopThatMovedBetweenTwoAnswers(t *testing.T) {
	moved, stayed, changed := &apiv1.Desktop{Name: "moved", Epoch: 2}, &apiv1.Desktop{Name: "stayed", Epoch: 1}, &apiv1.Desktop{Name: "stayed", Epoch: 1, User: "ann"}
	var asked [][]cluster.Site
	desktops, unreachable := Take([]cluster.Site{"a", "b", "c", "d"}, &apiv1.ListDesktopsRequest{User: "ann"}, func(sites []cluster.Site, _ *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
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
	desktops, _ := Take([]cluster.Site{"a", "b"}, new(apiv1.ListDesktopsRequest), func(_ []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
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
		desktops, unreachable := Take([]cluster.Site{"a", "b"}, new(apiv1.ListDesktopsRequest), func([]cluster.Site, *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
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

func TestListsShowTheTwinThatCanBeUsed(t *testing.T) {
	usable, held := &apiv1.Desktop{Name: "ann", Site: "a", Epoch: 3}, &apiv1.Desktop{Name: "ann", Site: "b", Epoch: 4, HeldForTwin: true}
	require.Equal(t, []*apiv1.Desktop{usable}, Latest([]*apiv1.Desktop{held, usable}))
	require.Equal(t, []*apiv1.Desktop{held}, Latest([]*apiv1.Desktop{held, {Name: "ann", Site: "b", Epoch: 3}}), "an earlier round's account is no twin")

	shown := func(other *apiv1.DesktopSummary) string {
		rows := []*apiv1.DesktopSummary{{Name: "ann", Site: "b", Epoch: 4, HeldForTwin: true}, other}
		page := mergePages([]*apiv1.SearchDesktopsResponse{{Desktops: rows}}, 10)
		require.Len(t, page.GetDesktops(), 1)
		return page.GetDesktops()[0].GetSite()
	}
	require.Equal(t, "a", shown(&apiv1.DesktopSummary{Name: "ann", Site: "a", Epoch: 3}))
	require.Equal(t, "b", shown(&apiv1.DesktopSummary{Name: "ann", Site: "a", Epoch: 3, Hearsay: true}))
}

// Desktops move between any two sites' answers. One has been erased since it moved.
func TestABriefListHasEveryDesktopOrSaysThatItIsNotWhole(t *testing.T) {
	sites := []cluster.Site{"a", "b", "c"}
	rapid.Check(t, func(t *rapid.T) {
		now := []*apiv1.Desktop{{Name: "x", Site: "a", Epoch: 1}, {Name: "y", Site: "c", Epoch: 1}}
		left := map[string][]*apiv1.Desktop{"a": {{Name: "erased", Site: "b", Epoch: 2}}}
		moves, rounds := rapid.IntRange(0, 12).Draw(t, "moves"), 0
		restless, old := moves > maxRecounts, rapid.Bool().Draw(t, "nodes ignore names")
		desktops, unreachable := TakeBriefly(sites, &apiv1.ListDesktopsRequest{Brief: true}, func(asked []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
			rounds++
			answer := new(apiv1.ListDesktopsResponse)
			unwanted := func(d *apiv1.Desktop) bool { return !old && !WantedBy(q)(d.GetName(), "") }
			for _, site := range rapid.Permutation(asked).Draw(t, "order") {
				for i, d := range now {
					if to := string(rapid.SampledFrom(sites).Draw(t, "to")); moves > 0 && to != d.GetSite() {
						moves, now[i] = moves-1, &apiv1.Desktop{Name: d.GetName(), Site: to, Epoch: d.GetEpoch() + 1}
						left[d.GetSite()] = append(left[d.GetSite()], now[i])
					}
				}
				answer.Desktops = append(answer.Desktops, slices.DeleteFunc(slices.Clone(now), func(d *apiv1.Desktop) bool { return d.GetSite() != string(site) || unwanted(d) })...)
				answer.Departed = append(answer.Departed, slices.DeleteFunc(slices.Clone(left[string(site)]), unwanted)...)
			}
			return answer
		})
		if !restless || len(unreachable) == 0 {
			require.Empty(t, unreachable)
			require.Len(t, desktops, 2)
		}
		require.LessOrEqual(t, rounds, maxRecounts+2)
	})
}
