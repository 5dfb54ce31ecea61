package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestARestoredSiteThatNoOtherLivesToAnswerEndsItsTokens(t *testing.T) {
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
		f, name := newReviewFixture(t)
		f.Version = Version5
		_, token := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		f.do(SetUser{Name: name, User: "kim"})
		f.do(AddToken{Name: name, User: "kim", ID: token})
		f.coldStart()
		for _, step := range c.steps {
			step(f)
		}
		require.Equal(t, c.opens, f.Desktop(name).Standing(token) == Welcome, history)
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

func TestALateNodeRevivesNoTokenFromBeforeAnUpgrade(t *testing.T) {
	standing := func(copiesFoundAfter cluster.Node) Standing {
		f := annsFixture(t)
		f.Version, f.Directory.Sites = Version4, []cluster.Site{f.Site}
		old := f.issue(0)
		f.coldStart()
		for _, node := range []cluster.Node{"", "a/1", "a/2", "a/3"} {
			if node != "" {
				by := cluster.Member{Node: node, Incarnation: cluster.Incarnation(f.Index + 1)}
				f.commit(batch{By: by, Daemon: f.Index + 1, After: f.Nodes[node].Joined, Memory: f.memory, Version: Version5})
			}
			if node == copiesFoundAfter {
				_ = f.at(0, Assign{Name: "ann", Copied: true})
			}
		}
		require.Equal(t, Version5, f.Version)
		f.do(Revoke{Revocations: f.Revived()})
		require.Empty(t, f.Revived())
		return f.Desktop("ann").Standing(old)
	}
	require.Equal(t, Banned, standing("a/3"))
	require.Equal(t, Banned, standing("a/2"))
	require.Equal(t, Welcome, standing(""), "an upgrade ends no token for a restore in the log's past")
}
