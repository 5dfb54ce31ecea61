package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func resident() *ledger.Desktop {
	replicas := []cluster.Member{{Node: "a/1", Incarnation: 1}, {Node: "a/2", Incarnation: 1}, {Node: "a/3", Incarnation: 1}}
	return &ledger.Desktop{Name: "d", Presence: ledger.Resident, Host: replicas[1], Replicas: replicas}
}

func planWithout(silent ...cluster.Node) Plan {
	state, d := ledger.NewState("a"), resident()
	state.Desktops[d.Name] = d
	present := map[cluster.Member]bool{}
	for _, m := range d.Replicas {
		present[m] = true
	}
	return PlanRestart(&Survey{Restart: ledger.Restart{Silent: silent, LockOut: len(silent) > 1}, State: state, Present: present}, Sightings{}, noneRemoved)
}

func TestThePlanSaysWhetherASleeperKeepsItsMemory(t *testing.T) {
	for want, restart := range map[string]ledger.Restart{
		"these stay asleep":             {Silent: []cluster.Node{"a/2"}},
		"these lose their saved memory": {Silent: []cluster.Node{"a/3"}, Doubtful: true},
	} {
		state, d := ledger.NewState("a"), resident()
		d.Stopped, d.Save, d.Bed.Holders = true, &ledger.Save{}, d.Replicas[:2]
		state.Desktops[d.Name] = d
		require.Contains(t, fmt.Sprint(PlanRestart(&Survey{Restart: restart, State: state}, Sightings{}, noneRemoved).Consequences), want)
	}
}

func TestThePlanSaysWhatBecomesOfAResidentThatAnotherSiteHasSeenSince(t *testing.T) {
	for want, seen := range map[string]Report{
		"have moved to site b":        {Lost: Lost{Name: "d", ID: "1", Site: "b", Epoch: 2}},
		"have gone to later desktops": {Lost: Lost{Name: "d", ID: "2", Site: "b", Epoch: 2}},
		"have been erased":            {Lost: Lost{Name: "d", ID: "1", Site: "a", Epoch: 2}, Erased: true},
	} {
		state, d := ledger.NewState("a"), resident()
		d.Spec.ID, state.Desktops[d.Name] = "1", d
		p := PlanRestart(&Survey{Restart: ledger.Restart{Silent: []cluster.Node{"a/3"}}, State: state}, Sightings{ByName: map[string][]Report{"d": {seen}}}, noneRemoved)
		require.Contains(t, strings.Join(p.Consequences, "\n"), want)
	}
}

func TestTheSiteThatForgotADesktopNamesItsNodesThatAreAway(t *testing.T) {
	state := ledger.NewState("a")
	state.Nodes["a/1"], state.Nodes["a/2"] = ledger.Node{Health: ledger.Up}, ledger.Node{Health: ledger.Lost}
	for disowned, want := range map[bool][]cluster.Node{true: {"a/3"}, false: nil} {
		state.Desktops["al"] = &ledger.Desktop{Name: "al", Presence: ledger.Away, Site: ledger.Nowhere, Authenticity: ledger.Authenticity{Disowned: disowned}}
		seen := Reports(state, []cluster.Node{"a/1", "a/2", "a/3"}, nil, []string{"al"})
		require.Equal(t, want, seen[0].Absent)
	}
}

func TestThePlanExpectsNoRemovedNodeToReturn(t *testing.T) {
	state := ledger.NewState("a")
	state.Desktops["d"] = resident()
	restart := &Survey{Restart: ledger.Restart{Silent: []cluster.Node{"a/3", "a/4"}}, State: state}
	p := PlanRestart(restart, Sightings{}, func(n cluster.Node) bool { return n == "a/3" })
	require.Contains(t, p.Consequences, "a/4 may return later and follow this ledger")
}

func TestLossesAreNeverUnderstated(t *testing.T) {
	for _, c := range []struct {
		gone      []cluster.Node
		restarted cluster.Node
		want      string
	}{
		{[]cluster.Node{"a/1"}, "", "fewer replicas"},
		{[]cluster.Node{"a/2"}, "", "with every acknowledged write"},
		{[]cluster.Node{"a/2"}, "a/1", "may lose acknowledged writes"},
		{[]cluster.Node{"a/1"}, "a/2", "may lose acknowledged writes"},
		{[]cluster.Node{"a/1", "a/2"}, "", "may lose acknowledged writes"},
		{[]cluster.Node{"a/1", "a/2", "a/3"}, "", "every copy"},
	} {
		found := prose.Findings{}
		loss{gone: c.gone, present: func(m cluster.Member) bool { return m.Node != c.restarted }}.weigh(found, Risks{}, ledger.NewState("a"), resident())
		require.Len(t, found, 1)
		require.Contains(t, found.Sentences()[0], c.want, c)
	}
}

func TestAHostThatAMajorityMayHaveReplacedIsAtRisk(t *testing.T) {
	require.Regexp(t, "keep their hosts, and may lose acknowledged writes", strings.Join(planWithout("a/1", "a/3").Consequences, "\n"))
	require.NotRegexp(t, "may lose acknowledged writes", strings.Join(planWithout("a/3").Consequences, "\n"))
}

func noneRemoved(cluster.Node) bool { return false }

// Sites a and b are a majority if they have not heard of d.
func TestThePlanOfASecondLossSaysThatTheLostSitesMustBeOff(t *testing.T) {
	state := ledger.NewState("c")
	state.Version, state.Directory.Sites = ledger.Version5, []cluster.Site{"b", "c", "d"}
	state.SiteLeases.Heeding = []cluster.Site{"b", "d"}
	_, err := PlanSiteLoss(state, "b", false)
	require.NoError(t, err)
	state.LostSites["a"], state.SiteLeases.Running = true, []cluster.Site{"a"}
	_, err = PlanSiteLoss(state, "b", false)
	require.ErrorContains(t, err, "declare each lost with --switched-off")
	p, err := PlanSiteLoss(state, "b", true)
	require.NoError(t, err)
	require.Contains(t, strings.Join(p.Consequences, "\n"), "b must be switched off")
}

func TestAPlanSaysWhatBecomesOfSavedMemory(t *testing.T) {
	for holders, want := range map[int]string{1: "lose every copy of their saved memory", 2: "wake on another node with their memory"} {
		d, found, risks := resident(), prose.Findings{}, Risks{}
		d.Stopped, d.Save, d.Bed.Holders = true, new(ledger.Save), d.Replicas[1:][:holders]
		loss{gone: []cluster.Node{"a/2"}, present: func(cluster.Member) bool { return true }}.weigh(found, risks, ledger.NewState("a"), d)
		require.Contains(t, strings.Join(found.Sentences(), "\n"), want)
		require.Equal(t, holders == 1, risks.Has(RiskMemory, d.Spec.ID))
	}
}
