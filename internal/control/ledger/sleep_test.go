package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

var annsMemory = page.Hash{1}

func (f fixture) ann() *Desktop { return f.Desktop("ann") }

func (f fixture) by(node cluster.Node, c Command) error { return f.commit(f.batch(node, c))[0] }

func (f fixture) annsSave() Saved {
	return Saved{Name: "ann", Doze: f.ann().Doze.Index, Save: Save{Memory: annsMemory, Disk: page.Hash{2}, Epoch: f.ann().Epoch}}
}

func dozing(t *testing.T) fixture {
	f := annsFixture(t)
	require.ErrorIs(t, f.ErrIfNoSleep(), ErrTooNew)
	f.Version = Version6
	f.do(Start{Name: "ann", Epoch: f.ann().Epoch})
	f.do(Sleep{Name: "ann"})
	return f
}

func sleeping(t *testing.T) fixture {
	f := dozing(t)
	f.do(f.annsSave())
	require.True(t, f.ann().Dozing(), "one copy is not enough")
	require.NoError(t, f.by(f.Bedsides(f.ann())[1], HoldSave{Name: "ann", Root: annsMemory}))
	f.do(Start{Name: "ann", Epoch: f.ann().Epoch})
	require.True(t, f.ann().Asleep())
	return f
}

func TestASaveIsVoidFromTheStartOfItsWakingAndItsMemoryIsAsOldAsBefore(t *testing.T) {
	f := sleeping(t)
	booted := f.ann().Booted
	require.EqualValues(t, 1, f.Load("a/1").Memory)
	f.do(Rouse{Name: "ann"})
	f.do(Reboot{Name: "ann", Epoch: f.ann().Epoch})
	require.True(t, f.ann().Waking())
	f.do(Sleep{Name: "ann"})
	require.True(t, f.ann().Asleep())
	f.do(Wake{Name: "ann"})
	f.do(Start{Name: "ann", Epoch: f.ann().Epoch})
	require.Nil(t, f.ann().Save)
	require.Zero(t, f.ann().Bed)
	require.Equal(t, booted, f.ann().Booted)
	require.Empty(t, f.ann().Stalls)
}

func TestWhatEndsARunningDesktopsMemoryVoidsASaveInANewEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		command Command
		runs    bool
	}{
		"a stop":        {SetPower{Name: "ann"}, false},
		"a restart":     {PowerCycle{Name: "ann"}, true},
		"a rollback":    {RollBack{Name: "ann", To: 1}, false},
		"a deletion":    {Trash{Name: "ann", For: time.Hour}, false},
		"wrong memory":  {Mismatch{Name: "ann", MoveID: "m", Epoch: 2}, true},
		"an old ledger": {Outdated{Name: "ann", ID: "ann0", Term: store.Term{Epoch: 99}}, true},
	} {
		for _, waking := range []bool{false, true} {
			f := sleeping(t)
			if waking {
				f.do(Rouse{Name: "ann"})
			}
			epoch := f.ann().Epoch
			f.do(c.command)
			require.Nil(t, f.ann().Save, name)
			require.Zero(t, f.ann().Bed, name)
			require.Greater(t, f.ann().Epoch, epoch, name)
			require.Equal(t, c.runs, !f.ann().Stopped, name)
		}
	}
}

func TestASleeperIsNotTakenForAStoppedDesktop(t *testing.T) {
	f := sleeping(t)
	require.ErrorIs(t, f.try(SetUser{Name: "ann", User: "bob", Vacant: true}), ErrOccupied)
	require.False(t, f.ann().Checkpoint(page.Hash{}, noon).Stopped, "it would be recovered stopped")
	f.do(RollBack{Name: "ann", To: 1})
	require.True(t, f.ann().Rollback.Start)

	f = sleeping(t)
	f.do(SetPower{Name: "ann"})
	f.do(Rouse{Name: "ann"})
	require.True(t, f.ann().Off(), "a connection has undone an operator's stop")
	require.Zero(t, f.Load("a/1").Memory)
}

func TestWordsOfAnEarlierDozeOrOfEarlierHoldersAreRefused(t *testing.T) {
	f := dozing(t)
	late, failed := f.annsSave(), FailDoze{Name: "ann", Doze: f.ann().Doze.Index}
	f.do(Rouse{Name: "ann"})
	f.do(Sleep{Name: "ann"})
	require.ErrorIs(t, f.try(late), ErrStale)
	require.ErrorIs(t, f.try(failed), ErrStale)

	f = sleeping(t)
	lost := LoseSave{Name: "ann", Changed: f.ann().Bed.Changed}
	require.ErrorIs(t, f.by("a/3", HoldSave{Name: "ann", Root: page.Hash{9}}), ErrStale)
	require.NoError(t, f.by("a/3", HoldSave{Name: "ann", Root: annsMemory}))
	require.ErrorIs(t, f.try(lost), ErrStale)
}

func TestAHostsWordThatADesktopIsIdleGivesWayToItsUser(t *testing.T) {
	f := sleeping(t)
	require.NoError(t, f.at(0, StayAwake{Name: "ann", For: time.Hour, Token: f.issue(0)}))
	f.do(Start{Name: "ann", Epoch: f.ann().Epoch})
	idle := Sleep{Name: "ann", Idle: f.ann().Epoch}
	require.ErrorIs(t, f.at(2*time.Hour, idle), ErrStale, "it has no sleep_after")
	f.do(SetSleepAfter{Name: "ann", After: time.Minute})
	require.ErrorIs(t, f.at(59*time.Minute, idle), ErrStale)
	require.NoError(t, f.at(time.Hour, idle))
	require.True(t, f.ann().Dozing())
}

func TestAnOrderToSleepEndsAMoveAheadAndNoOther(t *testing.T) {
	f := goingAhead(t)
	f.do(Sleep{Name: "ann"})
	require.True(t, f.ann().Dozing())
	f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
	require.False(t, f.ann().Dozing())
	require.ErrorIs(t, f.try(Sleep{Name: "ann"}), ErrCannotSleep)
}

func TestASiteRefusesASleeperWhoseSaveItLacksOnTwoNodes(t *testing.T) {
	f := annsFixture(t)
	f.Version = Version6
	f.do(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: specOf("bob")})
	d := f.Desktop("bob")
	accept := Accept{Name: "bob", ID: "bob0", Attempt: Attempt{
		Epoch: 2, From: cluster.Member{Node: "b/1"}, To: d.Host.Node, Replicas: d.Replicas, Stopped: true, History: History{Slumber: Slumber{Save: &Save{Memory: annsMemory}}},
	}}
	require.ErrorContains(t, f.as(d, accept), "on two nodes")
	require.NoError(t, f.as(d, SaveCame{Name: "bob", Term: d.Term, Root: annsMemory}))
	require.ErrorContains(t, f.as(d, accept), "on two nodes")
	require.NoError(t, f.by(f.Bedsides(d)[1], HoldSave{Name: "bob", Root: annsMemory}))
	before := f.Load(d.Host.Node).Memory
	require.NoError(t, f.as(d, accept))
	require.Equal(t, before+1, f.Load(d.Host.Node).Memory)
}
