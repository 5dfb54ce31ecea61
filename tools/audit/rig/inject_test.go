package rig

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func TestOverlappingFaultsKeepToTheAssumptions(t *testing.T) {
	in := &Injector{Survivors: []string{"b/1"}}
	of := func(kind history.Kind, target string) blow {
		return blow{Fault: history.Fault{Kind: kind, Target: target}}
	}
	wiped := []blow{of(history.Wipe, "a/1")}
	assert.False(t, in.allowed(of(history.Rollback, "a/2"), wiped), "a second disk of the site")
	assert.False(t, in.allowed(of(history.Pause, "a/1"), wiped), "the same node")
	assert.False(t, in.allowed(of(history.SitePowerLoss, "a"), wiped), "that node among others")
	assert.False(t, in.allowed(of(history.SitePowerLoss, "b"), nil), "a survivor")
	assert.True(t, in.allowed(of(history.Pause, "b/1"), wiped))
	assert.True(t, in.allowed(of(history.PowerLoss, "a/2"), wiped))
	assert.True(t, in.allowed(of(history.Rollback, "c/2"), wiped))
}

func TestOnlyTwoFaultsAtASiteExplainItsDoubtAboutWrites(t *testing.T) {
	const doubt = "two replicas were damaged, so these may lack acknowledged writes: d"
	c := new(Cluster)
	round := func(faults ...history.Fault) {
		var blows []blow
		for _, f := range faults {
			blows = append(blows, blow{Fault: f})
		}
		c.noteOverlaps(blows)
	}
	kill := history.Fault{Kind: history.Kill, Target: "a/1"}
	round(kill)
	round(history.Fault{Kind: history.SitePowerLoss, Target: "a"})
	round(kill, history.Fault{Kind: history.Kill, Target: "b/1"}, history.Fault{Kind: history.IsolateSite, Target: "a"})
	assert.False(t, c.explains("a", doubt))
	round(kill, history.Fault{Kind: history.Wipe, Target: "a/2"})
	assert.True(t, c.explains("a", doubt))
	assert.False(t, c.explains("b", doubt))
	assert.False(t, c.explains("a", "a/1 is silent"))
}
