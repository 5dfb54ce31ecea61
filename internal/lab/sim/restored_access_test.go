package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// opens reports whether any node of site a that takes itself for the desktop's host lets a token in.
func (s stage) opens(token pki.TokenID) bool {
	return slices.ContainsFunc(s.site("a"), func(n *node) bool {
		return s.record(n.name).Host.Node == n.name && n.daemon.agent.State().CheckToken(n.name, s.d.name, token, wall(s.now)) == nil
	})
}

// silence cuts site a off from the sites. A power cut would heal a fault made by s.cut.
func (s stage) silence(sites ...cluster.Site) (heal func()) {
	return s.net.sever(func(from, to *node) bool {
		return from.site == "a" && slices.Contains(sites, to.site) || to.site == "a" && slices.Contains(sites, from.site)
	})
}

// registrarsLast returns the other sites of withStandbys. The last is one of the desktop's registrars, and the first is none.
func (s stage) registrarsLast() []cluster.Site {
	registrars := slices.DeleteFunc(s.node("a/1").daemon.agent.State().Registrars(s.d.name), func(at cluster.Site) bool { return at == "a" })
	return append(slices.DeleteFunc([]cluster.Site{"b", "c", "d"}, func(at cluster.Site) bool { return slices.Contains(registrars, at) }), registrars...)
}

func TestARestoredSiteNeverLetsAnEndedTokenIn(t *testing.T) {
	revoke := func(s stage, revocations ...ledger.Revocation) {
		s.command("a", ledger.Revoke{Revocations: revocations, Tell: []cluster.Site{"b", "c", "d"}})
	}
	for name, end := range map[string]func(stage, pki.TokenID){
		"reassigned":   func(s stage, _ pki.TokenID) { s.command("a", ledger.SetUser{Name: s.d.name, User: "max"}) },
		"deleted":      func(s stage, _ pki.TokenID) { s.command("a", ledger.Trash{Name: s.d.name, For: week}) },
		"revoked":      func(s stage, id pki.TokenID) { revoke(s, ledger.Revocation{Token: id}) },
		"user revoked": func(s stage, _ pki.TokenID) { revoke(s, ledger.Revocation{User: "ann", Before: wall(s.now + week)}) },
		"among many": func(s stage, _ pki.TokenID) {
			many := []ledger.Revocation{{User: "ann", Before: wall(s.now + week)}}
			for range 300 {
				_, other := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
				many = append(many, ledger.Revocation{Token: other})
			}
			revoke(s, many...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, 2**plays, func(s stage) {
				token := s.issueAtA()
				s.run(time.Second)
				require.True(s, s.opens(token))
				backups, disk := s.backups(), s.d.disk.clone()
				end(s, token)
				s.run(2 * soon)
				others := s.registrarsLast()
				if s.chance(0.5) {
					slices.Reverse(others)
				}
				first, rest := s.silence(others[0]), s.silence(others[1:]...)
				s.powersUp("a", func(n *node) { n.fs, s.d.disk = backups[n], disk })
				for _, heal := range []func(){func() {}, first, rest} {
					heal()
					end := s.now + 2*soon
					s.until("time has passed", 3*soon, func() bool { return s.opens(token) || s.now >= end })
					require.False(s, s.opens(token))
				}
				require.False(s, s.record("a/1").Held)
				require.NotEqual(s, ledger.Welcome, s.record("a/1").Standing(token))
			})
		})
	}
}

func TestAfterAPowerCutAUserWaitsForTheWitnessesOrAnOperator(t *testing.T) {
	for name, wayIn := range map[string]func(s stage, token pki.TokenID, heal func()) pki.TokenID{
		"the witnesses": func(_ stage, token pki.TokenID, heal func()) pki.TokenID {
			heal()
			return token
		},
		"not restored": func(s stage, token pki.TokenID, _ func()) pki.TokenID {
			s.saysNotRestored("a")
			return token
		},
		"a new token": func(s stage, token pki.TokenID, _ func()) pki.TokenID {
			renewed := s.issueAtA()
			require.False(s, s.opens(token))
			return renewed
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				token, others := s.issueAtA(), s.registrarsLast()
				witnesses, rest := s.silence(others[1:]...), s.silence(others[0])
				defer rest()
				defer witnesses()
				s.powersUp("a", func(*node) {})
				require.False(s, s.opens(token))
				var refusal error
				d := s.node("a/2").daemon
				d.post(func() {
					d.agent.Directory().Vouch(s.d.name, token, func(_ directory.Located, err error) { refusal = err })
				})
				s.until("the search ends", 2*soon, func() bool { return refusal != nil })
				require.ErrorIs(s, refusal, directory.ErrUnreachable)

				token = wayIn(s, token, witnesses)
				s.until("the user is let in", 2*soon, func() bool { return s.opens(token) })
			})
		})
	}
}

// A review stays open for as long as any site is silent.
func TestABackupThatWasMadeInAReviewBringsNoEndedTokenBack(t *testing.T) {
	for name, end := range map[string]func(stage){
		"reassigned": func(s stage) { s.command("a", ledger.SetUser{Name: s.d.name, User: "max"}) },
		"deleted":    func(s stage) { s.command("a", ledger.Trash{Name: s.d.name, For: week}) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, 2**plays, func(s stage) {
				heal := s.silence(s.registrarsLast()[0])
				s.reboots(func(*node) {})
				if s.run(soon); s.chance(0.5) {
					s.saysNotRestored("a")
				}
				token := s.issueAtA()
				s.reboots(func(*node) {})
				s.until("a mere power cut has kept the token", 2*soon, func() bool { return s.opens(token) })
				s.command("a", ledger.SetUser{Name: s.d.name, User: "ann"})
				s.run(time.Second)
				restore := s.backsUp()
				heal()
				s.rest()
				end(s)
				s.run(2 * soon)
				clear(s.listings)
				restore()
				s.rest()
				require.NotEqual(s, ledger.Welcome, s.record("a/1").Standing(token))
				require.Equal(s, name == "reassigned", s.record("a/1").User == "")
				s.doubtful = true
				s.d.remove()
			})
		})
	}
}

func TestARegistrarThatIsRestoredTooLetsNoEndedTokenIn(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		token, others := s.issueAtA(), s.registrarsLast()
		s.run(time.Second)
		backups, disk := s.backups(), s.d.disk.clone()
		s.command("a", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}, Tell: others})
		s.run(soon)
		heal := s.net.sever(func(from, to *node) bool {
			return slices.Contains(others[:2], from.site) != slices.Contains(others[:2], to.site)
		})
		s.powerCut(others[2], func(n *node) { n.fs = backups[n] })
		s.powersUp("a", func(n *node) { n.fs, s.d.disk = backups[n], disk })
		s.until("the registrar has answered", 2*soon, func() bool { return !slices.Contains(s.state("a").Directory.Awaited, others[2]) })
		heal()
		s.until("the desktop runs", 3*soon, func() bool {
			require.False(s, s.opens(token))
			return s.d.running() != nil
		})
	})
}
