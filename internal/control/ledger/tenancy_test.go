package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestOnlyItsLastUserIsGivenARunningDesktop(t *testing.T) {
	f := annsFixture(t).upgraded()
	toBob := SetUser{Name: "ann", User: "bob", Vacant: true}
	require.ErrorIs(t, f.try(toBob), ErrOccupied)
	f.do(SetUser{Name: "ann", Vacant: true})
	require.ErrorIs(t, f.try(toBob), ErrOccupied, "by way of nobody")
	require.ErrorIs(t, f.try(SetUser{Name: "ann", User: "ann", Generation: PerPerson, Vacant: true}), ErrOccupied, "a namesake")
	f.do(SetUser{Name: "ann", User: "ann", Vacant: true})
	f.do(SetPower{Name: "ann"})
	f.do(toBob)
}

func TestARecordKnowsWhoseEachTokenIs(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.do(SetUser{Name: "ann", User: "ann", Generation: 7})
	f.issue(0)
	require.EqualValues(t, 7, f.Users["ann"][0].Generation)
	require.EqualValues(t, 7, f.TokensOf("ann", noon)[0].Generation)
}

func TestARestoredDesktopInheritsNoNamesakesToken(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.do(SetUser{Name: "ann", User: "ann", Generation: 1, Undeleted: true, Unasked: []cluster.Site{"b"}})
	own, namesakes := Token{ID: pki.TokenID{1}, Generation: 1}, Token{ID: pki.TokenID{2}, Generation: 2}
	f.do(Inherit{Name: "ann", User: "ann", Epoch: 1, From: "b", Tokens: []Token{own, namesakes}})
	require.Equal(t, []pki.TokenID{own.ID}, f.Desktop("ann").Unrevoked())
}

func TestALedgerInVersion4KeepsNoTenancy(t *testing.T) {
	f := annsFixture(t)
	f.Version = Version4
	f.do(SetUser{Name: "ann", User: "bob", Generation: 2, Vacant: true})
	require.Zero(t, f.Desktop("ann").Tenancy)
}

func TestADesktopIsIntendedForItsUserUntilItIsFirstAssigned(t *testing.T) {
	f := annsFixture(t).upgraded()
	spec := f.Desktop("ann").Spec
	spec.ID = "b0b"
	f.do(Create{Name: "bob", Spec: spec, User: "bob"})
	f.do(Grant{Name: "bob", ID: spec.ID, Epoch: 1})
	require.Equal(t, "bob", f.Desktop("bob").Intended)
	f.do(SetUser{Name: "bob"})
	require.Empty(t, f.Desktop("bob").Intended)
}

func TestALateTokenIsRefusedAfterARevocationDuringACutover(t *testing.T) {
	f := annsFixture(t).upgraded()
	issue := AddToken{Name: "ann", User: "ann", ID: pki.TokenID{1}}
	late := f.look(issue)
	f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
	f.do(Open{Name: "ann", Epoch: 1, MoveID: "m", To: "b/1"})
	f.do(Revoke{Revocations: []Revocation{{User: "ann", Before: noon}}})
	f.do(Close{Name: "ann", Epoch: 2})
	require.ErrorIs(t, f.give(late), ErrOvertaken)
	require.NoError(t, f.give(f.look(issue)))
}

func TestARestoreOfTheOnlySiteEndsItsTokensInVersion5(t *testing.T) {
	for alone, want := range map[bool]Standing{true: Banned, false: Welcome} {
		f := annsFixture(t)
		f.Version = Version5
		if alone {
			f.Directory.Sites = []cluster.Site{f.Site}
		}
		old := f.issue(0)
		f.coldStart()
		require.Equal(t, Welcome, f.Desktop("ann").Standing(old), "after a power cut")
		renewed := f.issue(time.Second)
		_ = f.at(0, Assign{Name: "ann", Copied: true}) // which tells of the copies even if it is late
		require.Equal(t, want, f.Desktop("ann").Standing(old))
		require.Equal(t, want, f.recorded(old))
		require.Equal(t, Welcome, f.Desktop("ann").Standing(renewed))
	}
}

func TestARestoreFromBeforeAnUpgradeEndsTheOnlySitesTokens(t *testing.T) {
	f := annsFixture(t)
	f.Version, f.Directory.Sites = Version4, []cluster.Site{f.Site}
	old := f.issue(0)
	f.coldStart()
	require.Equal(t, Version4, f.Version)
	for _, node := range []cluster.Node{"a/1", "a/2", "a/3"} {
		unique := f.Index + 1
		f.commit(batch{By: cluster.Member{Node: node, Incarnation: cluster.Incarnation(unique)}, Daemon: unique, After: f.Nodes[node].Joined, Memory: f.memory, Version: Version5})
	}
	require.Equal(t, Version5, f.Version)
	require.Equal(t, Welcome, f.Desktop("ann").Standing(old), "after an upgrade")
	_ = f.at(0, Assign{Name: "ann", Copied: true})
	require.Equal(t, Banned, f.Desktop("ann").Standing(old))
}

func TestASiteKnowsTheTracesOfAUser(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.do(SetUser{Name: "ann", User: "ann", Generation: 7})
	f.do(SetUser{Name: "ann"})
	f.Directory.Sites = []cluster.Site{f.Site, "b"}
	far := &Desktop{Name: "far", Presence: Away, Site: "b"}
	far.Epoch, far.HandedOver.Handover.User, f.Desktops["far"] = 2, "ann", far
	require.Equal(t, map[string]uint64{"b": 0}, f.KeptElsewhere("ann"))
	require.EqualValues(t, 7, f.Generations["ann"])
	far.Trashed = 2
	require.Empty(t, f.KeptElsewhere("ann"))
}

func TestARecoveryKnowsTheGenerationOfALaterUser(t *testing.T) {
	f := annsFixture(t).upgraded()
	before := Checkpoint{Epoch: 1, Access: f.Desktop("ann").Access}
	f.do(SetUser{Name: "ann", User: "sam", Generation: 7})
	access := f.Desktop("ann").RecoveredAccess(before)
	require.Equal(t, "sam", access.User)
	require.EqualValues(t, 7, access.Generation)
}

func TestARecoveryGivesANamesakeNoTokenOfItsCheckpoint(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.issue(0)
	before := Checkpoint{Epoch: 1, Access: f.Desktop("ann").Access}
	f.do(SetUser{Name: "ann"})
	f.do(SetUser{Name: "ann", User: "ann", Generation: 7})
	require.Empty(t, f.Desktop("ann").RecoveredAccess(before).Tokens)
}

func TestNoDateChoosesBetweenAnAssignmentInAReviewAndALostOne(t *testing.T) {
	var users []string
	for _, assigned := range []int64{50, 150} {
		f, name := newReviewFixture(t)
		f.upgraded().coldStart()
		f.assignAt(assigned, name, "kim")
		f.coldStart()
		lost := handedOver(name, "max", 5)
		f.hear("b", lost)
		f.answer("c", "d")
		users = append(users, f.Desktop(name).User)
	}
	require.Equal(t, []string{"", ""}, users)
}

func TestALedgerMentionsAUserWhereverAListWouldFindThem(t *testing.T) {
	away := &Desktop{Name: "d", Presence: Away, Epoch: 2, Replicas: []cluster.Member{{Node: "a/1"}}}
	own, misspelt := &Desktop{Name: "d"}, &Desktop{Name: "d"}
	away.HandedOver.Handover.User, own.User, misspelt.User = "ann", "ann", "Ann"
	for trace, s := range map[string]*State{
		"a desktop":             {Desktops: map[string]*Desktop{"d": own}},
		"another spelling":      {Desktops: map[string]*Desktop{"d": misspelt}},
		"a desktop elsewhere":   {Desktops: map[string]*Desktop{"d": away}},
		"a desktop to be made":  {Claims: map[string]Claim{"d": {User: "Ann"}}},
		"a desktop that left":   {Leavers: []Leaver{{Name: "d", User: "Ann"}}},
		"a token":               {Users: Users{"ann": {{ID: pki.TokenID{1}}}}},
		"an earlier generation": {Generations: map[string]uint64{"ann": PerPerson}},
		"a merged generation":   {MergedUsers: map[string]Merges{"ann": {2: 1}}},
	} {
		require.True(t, s.Mentions("ann"), trace)
		require.False(t, s.Mentions("bob"), trace)
	}
}
