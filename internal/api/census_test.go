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
	desktops, unreachable := census([]cluster.Site{"a", "b", "c", "d"}, &apiv1.ListDesktopsRequest{User: "ann"}, func(sites []cluster.Site, _ *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string) {
		if asked = append(asked, sites); len(asked) == 1 {
			return []*apiv1.Desktop{stayed}, []string{"c"}
		}
		return []*apiv1.Desktop{changed, moved}, []string{"d"}
	})
	require.Equal(t, [][]cluster.Site{{"a", "b", "c", "d"}, {"a", "b", "d"}}, asked)
	require.Equal(t, []*apiv1.Desktop{moved, changed}, desktops)
	require.Equal(t, []string{"c", "d"}, unreachable)
}

func TestAListOfAllDesktopsMissesNoneThatMovedBetweenTwoAnswers(t *testing.T) {
	moved, rounds := &apiv1.Desktop{Name: "moved", Site: "b"}, 0
	desktops, _ := census([]cluster.Site{"a", "b"}, new(apiv1.ListDesktopsRequest), func(_ []cluster.Site, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string) {
		if rounds++; rounds == 1 {
			return nil, nil
		} else if q.GetNamesOnly() {
			return []*apiv1.Desktop{{Name: "moved"}}, nil
		}
		return []*apiv1.Desktop{moved}, nil
	})
	require.Equal(t, []*apiv1.Desktop{moved}, desktops)
}
