package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Its user's next desktop, at a site that has swept already, may have been given the token.
func TestASweepEndsATokenThatLeavesItsDesktopWhileItsAgeIsAskedFor(t *testing.T) {
	playOnce(t, func(s stage) {
		old, _, heal := s.replaceAtA()
		s.restartDaemons(s.site("a")...)
		asked := see[access.AskAges](s, to("c"))
		heal()
		s.until("site a has the sweep", 3*soon, func() bool { return len(asked.packets) > 0 })
		s.command("a", ledger.SetUser{Name: s.d.name, User: "bob"})
		s.until("site b hears", 3*soon, func() bool { return s.node("b/1").daemon.agent.State().Revoked.Tokens[old] })
	})
}

func TestAHostDoesNotRefuseATokenByAnOldFinding(t *testing.T) {
	playOnce(t, func(s stage) {
		_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		check := func() (verdict error) {
			d := s.d.owner.daemon
			d.post(func() { verdict = d.agent.Access().CheckToken(s.d.name, id, 1) })
			s.run(500 * time.Millisecond)
			return verdict
		}
		for range 2 { // the second time, its ledger may lack the entry that gave the token back
			require.ErrorIs(s, check(), ledger.ErrUndecided)
			s.run(time.Second)
			require.ErrorIs(s, check(), ledger.ErrStranger)
			s.run(5 * time.Second)
		}
	})
}

// The second assignment takes the token off the only desktop that the silent site has, and the first has copied it to a site that had swept.
func TestASweepEndsATokenThatLeftItsDesktopBeforeItsSiteHeard(t *testing.T) {
	play(t, func(s stage) {
		s.run(soon) // for the new sites to compare their ledgers
		heal := s.silence("b", "c")
		old := s.issueAtA()
		s.revokeAll("b", "a")
		s.revokeAll("c", "a")
		s.command("a", ledger.SetUser{Name: s.d.name, User: "bob"})
		heal()
		s.until("site b hears", 3*soon, func() bool { return s.node("b/1").daemon.agent.State().Revoked.Tokens[old] })
	})
}

func TestAUsersRegistrarsKeepTheirTokens(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		state := func(at cluster.Site) *ledger.State { return s.site(at)[0].daemon.agent.State() }
		registrars := state("a").UserRegistrars("ann")
		other := registrars[len(registrars)-1]
		if other == "a" {
			other = registrars[0]
		}
		backups := map[*node]*memfs.FS{}
		for _, n := range s.site(other) {
			backups[n] = n.backup()
		}
		token := s.issueAtA()
		known := func() bool {
			return !slices.ContainsFunc(registrars, func(at cluster.Site) bool {
				return !s.site(at)[0].serving() || !slices.ContainsFunc(state(at).Users["ann"], func(t ledger.Token) bool { return t.ID == token })
			}) && len(state("a").OwedUsers) == 0
		}
		s.until("they have it", soon, known)
		s.powerCut(other, func(n *node) { n.fs = backups[n] })
		s.until("one that was restored has it again", restWithin, known)
	})
}
