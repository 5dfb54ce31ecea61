package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// newReviewFixture is site a of four, in the present version, with a desktop whose registrars are b and c.
func newReviewFixture(t *testing.T) (f fixture, name string) {
	f = newSizedFixture(t, 3, 8)
	f.Version = GuardedSince
	f.addSite("c")
	f.addSite("d")
	f.answer("b", "c", "d")
	for i := 0; !slices.Equal(f.Registrars(name), []cluster.Site{"b", "c"}); i++ {
		name = fmt.Sprint("d", i)
	}
	f.create(name)
	return f, name
}

func (f fixture) coldStart() {
	unique := f.Index + 1
	f.commit(batch{By: cluster.Member{Node: "a/1", Incarnation: cluster.Incarnation(unique)}, Daemon: unique, After: f.Nodes["a/1"].Joined, Memory: f.memory, Cold: true})
}

func (f fixture) hear(site cluster.Site, roll ...Sighting) {
	roll = slices.DeleteFunc(roll, func(seen Sighting) bool { return !f.Concerns(site, seen) })
	f.do(Enrol{Site: site, View: f.Directory.View, Roll: roll, Last: true, Review: f.Directory.Review.Round})
}

func (f fixture) answer(sites ...cluster.Site) {
	for _, site := range sites {
		f.hear(site)
	}
}

func TestRestartKeepsTheDiskOfANamesake(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Restart(Restart{Silent: []cluster.Node{"a/3"}, Elsewhere: []Sighting{{Name: name, ID: "0b", Site: "b", Epoch: 2}}}, time.Time{})
	require.Equal(t, specOf(name).ID, f.Desktop(name).Spec.ID)
	require.Contains(t, f.Desktop(name).Copies(), cluster.Node("a/1"))

	f.hear("b", Sighting{Name: name, ID: "0b", Site: "b", Epoch: 2})
	require.Equal(t, Sighting{Name: name, ID: "0b", Site: "b", Epoch: 2}, f.Desktop(name).Sighting(), "a name has one desktop")
	require.Equal(t, Namesake, f.Doubts("a/1", name, specOf(name).ID))
}

func TestAfterAPowerCutEverySiteIsWaitedFor(t *testing.T) {
	f, name := newReviewFixture(t)
	own := f.nameOf(f.Site)
	f.coldStart()
	f.hear("b", Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 1})
	f.answer("c")
	require.Error(t, f.ErrIfHeld(f.Desktop(name)))
	require.False(t, f.Grants(own))
	f.answer("d")
	require.NoError(t, f.ErrIfHeld(f.Desktop(name)))
	require.True(t, f.Grants(own))
	require.Less(t, f.Desktop(name).Highest, cluster.Epoch(epochLead))
}

func TestAnOperatorVouchesForOneRestartUntilAnAnswerShowsOtherwise(t *testing.T) {
	f, name := newReviewFixture(t)
	own := f.nameOf(f.Site)
	f.coldStart()
	first := Vouch{f.Directory.Review.Round}
	f.do(first)
	require.NoError(t, f.ErrIfHeld(f.Desktop(name)))
	require.True(t, f.Grants(own))

	f.coldStart()
	require.ErrorIs(t, first.apply(&txn{State: f.State}), ErrOvertaken)
	require.Error(t, f.ErrIfHeld(f.Desktop(name)))
	second := Vouch{f.Directory.Review.Round}
	f.do(second)
	f.hear("b", Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 5})
	require.ErrorIs(t, second.apply(&txn{State: f.State}), ErrOvertaken)
	require.Error(t, f.ErrIfHeld(f.Desktop(name)))
	require.False(t, f.Grants(own))
}

func TestCopiedReplicasOutweighAWordThatCameBeforeTheyWereRead(t *testing.T) {
	f, name := newReviewFixture(t)
	f.coldStart()
	f.do(Vouch{f.Directory.Review.Round})
	_ = Assign{Name: name, Copied: true}.apply(&txn{State: f.State}) // it counts even if it is stale
	require.Error(t, f.ErrIfHeld(f.Desktop(name)))
	require.False(t, f.Grants(f.nameOf(f.Site)))

	f.coldStart()
	require.ErrorIs(t, Vouch{f.Directory.Review.Round}.apply(&txn{State: f.State}), ErrOvertaken)
}

func TestAStaleTwinGivesWayAndWhatWasDoneToItReachesNobody(t *testing.T) {
	for order, c := range map[string]func(string) Command{
		"nothing": func(string) Command { return Barrier{} },
		"deleted": func(name string) Command { return Trash{Name: name, For: time.Hour} },
		"erased":  func(name string) Command { return Delete{Name: name} },
	} {
		t.Run(order, func(t *testing.T) {
			f, name := newReviewFixture(t)
			id := specOf(name).ID
			f.do(Spread{Name: name, Site: "d"})
			f.Restart(Restart{}, time.Time{})
			f.do(c(name))
			f.answer("b", "c")
			require.True(t, f.Desktop(name).Held)
			require.Equal(t, []Sighting{{Name: name, ID: id, Site: "a", Epoch: 1}}, f.Roll("b", "", 1, false))

			moved := Sighting{Name: name, ID: id, Site: "d", Epoch: 2}
			f.hear("d", moved)
			d := f.Desktop(name)
			require.Equal(t, moved, d.Sighting())
			require.Empty(t, d.Tell)
			require.Zero(t, d.Purged)
			e, _ := f.Erasure(name, id)
			require.Empty(t, e.Sites)
			if order != "erased" {
				require.Equal(t, Stale, f.Doubts("a/1", name, id))
			}
		})
	}
}

func TestWhatLostEntriesErasedStaysErased(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Restart(Restart{}, time.Time{})
	f.hear("b", Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 2, Deleted: true})
	require.True(t, f.Ended(name, specOf(name).ID))
}

func TestARestoredLedgerTakesNoEpochThatAnotherSiteHasHeardOf(t *testing.T) {
	f, name := newReviewFixture(t)
	f.coldStart()
	f.hear("b", Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 5})
	f.answer("c")
	d := f.Desktop(name)
	require.Equal(t, Resident, d.Presence)
	require.Greater(t, d.Epoch, cluster.Epoch(5))
	require.True(t, d.Held, "every site must now answer")

	f.hear("d", Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 3}) // from where it came back
	require.Equal(t, Resident, f.Desktop(name).Presence)
	require.False(t, f.Desktop(name).Held)
}

func TestAForgottenDesktopIsLostUnlessSomeSiteHasSeenItSince(t *testing.T) {
	f, _ := newReviewFixture(t)
	var gone, left Sighting
	for i := 0; left.Name == ""; i++ {
		if name := fmt.Sprint("n", i); !slices.Contains(f.Registrars(name), "a") {
			gone, left = Sighting{Name: name, ID: "1", Site: "a", Epoch: 2}, gone
		}
	}
	later := Sighting{Name: left.Name, ID: "1", Site: "b", Epoch: 3}
	f.Restart(Restart{}, time.Time{})
	for range 2 {
		require.False(t, f.Forgotten())
		f.hear("b", later)
		f.hear("c", gone, left)
		f.answer("d")
	}
	require.Equal(t, later, f.Desktop(left.Name).Sighting())
	require.Equal(t, Nowhere, f.Desktop(gone.Name).Site)
	require.False(t, f.Exists(f.Desktop(gone.Name)))
	require.Equal(t, []cluster.Site{"b", "c", "d"}, f.Desktop(gone.Name).Tell)
}

func (f fixture) upgradeAll() { f.upgradeAllTo(GuardedSince) }

func (f fixture) upgradeAllTo(version int) {
	for node, n := range f.Nodes {
		n.Version = version
		f.Nodes[node] = n
	}
	(&txn{State: f.State}).agree()
}

// Site d was restored or forced under the last release, and its twin runs on or has been erased.
func TestAnUpgradeDoesNotGiveUpTheRealDesktopForATwin(t *testing.T) {
	for _, twin := range []Sighting{{Epoch: 2}, {Epoch: 9}, {Epoch: epochLead}, {Epoch: 4, Deleted: true}} {
		f, name := newReviewFixture(t)
		f.Version = GuardedSince - 1
		f.do(SetPower{Name: name})
		f.upgradeAll()
		twin.Name, twin.ID, twin.Site = name, specOf(name).ID, "d"
		f.hear("d", twin)
		require.Equal(t, Resident, f.Desktop(name).Presence)
	}
}

func TestAnErasureAtAnotherSiteCostsNoDiskInAReview(t *testing.T) {
	f, name := newReviewFixture(t)
	f.coldStart()
	f.hear("d", Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 4, Deleted: true})
	f.hear("b", Sighting{Name: name, ID: specOf(name).ID, Site: "d", Epoch: 4, Deleted: true, Sole: true})
	require.Equal(t, Deleted, f.Desktop(name).Presence)
	require.NotEmpty(t, f.Doubts("a/1", name, specOf(name).ID), "it may have been a twin that was erased")
}

// The backup is from before the upgrade, and the desktop has booted from it in the epoch that its move took.
func TestALedgerIsReviewedAsItIsUpgraded(t *testing.T) {
	for site, presence := range map[cluster.Site]Presence{"a": Resident, "d": Away} {
		f, name := newReviewFixture(t)
		f.Version = GuardedSince - 1
		f.coldStart()
		f.upgradeAll()
		require.NoError(t, f.ErrIfHeld(f.Desktop(name)), "an upgrade waits for no other site")
		require.True(t, f.Grants(f.nameOf(f.Site)))

		f.hear("d", Sighting{Name: name, ID: specOf(name).ID, Site: site, Epoch: 2})
		f.settle(name, Exit{"m", noon})
		require.Equal(t, presence, f.Desktop(name).Presence)
		require.Equal(t, presence == Away, f.Directory.Review.Old)
	}
}

func TestARecoveryInVersion2EndsTheOrdersOfThoseWhoSawLostWrites(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = GuardedSince - 1
	seen := f.Desktop(name).Revision()
	f.Rewind(Restart{Silent: []cluster.Node{"a/2", "a/3"}, LockOut: true}, time.Time{})
	require.ErrorIs(t, Order{Command: Delete{Name: name}, Seen: &Seen{Revision: seen + 5}}.Overtaken(f.Desktop(name)), ErrOvertaken)
}

func TestAReviewFindsTheStandbysThatTheLedgerHasLost(t *testing.T) {
	for _, erasedFirst := range []bool{false, true} {
		f, name := newReviewFixture(t)
		f.Restart(Restart{}, time.Time{})
		f.Rewind(Restart{Silent: []cluster.Node{"a/2", "a/3"}, LockOut: true}, time.Time{})
		if erasedFirst {
			f.do(Delete{Name: name})
		}
		f.hear("d", Sighting{Name: name, ID: specOf(name).ID, Site: "a", Epoch: 1, Standby: true})
		f.hear("c", Sighting{Name: name, ID: "0b", Site: "a", Epoch: 1, Standby: true})
		if !erasedFirst {
			require.Contains(t, f.Desktop(name).Tell, cluster.Site("d"), "so that it sets its checkpoint aside")
			f.do(Delete{Name: name})
		}
		e, _ := f.Erasure(name, specOf(name).ID)
		require.Equal(t, []cluster.Site{"d"}, e.Sites)
	}
}

func TestASecondRestoreFromOneBackupTakesAHigherMark(t *testing.T) {
	restore := func(roll ...Sighting) Sighting {
		f, name := newReviewFixture(t)
		f.coldStart()
		(&txn{State: f.State}).lift()
		f.hear("b", roll...)
		return f.Desktop(name).Sighting()
	}
	first := restore()
	require.Greater(t, restore(first).Rewound, first.Rewound)
}

func TestALedgerThatProvesOldGivesADeletedDesktopItsTimeAgain(t *testing.T) {
	f, name := newReviewFixture(t)
	f.do(Trash{Name: name, For: time.Hour})
	later := f.Desktop(name).Deletion.Until
	f.coldStart()
	(&txn{State: f.State, now: later}).lift()
	require.Equal(t, later.Add(time.Hour), f.Desktop(name).Deletion.Until)
}
