package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

func TestThePlanSaysWhatBecomesOfAResidentThatAnotherSiteHasSeenSince(t *testing.T) {
	for want, seen := range map[string]*apiv1.Sighting{
		"have moved to site b":        {Desktop: &apiv1.LostDesktop{Name: "d", Id: "1", Site: "b", Epoch: 2}},
		"have gone to later desktops": {Desktop: &apiv1.LostDesktop{Name: "d", Id: "2", Site: "b", Epoch: 2}},
		"have been erased":            {Desktop: &apiv1.LostDesktop{Name: "d", Id: "1", Site: "a", Epoch: 2}, Erased: true},
	} {
		state, d := ledger.NewState("a"), resident()
		d.Spec.ID, state.Desktops[d.Name] = "1", d
		p := planRestart(&site.Recovery{Restart: ledger.Restart{Silent: []cluster.Node{"a/3"}}, State: state}, sightings{byName: map[string][]*apiv1.Sighting{"d": {seen}}}, noneRemoved)
		require.Contains(t, strings.Join(p.consequences, "\n"), want)
	}
}

func TestWhatLeavesNamesTheDisksThatItHasSetAside(t *testing.T) {
	state := ledger.NewState("a")
	ann, bob := ledger.Aside{Name: "ann", ID: "1"}, ledger.Aside{Name: "bob", ID: "2"}
	state.Asides = map[cluster.Node][]ledger.Aside{"a/1": {ann, bob}, "a/2": {ann}}
	require.Len(t, asideOn(state, ledger.WholeSite), 2)
	require.Empty(t, asideOn(state, "a/3"))
	only := asideOn(state, "a/1")
	require.Len(t, only, 1)
	require.Regexp(t, "^a/1 has set aside .*: ann.* bob$", only[0])

	for _, health := range []ledger.Health{ledger.Up, ledger.Down, ledger.Gone} {
		state.Nodes["a/1"] = ledger.Node{Health: health}
		removal := &apiv1.Drain{Removing: true, Done: true}
		weighAside(state, "a/1", removal)
		require.False(t, removal.GetDone(), health)
	}
}

func TestTheSiteThatForgotADesktopNamesItsNodesThatAreAway(t *testing.T) {
	state := ledger.NewState("a")
	state.Nodes["a/1"], state.Nodes["a/2"] = ledger.Node{Health: ledger.Up}, ledger.Node{Health: ledger.Lost}
	for disowned, want := range map[bool][]string{true: {"a/3"}, false: nil} {
		state.Desktops["al"] = &ledger.Desktop{Name: "al", Presence: ledger.Away, Site: ledger.Nowhere, Disowned: disowned}
		seen := sightingsIn(state, []cluster.Node{"a/1", "a/2", "a/3"}, &apiv1.ListSightingsRequest{Names: []string{"al"}})
		require.Equal(t, want, seen[0].GetDesktop().GetAbsentNodes())
	}
}

func TestThePlanExpectsNoRemovedNodeToReturn(t *testing.T) {
	state := ledger.NewState("a")
	state.Desktops["d"] = resident()
	restart := &site.Recovery{Restart: ledger.Restart{Silent: []cluster.Node{"a/3", "a/4"}}, State: state}
	p := planRestart(restart, sightings{}, func(n cluster.Node) bool { return n == "a/3" })
	require.Contains(t, p.consequences, "a/4 may return later and follow this ledger")
}
