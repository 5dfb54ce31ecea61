package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestARestoredSiteThatNoOtherLivesToAnswerLetsNoTokenIn(t *testing.T) {
	copied := func(f fixture) { (&txn{State: f.State}).distrust() }
	answered := func(f fixture) { f.answer("b") }
	lost := func(f fixture) {
		for _, site := range []cluster.Site{"b", "c", "d"} {
			f.do(LoseSite{Site: site})
		}
	}
	for history, c := range map[string]struct {
		steps []func(fixture)
		opens bool
	}{
		"the copies are found first": {[]func(fixture){copied, lost}, false},
		"the sites are lost first":   {[]func(fixture){lost, copied}, false},
		"a site has answered":        {[]func(fixture){copied, answered, lost}, true},
		"a mere power cut":           {[]func(fixture){lost}, true},
	} {
		for _, version := range []int{Version5, Version6} {
			f, name := newReviewFixture(t)
			f.Version = version
			_, token := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
			f.do(SetUser{Name: name, User: "kim"})
			f.do(AddToken{Name: name, User: "kim", ID: token})
			f.coldStart()
			for _, step := range c.steps {
				step(f)
			}
			require.Equal(t, c.opens, f.Desktop(name).Standing(token) == Welcome && !f.Suspends(f.Desktop(name), token), history)
		}
	}
}

func TestADeletionIsKeptIfItsRegistrarIsLostBeforeItAnswers(t *testing.T) {
	for _, answered := range []bool{false, true} {
		f, name := newReviewFixture(t)
		f.Version = Version5
		f.do(Trash{Name: name, For: time.Hour})
		f.coldStart()
		registrars := Except(f.Registrars(name), f.Site)
		for _, site := range registrars {
			if answered {
				f.answer(site)
			}
		}
		f.do(LoseSite{Site: registrars[0]})
		require.Equal(t, !answered, f.Desktop(name).Deletion.Reprieved())
	}
}

// suspecting is an only site that has found its files to be copies.
func suspecting(t *testing.T) (f fixture, old, renewed pki.TokenID) {
	f = annsFixture(t)
	f.Version, f.Directory.Sites = Version6, []cluster.Site{f.Site}
	old = f.issue(0)
	f.coldStart()
	require.False(t, f.Suspends(f.Desktop("ann"), old), "after a power cut")
	renewed = f.issue(time.Second)
	_ = f.at(0, Assign{Name: "ann", Copied: true})
	require.True(t, f.Suspends(f.Desktop("ann"), old))
	require.False(t, f.Suspends(f.Desktop("ann"), renewed))
	require.Empty(t, f.Revoked.Tokens, "another site could hear of it")
	require.ErrorIs(t, f.ErrIfHeld(f.Desktop("ann")), ErrSuspected)
	return f, old, renewed
}

func TestAnOnlySiteSuspendsItsTokensUntilAnOperatorSaysWhetherItWasRestored(t *testing.T) {
	for restored, want := range map[bool]Standing{true: Banned, false: Welcome} {
		f, old, renewed := suspecting(t)
		f.coldStart()
		require.True(t, f.Suspends(f.Desktop("ann"), old), "after another power cut")
		f.do(Confirm{Restored: restored})
		require.False(t, f.Suspends(f.Desktop("ann"), old))
		require.Equal(t, want, f.Desktop("ann").Standing(old))
		require.Equal(t, want, f.recorded(old))
		require.Equal(t, Welcome, f.Desktop("ann").Standing(renewed))
		require.NoError(t, f.ErrIfHeld(f.Desktop("ann")))
	}
}

func TestAWordThatIsTakenBackNamesTheDesktopsThatHaveLeftSince(t *testing.T) {
	f, old, _ := suspecting(t)
	f.upgraded().do(Confirm{})
	(&txn{State: f.State}).surrender(Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: 99})
	tokens, left := Confirm{Restored: true}.Concerns(f.State)
	require.Equal(t, []pki.TokenID{old}, tokens)
	require.Equal(t, []string{"ann"}, left)
}

func TestALedgerThatKeepsNoEarlierWordDoesNotClaimToTakeItBack(t *testing.T) {
	f, _, _ := suspecting(t)
	f.do(Confirm{})
	require.ErrorIs(t, Confirm{Restored: true}.ErrIfUntrue(f.State), ErrUnsuspected)
}

func TestARestoreOfTheFirstSiteEndsNoTokenElsewhere(t *testing.T) {
	f, old, _ := suspecting(t)
	f.do(AddSites{[]cluster.Site{"b"}})
	f.answer("b")
	require.True(t, f.Suspends(f.Desktop("ann"), old), "a site that has only just joined would answer the same")
	f.do(Confirm{Restored: true})
	require.Equal(t, Stranger, f.Desktop("ann").Standing(old))
	require.Empty(t, f.Revoked.Tokens)
	require.Equal(t, Welcome, f.recorded(old))
}
