package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

var lostBob = Sighting{Name: "bob", ID: "bob0", Site: "c", Epoch: 3}

// withOrphan returns a site that has a standby of bob, who was lost with site c.
func withOrphan(t *testing.T) fixture {
	f := newFixture(t, 3).upgraded()
	f.do(Keep{Sighting: lostBob, Spec: specOf("bob"), On: "a/1"})
	f.do(LoseSite{Site: "c"})
	return f
}

// claimBob begins a recovery from a checkpoint in which lee has bob, and a token.
func (f fixture) claimBob(latest Sighting) {
	d := f.Desktop("bob")
	c := Checkpoint{Epoch: lostBob.Epoch, Access: Access{User: "lee", Tokens: []Token{{ID: pki.TokenID{1}}}}}
	f.do(Recover{Sighting: latest, Recovery: Recovery{Checkpoint: c}, Term: d.Term, Replicas: d.Replicas})
}

func (f fixture) grantBob() *Desktop {
	f.do(Grant{Name: "bob", ID: "bob0", Epoch: 2 * epochLead})
	return f.Desktop("bob")
}

func TestADesktopThatWasDeletedAfterItsCheckpointComesBackDeleted(t *testing.T) {
	owner := newFixture(t, 3).upgraded()
	owner.create("bob")
	owner.do(Told{Name: "bob", Site: "b", Epoch: 1})
	owner.do(Trash{Name: "bob"})
	require.Equal(t, []cluster.Site{"b"}, owner.Desktop("bob").Tell, "the registrars outlive this site")
	require.Equal(t, owner.Desktop("bob").Epoch, owner.Desktop("bob").Sighting().Trashed)

	for trashed, deleted := range map[cluster.Epoch]bool{2: false, 4: true} {
		f, latest := withOrphan(t), lostBob
		latest.Trashed = trashed
		f.claimBob(latest)
		d := f.grantBob()
		require.Equal(t, Resident, d.Presence)
		require.Equal(t, []bool{deleted, deleted, deleted}, []bool{d.Deletion != nil, d.Stopped, len(d.Tokens) == 0})
	}
}

// Every site has been restored, so none knows whether the checkpoint's token was revoked, and no ledger lists it.
func TestARecoveryAfterARestoreOfEverySiteRevivesNoToken(t *testing.T) {
	steps := []func(fixture){
		func(f fixture) {
			require.NoError(t, f.at(0, Enrol{Site: "b", View: f.Directory.View, Last: true, Review: f.Directory.Review.Round}))
		},
		func(f fixture) { f.do(Confirm{}) },
		func(f fixture) { f.do(Confirm{Restored: true}) },
	}
	for recoveredAfter := range len(steps) + 1 {
		f, unique := withOrphan(t), uint64(99)
		f.commit(batch{By: f.Member("a/1"), Daemon: unique, After: f.Nodes["a/1"].Joined, Memory: f.memory, Cold: true, Restored: true, Now: noon})
		for _, step := range steps[:recoveredAfter] {
			step(f)
		}
		f.claimBob(lostBob)
		require.Equal(t, recoveredAfter == 1, f.Suspends(f.grantBob(), pki.TokenID{1}), recoveredAfter)
		for _, step := range steps[recoveredAfter:] {
			step(f)
		}
		require.Equal(t, Banned, f.Desktop("bob").Standing(pki.TokenID{1}), recoveredAfter)
	}
}

func TestARestoredSiteDoubtsTheTokensOfADesktopThatWasArriving(t *testing.T) {
	f, token := newFixture(t, 3).upgraded(), pki.TokenID{1}
	f.Desktops["bob"] = &Desktop{Name: "bob", Presence: Away, Attempt: &Attempt{From: cluster.Member{Node: "b/1"}, History: History{Access: Access{Tokens: []Token{{ID: token}}}}}}
	f.startRestored()
	f.answer("b")
	require.True(t, f.Suspicion.Covers(token))
}

func TestARecoveryDoesNotGiveADesktopBackToItsLastUser(t *testing.T) {
	owner := ownerOfBob(t, "lee")
	owner.do(SetUser{Name: "bob", User: "max"})

	f := withOrphan(t)
	f.do(Revoke{Revocations: owner.Revoked.Owed["b"]})
	f.claimBob(lostBob)
	require.Equal(t, Access{User: "max"}, f.grantBob().Access)
}

func TestAHandoverIsNoEarlierThanTheCheckpointsOfADesktopWhoseEpochHasGoneBack(t *testing.T) {
	owner := newFixture(t, 3).upgraded()
	d := owner.create("bob")
	d.Outranks, d.User, d.Standbys = epochLead, "lee", []cluster.Site{"b"}
	c := d.Checkpoint(page.Hash{}, noon)
	owner.do(SetUser{Name: "bob", User: "max"})
	d.HandedOver = owner.Revoked.Owed["b"][0]
	require.Equal(t, "max", d.RecoveredAccess(c).User)
}

// Another site was granted the name, and has deleted and restored the desktop. That news comes before the registrar's refusal.
func TestARefusedRecoveryEndsAlthoughItsStandbyHasBeenPurged(t *testing.T) {
	f := withOrphan(t)
	f.claimBob(lostBob)
	f.do(Purge{Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: epochLead + 4}})
	f.do(Grant{Name: "bob", ID: "bob0"})
	f.do(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: epochLead + 5}, Spec: specOf("bob")})
}

func TestALatePurgeSparesAnOrphanFromAfterTheRestore(t *testing.T) {
	f := withOrphan(t)
	f.do(Purge{Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: lostBob.Epoch - 2}})
	require.True(t, f.Orphaned(f.Desktop("bob")))
}

func TestADesktopIsMarkedOnlyIfItMayHaveGoneBack(t *testing.T) {
	for _, silent := range [][]cluster.Node{{"a/3"}, {"a/2", "a/3"}} {
		f := newFixture(t, 3).upgraded()
		f.create("ann")
		f.Rewind(Restart{Silent: silent, LockOut: len(silent) > 1}, time.Time{})
		require.Equal(t, len(silent) > 1, f.Desktop("ann").Sighting().Rewound != 0)
		require.Equal(t, len(silent) > 1, f.Desktop("ann").Discontinued(&Seen{Revision: 1000}), "a disk that was opened in entries that are lost")
	}
}

// A site that has missed the loss grants the name to a new desktop.
func TestAnOrphanWhoseNameIsTakenIsKept(t *testing.T) {
	f := withOrphan(t)
	holders := f.Desktop("bob").Copies()
	f.do(Learn{Sighting{Name: "bob", ID: "another", Site: "b", Epoch: lostBob.Epoch + 1}})
	require.Len(t, holders, 3)
	for _, node := range holders {
		require.Equal(t, Namesake, f.Doubts(node, "bob", "bob0"))
	}
}

func TestARecoveryEndsTheOpenDiskOfADesktopThatHasGoneBackBefore(t *testing.T) {
	owner := newFixture(t, 3).upgraded()
	owner.create("bob")
	for range 5 {
		owner.Rewind(Restart{Silent: []cluster.Node{"a/2", "a/3"}, LockOut: true}, time.Time{})
	}
	f := withOrphan(t)
	f.claimBob(lostBob)
	require.True(t, f.grantBob().Discontinued(&Seen{Revision: owner.Desktop("bob").Revision()}))
}

func TestAnyOtherSitesWordLetsADeletionOutliveItsSite(t *testing.T) {
	for who, confirm := range map[string]func(seen Sighting) Command{
		"a registrar": func(seen Sighting) Command { return Told{Name: seen.Name, Site: "b", Epoch: seen.Epoch} },
		"a standby":   func(seen Sighting) Command { return Purged{Sighting: seen, By: "d"} },
	} {
		t.Run(who, func(t *testing.T) {
			f, name := newReviewFixture(t)
			d := f.upgraded().Desktop(name)
			d.Standbys = []cluster.Site{"c", "d"}
			for _, end := range []Command{Trash{Name: name}, Erase{Name: name}} {
				f.do(end)
				require.Equal(t, []cluster.Site{"b", "c", "d"}, f.Unheard(name, d.Spec.ID))
				f.do(confirm(f.Desktop(name).Sighting()))
				require.Empty(t, f.Unheard(name, d.Spec.ID))
			}
		})
	}
}

// The registrar was silent when the operator decided, and is the only site that had heard.
func TestARegistrarsGrantBringsTheNewsOfADeletion(t *testing.T) {
	f := withOrphan(t)
	f.claimBob(lostBob)
	f.do(Grant{Name: "bob", ID: "bob0", Epoch: 2 * epochLead, Trashed: lostBob.Epoch + 1})
	require.NotNil(t, f.Desktop("bob").Deletion)
	require.Empty(t, f.Desktop("bob").Tokens)
}

func TestADesktopFromASiteThatMissedASweepHasNoLiveToken(t *testing.T) {
	sweepOf := func(user string, tell ...cluster.Site) Command {
		return Revoke{Revocations: []Revocation{{Sweep: Sweep{ID: 1, User: user}}}, Tell: tell}
	}
	lose := LoseSite{Site: "c"}
	for _, c := range []struct {
		commands []Command
		want     Standing
	}{
		{[]Command{sweepOf("lee", "c"), lose}, Banned},
		{[]Command{lose, sweepOf("lee")}, Banned},
		{[]Command{sweepOf("lee"), lose}, Welcome},
		{[]Command{lose, sweepOf("max")}, Welcome},
	} {
		f := newFixture(t, 3).upgraded()
		f.do(Keep{Sighting: lostBob, Spec: specOf("bob"), On: "a/1"})
		for _, command := range c.commands {
			f.do(command)
		}
		f.claimBob(lostBob)
		require.Equal(t, c.want, f.grantBob().Standing(pki.TokenID{1}), c.commands)
	}
}
