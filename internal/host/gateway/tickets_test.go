package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

func (r *rig) userKey() *pki.Key {
	token, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	key, err := pki.ParseKey(token)
	require.NoError(r, err)
	return key
}

func (r *rig) adminKey(name string) *pki.Key {
	authority, err := pki.NewAuthority()
	require.NoError(r, err)
	token, err := authority.NewOperatorToken(pki.Operator{Name: name, Role: pki.Admin, Expires: time.Now().Add(time.Hour)})
	require.NoError(r, err)
	key, err := pki.ParseKey(token)
	require.NoError(r, err)
	r.operators.Store(key.ID(), Operator{name, key.Public()})
	return key
}

func (r *rig) signedIn(key *pki.Key) *caller {
	c := r.caller()
	c.shake()
	c.say(access.Login, "alice", string(access.NewSigner(key, "alice", entry).Next()))
	require.Equal(r, access.Granted, c.hear().Verb)
	return c
}

func TestAHostTakesPacketsOnlyFromTheGatewayThatTheClientSignedFor(t *testing.T) {
	r := newRig(t)
	p := r.guest(source, 1)
	for _, key := range []*pki.Key{r.userKey(), r.adminKey("ana")} {
		c := r.signedIn(key)
		c.say(access.Carry, "", "first")
		p.expect("first")
		for _, m := range []relay{
			{kind: input},
			{kind: input, ticket: access.NewSigner(key, "alice", entry).Next()},
			{kind: input, ticket: access.NewSigner(key, "bob", heir).Next()},
			{kind: input, ticket: access.NewSigner(r.userKey(), "alice", heir).Next()},
			{kind: copied, gateway: entry},
		} {
			m.desktop, m.token, m.body = "alice", key.ID(), []byte("unsigned")
			r.nodes[source].Receive(heir, m.encode())
		}
		c.say(access.Carry, "", "second")
		p.expect("second")
	}
}

func TestAGatewayRefusesATicketWithAKeyThatTheRosterDoesNotList(t *testing.T) {
	r := newRig(t)
	key, c := r.adminKey("ana"), r.caller()
	r.operators.Store(key.ID(), Operator{"ana", r.userKey().Public()})
	c.shake()
	c.say(access.Login, "alice", string(access.NewSigner(key, "alice", entry).Next()))
	require.ErrorContains(t, c.hear().Err(), "admin's key")
}

func TestATicketRunsOutByTheHostsClockHoweverOftenItIsShown(t *testing.T) {
	r, now := newRig(t), time.Now()
	key := r.userKey()
	signer := access.NewSigner(key, "alice", entry)
	first, second, third := signer.Next(), signer.Next(), signer.Next()
	vouch := func(ticket []byte, after time.Duration) error {
		r.nodes[source].grants.sweep(now.Add(after))
		_, err := r.nodes[source].vouch(relay{kind: input, desktop: "alice", token: key.ID(), gateway: entry, ticket: ticket}, now.Add(after))
		return err
	}
	require.NoError(t, vouch(second, 0))
	require.NoError(t, vouch(nil, ticketLasts-time.Second))
	for _, old := range [][]byte{nil, first, second} {
		require.ErrorIs(t, vouch(old, ticketLasts), errNoTicket)
		require.ErrorIs(t, vouch(old, 23*time.Hour), errNoTicket)
	}
	require.NoError(t, vouch(third, ticketLasts))
}

func TestAHostThatLacksATicketIsSentItAgainAndAnHeirGetsItWithEachCopy(t *testing.T) {
	r := newRig(t)
	p, next, key := r.guest(source, 1), r.guest(heir, 2), r.userKey()
	c, host := r.signedIn(key), r.nodes[source]
	latest := func() (signed []byte) {
		signed, _ = host.vouch(relay{kind: input, desktop: "alice", token: key.ID(), gateway: entry}, time.Now())
		return signed
	}
	renewed := access.NewSigner(key, "alice", entry).Next()
	for i := range 4 * showTimes {
		if i == 2*showTimes {
			c.say(access.Login, "", string(renewed))
		}
		c.say(access.Carry, "", "before")
		p.expect("before")
	}
	require.Equal(t, renewed, latest())

	host.grants.sweep(time.Now().Add(3 * pki.ClockSlack)) // as a restart of its daemon does
	host.Leaving("alice", heir)
	p.paused.Store(true)
	c.say(access.Carry, "", "dropped")
	c.say(access.Carry, "", "repeated")
	p.expect("repeated")
	next.expect("repeated")
}

// opener returns the first packet of a session.
func opener(id uint64) string { return string(field.AppendNumbers(nil, 1, 0, id, 0, 0, 0)) }

func TestASessionIsRecordedOnceAndAUserHearsOfAnOperators(t *testing.T) {
	r := newRig(t)
	p := r.guest(source, 1)
	ana, ann := r.signedIn(r.adminKey("ana")), r.signedIn(r.userKey())
	for range 3 {
		ana.say(access.Carry, "", opener(1))
		p.expect(opener(1))
	}
	require.EqualValues(t, 1, r.sessions.Load())
	r.nodes[source].visits.watch("alice", "bea", time.Now().Add(time.Hour))
	ana.say(access.Carry, "", opener(1))
	ann.say(access.Carry, "", opener(2))
	require.Equal(t, access.Message{Verb: access.Watched, Body: []byte("ana, bea")}, ann.hear())
	require.EqualValues(t, 2, r.sessions.Load())
	r.nodes[source].visits.sweep(time.Now().Add(2 * access.WatchedFor))
	require.Equal(t, "bea", r.nodes[source].visits.watching("alice"))
}

func TestAUserHearsOfAVisitWithoutSendingAnythingMore(t *testing.T) {
	r := newRig(t)
	p := r.guest(source, 1)
	bea, ann := r.signedIn(r.adminKey("bea")), r.signedIn(r.userKey())
	ann.say(access.Carry, "", opener(2))
	p.expect(opener(2))
	bea.say(access.Carry, "", opener(1))
	require.Equal(t, access.Message{Verb: access.Watched, Body: []byte("bea")}, ann.hear())
}

func TestAFloodOfSessionsDoesNotFlushTheHistory(t *testing.T) {
	v, now, recorded := newVisits(), time.Now(), 0
	for id := range uint64(1000) {
		if v.opens("alice", bearer{Session: id}, now) {
			recorded++
		}
	}
	require.Equal(t, recordedAtOnce, recorded)
	require.True(t, v.opens("alice", bearer{Token: [20]byte{1}}, now), "another token's")
}

func TestAGatewaySignsForAnOlderClientThatHandsOverItsKey(t *testing.T) {
	r := newRig(t)
	p, c := r.guest(source, 1), r.caller()
	token, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	c.shake()
	c.say(access.Login, "alice", token)
	require.Equal(t, access.Granted, c.hear().Verb)
	c.say(access.Carry, "", "typed")
	p.expect("typed")
}
