package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A stolen node can write what it likes to its own site's ledger.

func TestASiteThatAnswersLateCannotInventAToken(t *testing.T) {
	playOnce(t, func(s stage) {
		m := s.signed()
		m.Admins.EndorsedAfter = wall(s.now)
		s.roster.Set(m)
		_, genuine := pki.NewUserToken(wall(s.now).Add(week))
		_, invented := pki.NewUserToken(wall(s.now).Add(week))
		lose[access.AskTokens](s)
		s.command("a", ledger.SetUser{Name: s.d.name, User: "ann", Unasked: []cluster.Site{"c"}})
		answer := access.TokenList{
			AskTokens: access.AskTokens{Name: s.d.name, User: "ann", Epoch: s.record("a/1").Epoch},
			Tokens:    []ledger.Token{{ID: genuine, Endorsement: cluster.Endorse(adminKey, "ann", genuine)}, {ID: invented}},
		}
		s.run(soon)
		d := s.node("a/1").daemon
		d.post(func() { d.agent.Access().Receive("c/1", answer) })
		s.until("the answer is taken", soon, func() bool { return s.record("a/1").Standing(genuine) == ledger.Welcome })
		require.Equal(s, ledger.Stranger, s.record("a/1").Standing(invented))
	})
}

func TestANodeInventsNoTokenInTheYearAfterAnUpgrade(t *testing.T) {
	playOnce(t, func(s stage) {
		s.afterAnUpgrade(true)
		_, invented := pki.NewBearerToken(wall(s.now).Add(week))
		lose[access.AskTokens](s)
		s.command("a", ledger.SetUser{Name: s.d.name, User: "ann", Unasked: []cluster.Site{"c"}})
		s.run(soon)
		d, question := s.node("a/1").daemon, access.AskTokens{Name: s.d.name, User: "ann", Epoch: s.record("a/1").Epoch}
		d.post(func() {
			d.agent.Access().Receive("c/1", access.TokenList{AskTokens: question, Tokens: []ledger.Token{{ID: invented}}})
		})
		s.until("the answer is taken", soon, func() bool { return len(s.record("a/1").Unasked) == 0 })
		require.Equal(s, ledger.Stranger, s.record("a/1").Standing(invented))
	})
}

// A signingOffice is a cluster in which every operator can sign.
type signingOffice struct {
	stage
	authority *pki.Authority
}

func (s stage) withWarrants() signingOffice {
	authority, err := pki.NewAuthority()
	require.NoError(s, err)
	m := s.signed()
	m.Admins.EndorsedAfter, m.Warrants.Signed = wall(s.now), authority.Trust().Signed
	s.roster.Set(m)
	return signingOffice{s, authority}
}

// sign uses a credential that has expired since.
func (s signingOffice) sign(role pki.Role, terms cluster.Terms) *ledger.SignedOrder {
	token, err := s.authority.NewOperatorToken(pki.Operator{Name: "olga", Role: role, Expires: time.Unix(1, 0)})
	require.NoError(s, err)
	key, err := pki.ParseKey(token)
	require.NoError(s, err)
	return &ledger.SignedOrder{Warrant: key.Warrant(terms)}
}

func (s signingOffice) annsToken() ledger.Token {
	_, id := pki.NewUserToken(wall(s.now).Add(week))
	token := ledger.Token{ID: id, Issued: wall(s.now), Endorsement: cluster.Endorse(adminKey, "ann", id)}
	s.command("a", ledger.SetUser{Name: s.d.name, User: "ann", Tokens: []ledger.Token{token}})
	return token
}

// passOn returns once site c has told the others all that the command leaves it owing.
func (s signingOffice) passOn(c ledger.Command) {
	s.command("c", c)
	s.run(soon)
	s.until("site c owes nothing", 10*soon, func() bool {
		state := s.node("c/1").daemon.agent.State()
		return len(state.Revoked.Owed)+len(state.OwedPauses) == 0
	})
}

func (s signingOffice) tellA(all ...ledger.Revocation) {
	s.passOn(ledger.Revoke{Revocations: all, Tell: []cluster.Site{"a"}})
}

func TestOneNodesWordRevokesNothingAtAnotherSite(t *testing.T) {
	playOnce(t, func(plain stage) {
		s := plain.withWarrants()
		token := s.annsToken()
		_, another := pki.NewUserToken(wall(s.now).Add(week))
		altered := s.sign(pki.Admin, cluster.Terms{User: "bob"})
		altered.Warrant.Terms.User = "ann"
		for name, g := range []*ledger.SignedOrder{
			nil, {}, altered, s.sign(pki.Viewer, cluster.Terms{User: "ann"}), s.sign(pki.Admin, cluster.Terms{User: "bob"}),
			s.sign(pki.Admin, cluster.Terms{User: "ann", Token: another.String()}), s.sign(pki.Admin, cluster.Terms{Paused: true}),
		} {
			all := []ledger.Revocation{
				{Token: token.ID, Grounds: g.For(token.Endorsement)},
				{User: "ann", Before: wall(s.now), Grounds: g},
				{Sweep: ledger.Sweep{ID: 1, User: "ann"}, Before: wall(s.now), Grounds: g},
			}
			d := s.node("a/1").daemon
			d.post(func() { d.agent.Access().Recalled(all, nil) })
			s.tellA(all...)
			require.Equal(s, ledger.Welcome, s.record("a/1").Standing(token.ID), name)
		}
		s.tellA(ledger.Revocation{Token: token.ID, Grounds: s.sign(pki.Helpdesk, cluster.Terms{User: "ann", Token: token.ID.String()})})
		require.Equal(s, ledger.Banned, s.record("a/1").Standing(token.ID))
	})
}

func TestATokenThatASignedSweepFindsEndsAtEverySite(t *testing.T) {
	playOnce(t, func(plain stage) {
		s := plain.withWarrants()
		token := s.annsToken()
		var all []ledger.Revocation
		for range 300 { // forgeries, which must not hold it up
			_, id := pki.NewUserToken(wall(s.now).Add(week))
			all = append(all, ledger.Revocation{Token: id})
		}
		s.tellA(append(all, ledger.Revocation{Sweep: ledger.Sweep{ID: 1, User: "ann"}, Before: wall(s.now), Grounds: s.sign(pki.Helpdesk, cluster.Terms{User: "ann"})})...)
		b := s.node("b/1").daemon.agent
		s.until("site b hears", 3*soon, func() bool { return b.State().Revoked.Tokens[token.ID] })
		recalled := b.Access().Answer(access.Recall{Asks: true})
		require.Len(s, recalled, 1)
		require.True(s, new(ledger.State).Believes(recalled[0], s.roster, wall(s.now)), "at a site that is new or restored")
	})
}

func TestAnOldWarrantEndsNoLaterToken(t *testing.T) {
	playOnce(t, func(plain stage) {
		s := plain.withWarrants()
		grounds := s.sign(pki.Helpdesk, cluster.Terms{User: "ann"})
		s.tellA(ledger.Revocation{User: "ann", Before: wall(s.now), Grounds: grounds})
		token := s.annsToken()
		s.run(soon)
		require.Equal(s, ledger.Welcome, s.record("a/1").Standing(token.ID))
		s.tellA(ledger.Revocation{Token: token.ID, Grounds: grounds.For(token.Endorsement)})
		openbug.Shows(t, "any-node-revokes-or-pauses", func(t openbug.T) {
			require.Equal(t, ledger.Welcome, s.record("a/1").Standing(token.ID))
		})
	})
}

func TestOneNodesWordPausesNothingAtAnotherSite(t *testing.T) {
	playOnce(t, func(plain stage) {
		s := plain.withWarrants()
		pauses := func(w *cluster.Warrant) bool {
			s.passOn(ledger.SetPause{Pause: ledger.Pause{On: true, Issued: wall(s.now), Warrant: w}, Sites: []cluster.Site{"a"}})
			return s.node("a/1").daemon.agent.State().Pause.On
		}
		earlier, later := wall(s.now).UnixMicro(), wall(s.now).Add(time.Hour).UnixMicro()
		require.False(s, pauses(nil))
		require.False(s, pauses(s.sign(pki.Helpdesk, cluster.Terms{Paused: true, Until: later}).Warrant))
		for _, terms := range []cluster.Terms{{Until: later}, {Paused: true, Until: earlier}, {Paused: true, Site: "b", Until: later}, {User: "ann", Paused: true, Until: later}} {
			require.False(s, pauses(s.sign(pki.Admin, terms).Warrant), terms)
		}
		require.True(s, pauses(s.sign(pki.Admin, cluster.Terms{Paused: true, Until: later}).Warrant))
	})
}

func TestOneNodeLetsNobodyIntoItsOwnSitesDesktops(t *testing.T) {
	var standing ledger.Standing
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: shortFailover}, func(plain stage) {
		s := plain.withWarrants()
		s.annsToken()
		_, invented := pki.NewUserToken(wall(s.now).Add(week))
		s.command("a", ledger.AddToken{Name: s.d.name, User: "ann", ID: invented})
		s.run(time.Second) // so that a/1 has the entry too
		standing = s.record("a/1").Standing(invented)
	})(0, nil))
	openbug.Shows(t, "stolen-node-writes-own-ledger", func(t openbug.T) { require.Equal(t, ledger.Stranger, standing) })
}

func TestOneNodesWordHandsNoDesktopOver(t *testing.T) {
	forged := ledger.Revocation{Handover: ledger.Handover{Name: "ann", ID: "1", Epoch: 9, User: "eve"}}
	believed := new(ledger.State).Believes(forged, nil, wall(0))
	openbug.Shows(t, "handover-needs-no-warrant", func(t openbug.T) { require.False(t, believed) })
}
