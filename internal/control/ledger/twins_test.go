package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// settle has site d say that it owns the desktop in epoch 2.
func (f fixture) settle(name string, exit Exit) {
	f.says(SettleTwin{By: "d", Sighting: Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 2}, Exit: exit})
}

func (f fixture) says(c SettleTwin) {
	if c.Decides(f.State) {
		f.do(c)
	}
}

// upgradedBeside upgrades a site whose desktop runs, and ends its review with site d's sighting.
func upgradedBeside(t *testing.T, seen Sighting) (fixture, Sighting) {
	f, name := newReviewFixture(t)
	f.Version = GuardedSince - 1
	f.do(Reboot{Name: name, Epoch: 1})
	f.do(Start{Name: name, Epoch: 2})
	f.upgradeAll()
	seen.Name, seen.ID = name, specOf(name).ID
	f.hear("d", seen)
	f.answer("b", "c")
	return f, seen
}

func TestATwinFromBeforeAnUpgradeIsGivenUp(t *testing.T) {
	for epoch := range cluster.Epoch(3) {
		f, other := upgradedBeside(t, Sighting{Site: "d", Epoch: epoch + 1})
		f.settle(other.Name, Exit{})
		require.Equal(t, Resident, f.Desktop(other.Name).Presence)
		f.settle(other.Name, Exit{"m", noon})
		require.Equal(t, Away, f.Desktop(other.Name).Presence)
		require.Equal(t, Stale, f.Doubts("a/1", other.Name, other.ID))
		require.Empty(t, f.Erasures)
	}
}

func TestATwinFromBeforeAnUpgradeStopsNoRealDesktopLater(t *testing.T) {
	f, twin := upgradedBeside(t, Sighting{Site: "d", Epoch: 9})
	f.Restart(Restart{Elsewhere: []Sighting{twin}}, time.Time{})
	f.hear("b", twin)
	f.answer("c", "d")
	f.settle(twin.Name, Exit{})
	require.Equal(t, Resident, f.Desktop(twin.Name).Presence)

	twin.Site, twin.Epoch = "c", 10
	f.says(SettleTwin{By: "d", Sighting: twin})
	require.Equal(t, []Twin{{"c", 10, true}}, f.Desktop(twin.Name).Twins)
	f.do(Delete{Name: twin.Name})
	require.False(t, f.Desktop(twin.Name).Sighting().Sole)
}

// The ledger may be from a backup, and the desktop the very one that was erased. Its disk must stay, in case it is not.
func TestADesktopThatAnEarlierReleaseErasedElsewhereWaitsForAnOperator(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = GuardedSince - 1
	f.upgradeAllTo(Version5)
	erased := Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 4, Deleted: true}
	f.hear("d", erased)
	f.answer("b", "c")
	f.says(SettleTwin{By: "d", Sighting: erased})
	require.Equal(t, Resident, f.Desktop(name).Presence)
	require.True(t, f.Desktop(name).Stopped)
	require.ErrorIs(t, f.Desktop(name).ErrIfStoppedByOperator(), ErrHalted)
	f.do(SetPower{Name: name, On: true})
	require.NoError(t, f.Desktop(name).ErrIfStoppedByOperator())
	require.NoError(t, f.ErrIfMayBeStale(f.Desktop(name)))
}

func TestALedgerOfVersion2BootsNothingUntilEverySiteHasCompared(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = GuardedSince - 1
	f.do(Start{Name: name, Epoch: 1})
	f.do(Reboot{Name: name, Epoch: 1})
	waits := func() error { return f.ErrIfMayBeStale(f.Desktop(name)) }
	f.upgradeAllTo(Version5)
	f.answer("b", "c")
	require.ErrorContains(t, waits(), "waits for d")
	twin := Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 2}
	f.hear("d", twin)
	require.ErrorContains(t, waits(), "site d may have the desktop too")
	twin.Site = "a"
	f.says(SettleTwin{By: "d", Sighting: twin})
	require.NoError(t, waits())
}

// The upgrade finds the erasure, and the desktop outranks it for every later review.
func TestATwinThatAnEarlierReleaseErasedStopsNoRealDesktop(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = GuardedSince - 1
	f.upgradeAll()
	erased := Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 4, Deleted: true}
	f.hear("d", erased)
	f.says(SettleTwin{By: "d", Sighting: erased})
	require.NotEmpty(t, f.Desktop(name).Twins, "another site may yet show that it was the only one")
	f.answer("b", "c")
	f.says(SettleTwin{By: "d", Sighting: erased})
	d := f.Desktop(name)
	require.Equal(t, Resident, d.Presence)
	require.Empty(t, d.Twins)
	require.Greater(t, d.Sighting().Epoch, erased.Epoch)
	require.ElementsMatch(t, []cluster.Site{"b", "c", "d"}, d.Tell)

	f.Version = Version4
	f.coldStart()
	f.hear("d", erased)
	f.answer("b", "c")
	require.Equal(t, Resident, f.Desktop(name).Presence)
}

func TestTheErasureOfATwinEndsOnceTheRealDesktopIsHeardOf(t *testing.T) {
	f, name := newReviewFixture(t)
	f.do(Spread{Name: name, Site: "d"})
	f.do(Delete{Name: name})
	require.True(t, f.Desktop(name).Sighting().Sole)
	f.do(Learn{Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: epochLead}})
	e, _ := f.Erasure(name, specOf(name).ID)
	require.Empty(t, e.Sites)
}

func TestAnErasedDesktopThatHasRunSinceARestoreIsSetAsideAtTheUpgrade(t *testing.T) {
	f, erased := upgradedBeside(t, Sighting{Site: "a", Epoch: 2, Deleted: true})
	require.Equal(t, Deleted, f.Desktop(erased.Name).Presence)
	require.NotEmpty(t, f.Doubts("a/1", erased.Name, erased.ID))
}

func TestOnlyAnExitAfterItsOwnArrivalShowsADesktopToBeStale(t *testing.T) {
	hour := func(n time.Duration) time.Time { return noon.Add(n * time.Hour) }
	left := Move{ID: "left", From: "a", To: "d", Outcome: Arrived, Requested: hour(-2), Ended: hour(-2)}
	came := Move{ID: "came", From: "d", To: "a", Outcome: Arrived, Requested: hour(-1), Ended: hour(-1)}
	refused := make([]Move, keptMoves)
	for i := range refused {
		refused[i] = Move{From: "a", To: "d", Outcome: Refused, Requested: hour(1)}
	}
	for name, c := range map[string]struct {
		History
		exit  Exit
		stale bool
	}{
		"no exit":                       {History{}, Exit{}, false},
		"it has never moved":            {History{}, Exit{"m", noon}, true},
		"after its arrival":             {History{Moves: []Move{left, came}}, Exit{"m", noon}, true},
		"pending in the backup":         {History{Moves: []Move{came, {ID: "m", From: "a", To: "d"}}}, Exit{"m", noon}, true},
		"before its arrival":            {History{Moves: []Move{came}}, Exit{"left", hour(-2)}, false},
		"its own, by a wrong clock":     {History{Moves: []Move{left, came}}, Exit{"left", noon}, false},
		"its arrival is forgotten":      {History{Moves: refused}, Exit{"m", noon}, false},
		"it was recovered":              {History{Setbacks: Setbacks{Revival: Revival{Epoch: epochLead}}}, Exit{"m", noon}, false},
		"it was recovered in version 2": {History{Marks: map[aspect]mark{aspectDeletion: {Revision: epochLead, Action: "desktop.recover"}}}, Exit{"m", noon}, false},
	} {
		require.Equal(t, c.stale, (&Desktop{History: c.History}).missed(c.exit), name)
	}
}

func TestADesktopThatASiteNewToTheLedgerHasErasedIsSetAside(t *testing.T) {
	f, name := newReviewFixture(t)
	for epoch := range cluster.Epoch(4) { // past that of the erasure
		f.do(Reboot{Name: name, Epoch: epoch + 1})
	}
	f.do(AddSites{[]cluster.Site{"e"}})
	f.hear("e", Sighting{Name: name, ID: specOf(name).ID, Site: "e", Epoch: 3, Deleted: true, Sole: true})
	require.Equal(t, Deleted, f.Desktop(name).Presence)
	require.NotEmpty(t, f.Doubts("a/1", name, specOf(name).ID))
}

// Site a is restored from before the desktop left for d, which erased it in version 2.
func TestADesktopThatAnEarlierReleaseErasedElsewhereDoesNotOutliveARestore(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = Version4
	f.coldStart()
	erased := Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 4, Deleted: true}
	f.hear("d", erased)
	f.answer("b", "c")
	f.says(SettleTwin{By: "d", Sighting: erased})
	require.NotEqual(t, Resident, f.Desktop(name).Presence)
	require.NotEmpty(t, f.Doubts("a/1", name, erased.ID), "its disk is set aside, since that may have been a twin")
}

func TestAContestedDesktopStartsOnlyOnceItsTwinIsDeleted(t *testing.T) {
	f, twin := upgradedBeside(t, Sighting{Site: "d", Epoch: 9})
	f.Version = Version4
	start := SetPower{Name: twin.Name, On: true}
	for _, end := range []SettleTwin{{By: "d", Sighting: twin}, {By: "d", Sighting: Sighting{Name: twin.Name, ID: twin.ID, Site: "d", Epoch: 10, Deleted: true}}} {
		f.says(SettleTwin{By: "d", Sighting: twin, Contests: true})
		require.True(t, f.Desktop(twin.Name).Stopped)
		require.ErrorIs(t, f.try(start), ErrContested)
		f.says(end)
		f.do(start)
	}
}

func TestOnlyADesktopThatCanBeNoTwinOutranksWhatItsLedgerHasForgotten(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = Version4
	forgotten := Outrank{Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 7}}
	require.False(t, Outrank{f.Desktop(name).Sighting()}.IsNews(f.State))
	f.do(NoteTwin{Sighting{Name: name, Site: "d", Epoch: 1}})
	require.ErrorIs(t, f.try(forgotten), ErrStale)
	f.says(SettleTwin{By: "d", Sighting: Sighting{Name: name}})
	forgotten.Epoch += f.Desktop(name).Sighting().Epoch
	f.do(forgotten)
	require.Greater(t, f.Desktop(name).Sighting().Epoch, forgotten.Epoch)
}

func TestASiteThatIsNewToTheLedgerIsAskedAboutTwins(t *testing.T) {
	f, name := newReviewFixture(t)
	f.do(AddSites{[]cluster.Site{"e"}})
	require.Equal(t, []cluster.Site{"e"}, f.Directory.Awaited)
	require.NoError(t, f.ErrIfHeld(f.Desktop(name)))
	require.True(t, f.Grants(f.nameOf(f.Site)))

	other := Sighting{Name: name, ID: specOf(name).ID, Site: "e", Epoch: 1}
	f.hear("e", other)
	require.Zero(t, f.Directory.Review)
	f.says(SettleTwin{By: "e", Sighting: other, Exit: Exit{"m", noon}})
	require.Equal(t, Stale, f.Doubts("a/1", name, other.ID))
}

func TestAStandbyThatMayBeATwinsIsNotListed(t *testing.T) {
	f, name := newReviewFixture(t)
	standby := Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 1, Standby: true}
	f.do(AddSites{[]cluster.Site{"e"}})
	f.hear("e", standby)
	require.Empty(t, f.Desktop(name).Standbys, "the review did not question the desktop")

	f.do(NoteTwin{Sighting{Name: name, Site: "b", Epoch: 1}})
	f.coldStart()
	f.hear("d", standby)
	require.Empty(t, f.Desktop(name).Standbys)
}

func TestADesktopThatArrivesHasNoTwinAtThatSite(t *testing.T) {
	f := busyFixture(t)
	f.Version = GuardedSince
	f.do(Accept{Name: "bob", ID: "bob0", Attempt: Attempt{
		Epoch: 2, From: cluster.Member{Node: "b/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas, History: History{Twins: []Twin{{Site: "a"}, {Site: "c"}}},
	}})
	f.do(Close{Name: "bob", Epoch: 2, Moved: true})
	require.Equal(t, []Twin{{Site: "c"}}, f.Desktop("bob").Twins)
}
