package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// ownerOfBob returns the site that had lostBob, with a standby at b.
func ownerOfBob(t *testing.T, user string) fixture {
	owner := newFixture(t, 3).upgraded()
	d := owner.create("bob")
	d.Epoch, d.User, d.Standbys = lostBob.Epoch, user, []cluster.Site{"b"}
	return owner
}

// assignAt assigns a desktop through a node whose clock shows the second.
func (f fixture) assignAt(second int64, name, user string) {
	b := f.batch("a/1", SetUser{Name: name, User: user})
	b.Now = time.Unix(second, 0)
	require.NoError(f.t, f.commit(b)[0])
}

// recoversBobFor returns the user that bob has once he is recovered from the checkpoint.
func (f fixture) recoversBobFor(c Checkpoint) string {
	d := f.Desktop("bob")
	f.do(Recover{Sighting: lostBob, Recovery: Recovery{Checkpoint: c}, Term: d.Term, Replicas: d.Replicas})
	return f.grantBob().User
}

func (f fixture) checkpointOfBob() Checkpoint {
	return f.Desktop("bob").Checkpoint(page.Hash{}, time.Time{})
}

func TestARecoveryKeepsADesktopsFirstUser(t *testing.T) {
	owner, f := ownerOfBob(t, ""), withOrphan(t)
	c := owner.checkpointOfBob()
	owner.do(SetUser{Name: "bob", User: "max"})
	f.do(Revoke{Revocations: owner.Revoked.Owed["b"]})
	require.Equal(t, "max", f.recoversBobFor(c))
}

func TestARecoveryKeepsTheLastUserWhateverTheClocksSay(t *testing.T) {
	owner, f := ownerOfBob(t, "lee"), withOrphan(t)
	c := owner.checkpointOfBob()
	owner.assignAt(100, "bob", "max")
	owner.assignAt(50, "bob", "kim")
	f.do(Revoke{Revocations: owner.Revoked.Owed["b"]})
	require.Equal(t, "kim", f.recoversBobFor(c))
}

func TestARecoveryKeepsTheUserOfACheckpointThatOutranItsHandover(t *testing.T) {
	owner, f := ownerOfBob(t, "lee"), withOrphan(t)
	owner.do(SetUser{Name: "bob", User: "max"})
	f.do(Revoke{Revocations: owner.Revoked.Owed["b"]})
	owner.do(SetUser{Name: "bob", User: "kim"})
	require.Equal(t, "kim", f.recoversBobFor(owner.checkpointOfBob()))
}

func TestAHandoverIsKeptThoughItComesBeforeTheNewsOfItsDesktop(t *testing.T) {
	r := Revocation{Handover: Handover{Name: "bob", ID: "bob0", Epoch: 2, User: "max"}}
	for name, news := range map[string]func(fixture) Command{
		"its creation": func(fixture) Command { return Learn{lostBob} },
		"its leaving": func(f fixture) Command {
			f.create("bob").Attempt = &Attempt{Epoch: 2, To: "c/1"}
			return Close{Name: "bob", Epoch: 2, Moved: true}
		},
	} {
		f := newFixture(t, 3).upgraded()
		late := news(f)
		f.do(Revoke{Revocations: []Revocation{r}})
		f.do(late)
		require.Equal(t, "max", f.Desktop("bob").RecoveredAccess(Checkpoint{Epoch: 1}).User, name)
	}
}

// handedOver is an answer to a review from a site that was told of a change of user, and of no boot.
func handedOver(name, user string, epoch cluster.Epoch) Sighting {
	id := specOf(name).ID
	return Sighting{Name: name, ID: id, Site: "a", Epoch: 1, HandedOver: Revocation{Before: time.Unix(100, 0), Handover: Handover{Name: name, ID: id, Epoch: epoch, User: user}}}
}

func TestAReviewTakesTheLatestOfTheHandoversThatItFinds(t *testing.T) {
	f, name := newReviewFixture(t)
	f.coldStart()
	f.hear("b", handedOver(name, "max", 2))
	f.hear("c", handedOver(name, "kim", 4))
	f.hear("d", handedOver(name, "lee", 3))
	require.Equal(t, "kim", f.Desktop(name).User)
}

func TestAReviewUndoesNoAssignmentThatWasMadeSinceTheRestore(t *testing.T) {
	f, name := newReviewFixture(t)
	lost := handedOver(name, "max", 5)
	f.coldStart()
	f.do(Vouch{f.Directory.Review.Round})
	f.assignAt(50, name, "kim")
	f.coldStart()
	f.hear("b", lost)
	f.answer("c", "d")
	require.Equal(t, "kim", f.Desktop(name).User)
	told := f.Revoked.Owed["b"][len(f.Revoked.Owed["b"])-1]
	require.Equal(t, "kim", told.Handover.User)
	require.True(t, told.follows(lost.HandedOver), "or a recovery would undo it")
}

func TestAReviewIgnoresAHandoverFromBeforeTheDesktopCame(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Desktop(name).Epoch, f.Desktop(name).User = 3, "kim"
	f.coldStart()
	f.hear("b", handedOver(name, "max", 2))
	require.Equal(t, "kim", f.Desktop(name).User)
}

func TestAReviewFindsTheHandoverOfADesktopThatWasArriving(t *testing.T) {
	f, _ := newReviewFixture(t)
	f.do(Keep{Sighting: lostBob, Spec: specOf("bob"), On: "a/1"})
	a := Attempt{Epoch: 4, From: cluster.Member{Node: "c/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas, History: History{Access: Access{User: "lee"}}}
	f.do(Accept{Name: "bob", ID: "bob0", Attempt: a})
	f.coldStart()
	f.do(Close{Name: "bob", Epoch: a.Epoch, Moved: true})
	f.hear("b", handedOver("bob", "max", a.Epoch))
	require.Equal(t, "max", f.Desktop("bob").User)
}

// The second restart may have been a restore, to a backup that has the assignment. So a handover that the review finds may be earlier or later.
func TestDatesOrderAnAssignmentInAReviewAndALostOneButLeaveNoToken(t *testing.T) {
	for assigned, want := range map[int64]string{50: "max", 150: "kim"} {
		f, name := newReviewFixture(t)
		f.Version = Version4
		f.coldStart()
		f.assignAt(assigned, name, "kim")
		_, token := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		f.do(AddToken{Name: name, User: "kim", ID: token})
		f.coldStart()
		lost := handedOver(name, "max", 5)
		f.hear("b", lost)
		f.answer("c", "d")
		d := f.Desktop(name)
		require.Equal(t, want, d.User)
		require.Empty(t, d.Tokens)
		require.True(t, d.HandedOver.follows(lost.HandedOver) && d.HandedOver.Handover.User == want)
		require.Zero(t, d.Authenticity)
	}
}

func TestAChangeOfUserNeedsAnotherSiteThoughTheLeaseIsWaived(t *testing.T) {
	owner := ownerOfBob(t, "lee")
	owner.SiteLeases.Waived = true
	owner.do(SetUser{Name: "bob", User: "max"})
	require.False(t, owner.HandoverHeard("bob"))
	owner.do(Delivered{Site: "b", Revocations: []Revocation{owner.Desktop("bob").HandedOver}})
	require.True(t, owner.HandoverHeard("bob"))
}

// rollOfBystander is that of a site which has been told of a handover, and of nothing else about its desktop.
func rollOfBystander(t *testing.T, r Revocation, review bool) []Sighting {
	bystander := newFixture(t, 3).upgraded()
	bystander.do(Revoke{Revocations: []Revocation{r}})
	require.Equal(t, Unknown, bystander.Desktop(r.Handover.Name).Presence)
	return bystander.Roll("a", "", 10, review)
}

func TestARegistrarCollectsAHandoverFromASiteThatNeverHeardOfItsDesktop(t *testing.T) {
	r := Revocation{Handover: Handover{Name: "bob", ID: "bob0", Epoch: lostBob.Epoch, User: "max"}}
	for name, knows := range map[string]bool{"that knows of it": true, "that has yet to hear of it": false} {
		f := newFixture(t, 3).upgraded()
		if knows {
			f.do(Learn{lostBob})
		}
		require.NoError(t, f.enrol("b", rollOfBystander(t, r, false)...))
		f.do(Learn{lostBob})
		require.Equal(t, r, f.Desktop("bob").News().HandedOver, name)
	}
}

func TestAReviewFindsAHandoverAtASiteThatNeverHeardOfItsDesktop(t *testing.T) {
	f, name := newReviewFixture(t)
	f.Version = Version5
	f.coldStart()
	f.hear("d", rollOfBystander(t, handedOver(name, "max", 2).HandedOver, true)...)
	f.answer("b", "c")
	require.Equal(t, "max", f.Desktop(name).User)
	require.True(t, f.Desktop(name).InUse())
}
