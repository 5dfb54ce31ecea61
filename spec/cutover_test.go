//go:build external

// Package spec checks the models with spin and gcc.
package spec

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const cutover = "cutover.pml"

const withoutAPeer = "PEER_FAULT=1 HOST_FAULTS=0 FAULTS=0"

func TestClaimsHold(t *testing.T) {
	for name, flags := range map[string]string{
		"three replicas":                      "",
		"two replicas":                        "REPLICAS=2",
		"a pair":                              "PAIRED=1 FAULTS=2",
		"a retry onto a pair":                 "PAIRED=1 N=2 FAULTS=0",
		"a pair keeps the memory":             "PAIRED=1 HOST_FAULTS=0",
		"a pair loses two disks":              "PAIRED=1 BEYOND=1 LOSSES=2 FAULTS=2",
		"a pair's site is lost":               "PAIRED=1 SITE_LOSS=1 FAULTS=1",
		"a freeze ends without one peer":      withoutAPeer,
		"and without the ledger":              "UNAIDED=1 " + withoutAPeer,
		"a freeze ends without the only peer": "PAIRED=1 " + withoutAPeer,
		"inside a site":                       "INSIDE=1 FAULTS=2",
		"inside a site onto two replicas":     "INSIDE=1 REPLICAS=2 FAULTS=2",
		"a retry":                             "N=2 FAULTS=0",
		"a retry that spares the hosts":       "N=2 HOST_FAULTS=0 FAULTS=2",
		"memory survives":                     "HOST_FAULTS=0",
		"memory survives inside a site":       "HOST_FAULTS=0 INSIDE=1",
		"a missed write":                      "MISSES=1 FAULTS=1",
		"a missed write inside a site":        "MISSES=1 INSIDE=1 FAULTS=0",
		"a missed write and a retry":          "MISSES=1 N=2 HOST_FAULTS=0 FAULTS=0",
		"two lost disks":                      "BEYOND=1 LOSSES=2 FAULTS=2",
		"a running node is declared lost":     "HASTY=1 FAULTS=2",
		"a lost site":                         "SITE_LOSS=1 FAULTS=1",
		"no endless run":                      "CYCLES FAULTS=1",
		"no endless run inside a site":        "CYCLES FAULTS=1 INSIDE=1",
	} {
		t.Run(name, func(t *testing.T) { holds(t, cutover, flags) })
	}
}

func holds(t *testing.T, model, flags string) {
	report := search(t, model, flags, "-O2")
	require.Contains(t, report, "errors: 0")
	require.NotRegexp(t, "too small|not completed", report)
}

// A counterexample is a search that must break one of the claims.
type counterexample struct {
	name, flags string
	claims      string // the digits of those that it may break first
}

func (c counterexample) in(model string) func(*testing.T) {
	return func(t *testing.T) {
		require.Regexp(t, `assertion violated \([`+c.claims+`]&&`, search(t, model, c.flags, "-O0"))
	}
}

// stale is what a second owner breaks: it runs beside the first, in an older epoch, or from an older state.
const stale = "123"

func TestEachRuleIsNeeded(t *testing.T) {
	for i, c := range []counterexample{
		{"a restarted node is still listed", "FAULTS=1", stale},
		{"the host logs OPEN before a peer has", "FAULTS=0", stale},
		{"a verified copy is enough for MOVED", "FAULTS=0", stale},
		{"the source fails over while an attempt is open", "FAULTS=0", stale},
		{"STAYED for an unknown attempt is not recorded", "FAULTS=0", stale},
		{"a verdict is forgotten when the desktop moves on", "FAULTS=0", stale},
		{"a revoked lease is renewed", "FAULTS=0", "1"},
		{"any two answers are a quorum", "FAULTS=1", stale},
		{"only listed answers are a quorum", "FAULTS=2", "5"},
		{"the host's NO resumes the source", "FAULTS=1", stale},
		{"a timeout resumes the source", "FAULTS=0", stale},
		{"an earlier attempt's NO counts", "FAULTS=0 N=2", stale},
		{"a peer that said NO logs OPEN", "FAULTS=0", stale},
		{"a failover reads without fencing", "FAULTS=0", "3"},
		{"OPEN moves the position", "FAULTS=0 INSIDE=1", "3"},
		{"OPEN moves the fence", "FAULTS=0 INSIDE=1", "5"},
		{"a restarted daemon logs OPEN", "FAULTS=1", stale},
		{"a restarted daemon says NO whatever its disk holds", "FAULTS=1", stale},
		{"a restarted daemon resumes a paused source", "FAULTS=1", stale},
		{"a restarted daemon takes writes before it has joined", "FAULTS=2", "3"},
		{"one listed answer of three is a quorum", "FAULTS=0", stale},
		{"a joining replica acknowledges", "FAULTS=0 REPLICAS=2", "3"},
		{"OPEN needs no seal", "FAULTS=1", "35"},
		{"a vote does not say that its replica is unlisted", "FAULTS=1", stale},
		{"a lost node counts as listed", "FAULTS=1", stale},
		{"a lost node never answers", "FAULTS=2", "5"},
		{"a failover has no floor", "FAULTS=2 LOSSES=2 BEYOND=1 REPLICAS=2", "3"},
		{"a lost site is taken to have kept the desktop", "FAULTS=0 SITE_LOSS=1", "1"},
		{"a failover assigns a disk that has changed since it was read", "FAULTS=1", "3"},
		{"a damaged copy is wiped while it is listed", "FAULTS=1", stale},
		{"a write that the host has not synced needs only one peer", "FAULTS=0", "3"},
		{"a restarted daemon forgets the writes that only its peers have synced", "FAULTS=1", "3"},
		{"one peer's OPEN is enough without the host's", "FAULTS=2", stale},
		{"a host that has resumed says NO until its own OPEN is synced", "FAULTS=2 LOSSES=2 BEYOND=1", "1"},
		{"a pair's peer alone gives MOVED", "PAIRED=1 FAULTS=1", stale},
		{"a source that has ceded withdraws", "PAIRED=1 FAULTS=1", stale},
		{"an unlisted host's NO lets the source withdraw", "PAIRED=1 FAULTS=1", stale},
		{"the OPEN on the disk of a pair's host gives MOVED", "PAIRED=1 FAULTS=1", stale},
		{"a peer says NO by itself", "UNAIDED=1 " + withoutAPeer, "5"},
		{"RELEASE does not wait for the check of the memory", "MISSES=1 FAULTS=0", "3"},
		{"an earlier pause's check counts", "MISSES=1 N=2 FAULTS=0", "3"},
	} {
		c.flags += fmt.Sprintf(" BREAK=%d", i+1)
		t.Run(fmt.Sprint(i+1, " ", c.name), c.in(cutover))
	}
}

func TestTwoReplicasThatAreNoPairLeaveTheFreezeToTheirPeer(t *testing.T) {
	counterexample{flags: "REPLICAS=2 " + withoutAPeer, claims: "5"}.in(cutover)(t)
}

// The host's NO alone is not enough to mend that.
func TestTwoReplicasCannotDoWithoutThePeersNo(t *testing.T) {
	counterexample{flags: "REPLICAS=2 FAULTS=0 BREAK=10", claims: stale}.in(cutover)(t)
}

func TestEachAssumptionIsNeeded(t *testing.T) {
	for _, c := range []counterexample{
		{"two disks are lost", "LOSSES=2 FAULTS=2", "235"},
		{"a running host is declared lost and a disk is lost too", "HASTY=1 LOSSES=2 FAULTS=2 BEYOND=1 ONWARD=0", "1"},
		{"a running site is declared lost", "HASTY=1 SITE_LOSS=1 FAULTS=0 BEYOND=1 ONWARD=0", "1"},
	} {
		t.Run(c.name, c.in(cutover))
	}
}

// searches bounds the memory in use, since one search may take a gigabyte.
var searches = make(chan struct{}, min(runtime.GOMAXPROCS(0), 10))

// search makes the test parallel, explores every state that the flags allow, and returns pan's report.
func search(t *testing.T, model, flags, optimise string) string {
	t.Parallel()
	searches <- struct{}{}
	defer func() { <-searches }()

	dir := t.TempDir()
	run := func(name string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s: %s", cmd, out)
		return string(out)
	}
	text, err := os.ReadFile(model)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, model), text, 0o600))

	var defines []string
	for flag := range strings.FieldsSeq(flags) {
		defines = append(defines, "-D"+flag)
	}
	goal, options := "-DSAFETY", []string{"-n", "-w24", "-m500000"}
	if strings.Contains(flags, "CYCLES") {
		goal, options = "-DNP", append(options, "-l")
	}
	run("spin", append(defines, "-a", model)...)
	run("gcc", optimise, goal, "-DNOREDUCE", "-DMEMLIM=1500", "-o", "pan", "pan.c")
	report := run("./pan", options...)
	t.Log(report)
	return report
}
