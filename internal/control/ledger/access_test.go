package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

// at applies a command some time after noon.
func (f fixture) at(after time.Duration, c Command) error {
	b := f.batch("a/1", c)
	b.Now = noon.Add(after)
	return f.commit(b)[0]
}

// issue gives ann's desktop a token that lasts a day.
func (f fixture) issue(after time.Duration) pki.TokenID {
	_, id := pki.NewUserToken(noon.Add(after + 24*time.Hour))
	require.NoError(f.t, f.at(after, AddToken{Name: "ann", User: "ann", ID: id}))
	return id
}

func (f fixture) check(id pki.TokenID) error { return f.CheckToken("a/1", "ann", id, noon) }

func annsFixture(t testing.TB) fixture {
	f := newFixture(t, 3)
	f.create("ann")
	f.do(Start{Name: "ann", Epoch: 1})
	f.do(SetUser{Name: "ann", User: "ann"})
	return f
}

func TestOnlyTheHostRefusesATokenThatItDoesNotKnow(t *testing.T) {
	f := annsFixture(t)
	id := f.issue(0)
	require.NoError(t, f.check(id))
	require.ErrorIs(t, f.CheckToken("a/2", "ann", id, id.Expires()), pki.ErrExpired)
	f.do(SetUser{Name: "ann", User: "bob"})
	require.ErrorIs(t, f.check(id), ErrStranger)
	require.NoError(t, f.CheckToken("a/2", "ann", id, noon))
	require.ErrorIs(t, f.at(0, AddToken{Name: "ann", User: "ann", ID: id}), ErrOtherUser)
}

func TestARevokedTokenNeverComesBack(t *testing.T) {
	f := annsFixture(t)
	id, kept := f.issue(0), f.issue(0)
	before := f.Desktop("ann")
	require.NoError(t, f.at(0, Revoke{Revocations: []Revocation{{Token: id}}}))
	require.Equal(t, Welcome, before.Standing(id), "a record was changed in place")
	require.ErrorIs(t, f.CheckToken("a/2", "elsewhere", id, noon), pki.ErrRevoked)
	require.NoError(t, f.check(kept))
	require.ErrorIs(t, f.at(0, AddToken{Name: "ann", User: "ann", ID: id}), pki.ErrRevoked)
	require.ErrorIs(t, f.at(0, RequestMove{Name: "ann", ID: "m", To: "b", Token: id}), pki.ErrRevoked)

	f.create("second")
	f.do(SetUser{Name: "second", User: "ann", Tokens: before.Tokens})
	require.Equal(t, []Standing{Banned, Welcome}, []Standing{f.Desktop("second").Standing(id), f.Desktop("second").Standing(kept)})
}

func TestRevokingAUserSparesLaterTokensEvenIfTheClockIsBehind(t *testing.T) {
	f := annsFixture(t)
	old := f.issue(0)
	revoke := Revoke{Revocations: []Revocation{{User: "ann", Before: noon.Add(time.Hour)}}}
	require.NoError(t, f.at(0, revoke))
	renewed := f.issue(time.Minute)
	require.NoError(t, f.at(0, revoke))
	require.ErrorIs(t, f.check(old), pki.ErrRevoked)
	require.NoError(t, f.check(renewed))
}

func TestADesktopThatArrivesLosesWhatWasRevokedHere(t *testing.T) {
	f := busyFixture(t)
	_, id := pki.NewUserToken(noon.Add(time.Hour))
	_, kept := pki.NewUserToken(noon.Add(time.Hour))
	history := History{Access: Access{User: "bob", Tokens: []Token{{ID: id}, {ID: kept}}, Pin: &Pin{By: "ada"}}}
	f.do(Accept{Name: "bob", ID: "bob0", Attempt: Attempt{
		Epoch: 2, From: cluster.Member{Node: "b/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas, History: history,
	}})
	require.NoError(t, f.at(0, Revoke{Revocations: []Revocation{{Token: id}}}))
	require.NoError(t, f.CheckToken("a/1", "bob", kept, noon))
	f.do(Close{Name: "bob", Epoch: 2, Moved: true})
	d := f.Desktop("bob")
	require.Equal(t, []Standing{Banned, Welcome}, []Standing{d.Standing(id), d.Standing(kept)})
	require.Equal(t, "ada", d.Pin.By)
}

func TestRevocationsAreOwedUntilDeliveredAndKeptUntilSpent(t *testing.T) {
	f := annsFixture(t)
	news := []Revocation{{Token: f.issue(0)}, {User: "bob", Before: noon}}
	for range 2 {
		require.NoError(t, f.at(0, Revoke{Revocations: news, Tell: []cluster.Site{"a", "b", "c"}}))
	}
	restored := NewState("a")
	require.NoError(t, restored.restore(f.Snapshot()()))
	require.Equal(t, f.Revoked, restored.Revoked)
	require.Equal(t, f.Desktop("ann").Access, restored.Desktop("ann").Access)

	f.do(LoseSite{Site: "c"})
	f.do(Delivered{Site: "b", Revocations: news[:1]})
	require.Equal(t, map[cluster.Site][]Revocation{"b": news[1:]}, f.Revoked.Owed)
	f.do(Delivered{Site: "b", Revocations: news})
	require.Empty(t, f.Revoked.Owed)

	for _, c := range []struct {
		after         time.Duration
		tokens, users int
	}{{47 * time.Hour, 1, 1}, {49 * time.Hour, 0, 1}, {pki.MaxUserTokenLife + 25*time.Hour, 0, 0}} {
		require.NoError(t, f.at(c.after, Revoke{}))
		require.Equal(t, []int{c.tokens, c.users}, []int{len(f.Revoked.Tokens), len(f.Revoked.Users)}, c.after)
	}
}

func TestOnlyTokensThatHaveEndedMakeRoom(t *testing.T) {
	f := annsFixture(t)
	first := f.issue(0)
	for range MaxTokens - 1 {
		f.issue(time.Hour)
	}
	_, id := pki.NewUserToken(noon.Add(48 * time.Hour))
	add := AddToken{Name: "ann", User: "ann", ID: id}
	require.ErrorIs(t, f.at(time.Hour, add), ErrTooManyTokens)
	require.NoError(t, f.at(24*time.Hour, add))
	require.Equal(t, Stranger, f.Desktop("ann").Standing(first))
}

func TestAnOperatorComesFirst(t *testing.T) {
	f := annsFixture(t)
	id := f.issue(0)
	require.NoError(t, f.at(0, RequestMove{Name: "ann", ID: "1", To: "b", Token: id}))
	f.do(SetPin{Name: "ann", Pinned: true})
	require.Equal(t, Cancelled, f.Desktop("ann").Move("1").Outcome)
	require.ErrorIs(t, f.at(0, RequestMove{Name: "ann", ID: "2", To: "b", Token: id}), ErrPinned)

	f.do(RequestMove{Name: "ann", ID: "3", To: "b"})
	f.do(SetPin{Name: "ann", Pinned: true})
	f.do(SetPin{Name: "ann"})
	require.ErrorIs(t, f.at(0, RequestMove{Name: "ann", ID: "4", To: "a", Token: id}), ErrOperatorMove)
	require.Equal(t, "3", f.Desktop("ann").Pending().ID)
}

func TestNoStretchOfTimeHoldsMoreMovesThanTheAllowance(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		f := annsFixture(t)
		tokens := []pki.TokenID{f.issue(0), f.issue(0)}
		var now time.Duration
		var taken []time.Duration
		for i, gap := range rapid.SliceOfN(rapid.SampledFrom([]time.Duration{0, 0, 0, time.Second, time.Minute, 5 * time.Minute}), 20, 80).Draw(rt, "gaps") {
			now += gap
			request := RequestMove{Name: "ann", ID: fmt.Sprint(i), To: "b", Token: tokens[i%2]}
			foreseen := f.Desktop("ann").Refuses(request, noon.Add(now))
			require.Equal(rt, foreseen, f.at(now, request))
			if limit, ok := errors.AsType[*LimitError](foreseen); ok {
				require.GreaterOrEqual(rt, len(taken), AllowanceBurst)
				require.NoError(rt, f.Desktop("ann").Refuses(request, noon.Add(now+limit.Wait)))
				continue
			}
			require.NoError(rt, foreseen)
			taken = append(taken, now)
			for j, first := range taken {
				require.LessOrEqual(rt, len(taken)-j, AllowanceBurst+int((now-first)/AllowanceInterval))
			}
		}
		require.NoError(rt, f.at(now, Prepare{Name: "ann", Site: "b", Token: tokens[0]}), "hints have an allowance of their own")
	})
}

func TestAPinCancelsTheMoveOfAnAdminsConnect(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	f.do(RequestMove{Name: "ann", ID: "1", To: "b", Following: true})
	f.do(SetPin{Name: "ann", Pinned: true})
	require.Equal(t, Cancelled, f.Desktop("ann").Move("1").Outcome)
	require.ErrorIs(t, f.try(RequestMove{Name: "ann", ID: "2", To: "b", Following: true}), ErrPinned)
}
