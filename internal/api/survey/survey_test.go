package survey

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var one, two, three = cluster.Member{Node: "a/1", Incarnation: 1}, cluster.Member{Node: "a/2", Incarnation: 1}, cluster.Member{Node: "a/3", Incarnation: 1}

func resident() *ledger.Desktop {
	return &ledger.Desktop{Name: "d", Presence: ledger.Resident, Host: two, Replicas: []cluster.Member{one, two, three}}
}

// stuckFailover returns a site whose nodes all have the health, and a desktop that waits for a host there.
func stuckFailover(health ledger.Health) (*ledger.State, *ledger.Desktop) {
	state, d := ledger.NewState("a"), resident()
	state.Version, d.Host, d.Epoch = ledger.GuardedSince, cluster.Member{}, 2
	for _, m := range d.Replicas {
		state.Nodes[m.Node] = ledger.Node{Health: health}
	}
	return state, d
}

func TestAnAlarmAdvisesNoRecoveryThatHasBeenOrdered(t *testing.T) {
	state, d := stuckFailover(ledger.Up)
	state.Nodes["a/3"] = ledger.Node{Health: ledger.Gone}
	silent := silence{stopped: []cluster.Node{"a/2", "a/3"}}
	require.Contains(t, stuckOn(state, d, silent), "site recover")
	d.Leave = ledger.Leave{Epoch: d.Epoch, Without: []cluster.Node{"a/3"}}
	require.NotContains(t, stuckOn(state, d, silent), "site recover")
	state.Nodes["a/2"] = ledger.Node{Health: ledger.Gone}
	require.Contains(t, stuckOn(state, d, silent), "site recover", "which the first order did not allow for")

	require.NotContains(t, rotAdvice(state, d, silent), "site recover", "which gives up no block in a failover")
	d.Host = one
	require.Contains(t, rotAdvice(state, d, silent), "site recover")
	d.Forfeited = true
	require.NotContains(t, rotAdvice(state, d, silent), "site recover")

	require.Contains(t, orphanAwaits(state, d), "desktop recover")
	d.Recovery = new(ledger.Recovery)
	require.NotContains(t, orphanAwaits(state, d), "desktop recover")
}

func TestAnAlarmSaysWhatMustComeBeforeARecovery(t *testing.T) {
	state, d := stuckFailover(ledger.Lost)
	require.Contains(t, stuckOn(state, d, silence{}), "checkpoint, run 'driftdesk site recover a'")
	state.Directory.Review.Round, state.Directory.Awaited = 1, []cluster.Site{"b"}
	require.Contains(t, stuckOn(state, d, silence{}), "wait until this site has heard from b, run")
}

func TestAStoppedNodeThatHasNoVoteIsNoReasonToRecover(t *testing.T) {
	nodes, votes := []cluster.Node{"a/3", "a/4"}, func(n cluster.Node) bool { return n != "a/4" }
	require.NotContains(t, silence{stopped: nodes[1:]}.ofQuorum(votes).advice(nodes, "to recover"), "to recover")
	require.Contains(t, silence{stopped: nodes}.ofQuorum(votes).advice(nodes, "to recover"), "no daemon runs on a/3:")
}

func TestAChangeOfUserThatIsOwedIsNoRevokedToken(t *testing.T) {
	state := ledger.NewState("a")
	handover := ledger.Revocation{Handover: ledger.Handover{Name: "d"}}
	state.Revoked.Owed = map[cluster.Site][]ledger.Revocation{"b": {handover, {User: "lee"}}, "c": {handover}}
	var found alarm.List
	owedAlarms(state, &found)
	alarms := found.All()
	require.Len(t, alarms, 2)
	require.Contains(t, alarms[0].Text, "revoked tokens may still open desktops at b,")
	require.Contains(t, alarms[1].Text, "change of user has not yet reached c,")
}

func TestAnAlarmSaysThatWrongMemoryIsGoneOnlyAfterAReboot(t *testing.T) {
	d, moved := resident(), time.Now().Add(-time.Hour)
	require.Empty(t, mismatchTrouble(d))
	d.Moves = []ledger.Move{{Outcome: ledger.Arrived, Ended: moved, Reason: ledger.ReasonMismatch}}
	d.Stalls = []ledger.Stall{{Ended: moved.Add(-time.Minute), Rebooted: true}, {Ended: moved.Add(time.Minute)}}
	require.Contains(t, mismatchTrouble(d), "stop and start", "a site in protocol version 3 has heard of it")
	restarted := *d
	restarted.Epoch, restarted.Booted = 9, 9
	require.Contains(t, mismatchTrouble(&restarted), "were rebooted")
	d.Outage.Rebooted = true
	require.Contains(t, mismatchTrouble(d), "were rebooted")
	d.Outage.Rebooted, d.Stalls[1].Rebooted = false, true
	require.Contains(t, mismatchTrouble(d), "were rebooted")
}

func TestAnAlarmSaysWhichTwinCanBeUsedAndHowToChoose(t *testing.T) {
	state, d := ledger.NewState("a"), resident()
	state.Version, d.Twins = ledger.Version6, []ledger.Twin{{Site: "b"}}
	alarm := func(overdue bool) string { return strings.Join(twinTroubles(state, d, overdue), "\n") }
	require.Empty(t, alarm(false))
	require.Contains(t, alarm(true), "site b may have")
	d.Rivals = []ledger.Rival{{Site: "b", Rivalled: true}}
	require.Regexp(t, "site b has these desktops too.*only this site's can be used.*desktop choose NAME SITE", alarm(false))
	d.Rivalled = true
	require.Contains(t, alarm(false), "neither site's can be used")
	d.Rivals[0].Rivalled = false
	require.Contains(t, alarm(false), "only that site's can be used")
	state.LostSites["b"] = true
	require.Regexp(t, "^[^\n]*the lost site b.*desktop choose NAME SITE[^\n]*$", alarm(false))
}

func TestTheAlarmOfAForgottenCutoverNamesTheSiteThatHasGoneBack(t *testing.T) {
	state := ledger.NewState("a")
	state.Version = ledger.Version5
	d := &ledger.Desktop{Presence: ledger.Resident, Attempt: &ledger.Attempt{To: "b/1", Forgotten: true}}
	require.Contains(t, stuckOn(state, d, silence{}), "put that site's newer disks back")
	d.Attempt.Returned = true
	require.Contains(t, stuckOn(state, d, silence{}), "put this site's newer disks back")
}

func TestAMoveThatStaysUnverifiedIsAnAlarmForADay(t *testing.T) {
	moved, d := time.Now(), new(ledger.Desktop)
	d.Moves = []ledger.Move{{Outcome: ledger.Arrived, Ended: moved, Unverified: ledger.Handoff{Epoch: 2, From: "a/1"}}}
	require.False(t, longUnverified(d, moved.Add(time.Second)))
	require.True(t, longUnverified(d, moved.Add(time.Minute)))
	require.False(t, longUnverified(d, moved.Add(25*time.Hour)))
}
