package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

func userKey(t *testing.T) *pki.Key {
	token, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	key, err := pki.ParseKey(token)
	require.NoError(t, err)
	return key
}

func (r *rig) operatorKey(role pki.Role) *pki.Key {
	authority, err := pki.NewAuthority()
	require.NoError(r, err)
	token, err := authority.NewOperatorToken(pki.Operator{Name: "ana", Role: role, Expires: time.Now().Add(time.Hour)})
	require.NoError(r, err)
	key, err := pki.ParseKey(token)
	require.NoError(r, err)
	public := key.Public()
	r.roster.Store(&roster.View{TakesKeys: true, Credentials: map[pki.CredentialID]roster.Credential{
		key.ID().Credential(): {Operator: "ana", Role: role, Key: public[:], Signs: true},
	}})
	return key
}

// sign logs in with a new ticket.
func (c *caller) sign(key *pki.Key, challenge []byte, now time.Time) (ticket string, answer access.Message) {
	signer := access.Signer{Key: key, Desktop: "alice", Gateway: entry, Channel: c.channel.ID}
	signer.Challenged(challenge)
	ticket = string(signer.Next(now))
	c.say(access.Login, "alice", ticket)
	return ticket, c.hear()
}

func TestAHostTakesNoGatewaysWordForAToken(t *testing.T) {
	r, now := newRig(t), time.Now()
	guest := r.guest(source, 1)
	r.nodes[source].Arriving("alice", heir)
	user, admin := userKey(t), r.operatorKey(pki.Admin)
	old, oldID := pki.NewBearerToken(now.Add(time.Hour))
	other, _ := pki.NewBearerToken(now.Add(time.Hour))
	send := func(kind relayKind, id pki.TokenID, ticket []byte, packet string) {
		r.nodes[source].Receive(heir, relay{kind: kind, channel: 7, desktop: "alice", gateway: heir, token: id, ticket: ticket, body: []byte(packet)}.encode())
	}
	for _, key := range []*pki.Key{user, admin} {
		for name, ticket := range map[string][]byte{
			"no ticket":         nil,
			"another key's":     userKey(t).SignTicket("alice", heir, 7, 0, now),
			"another desktop's": key.SignTicket("bob", heir, 7, 0, now),
			"another gateway's": key.SignTicket("alice", entry, 7, 0, now),
			"another channel's": key.SignTicket("alice", heir, 8, 0, now),
			"an old one":        key.SignTicket("alice", heir, 7, 0, now.Add(-time.Hour)),
		} {
			send(input, key.ID(), ticket, name)
			send(copied, key.ID(), ticket, name)
		}
		send(input, key.ID(), key.SignTicket("alice", heir, 7, 0, now), "signed")
		send(copied, key.ID(), nil, "a copy with no ticket")
		send(input, key.ID(), nil, "the next")
		guest.expect("signed")
		guest.expect("the next")
		_, ok := r.nodes[source].vouch(relay{kind: input, channel: 7, desktop: "alice", gateway: heir, token: key.ID()}, now.Add(pki.SignatureLasts+time.Second))
		require.False(t, ok, "long after the client has left")
	}
	send(input, oldID, nil, "only the ID of a bearer token")
	send(input, oldID, []byte(other), "another bearer token")
	send(input, oldID, []byte(old), "the token")
	guest.expect("the token")
}

func TestANodeThatPosesAsTheHostCannotUseTheTicket(t *testing.T) {
	r, key := newRig(t), userKey(t)
	guest := r.guest(source, 1)
	m := relay{kind: copied, channel: 7, desktop: "alice", gateway: entry, token: key.ID(), ticket: key.SignTicket("alice", entry, 7, 0, time.Now()), body: []byte("forged")}
	r.nodes[source].Receive(heir, m.encode())
	m.kind, m.body = input, []byte("genuine")
	r.nodes[source].Receive(entry, m.encode())
	guest.expect("genuine")
}

func TestEachKindOfTokenReachesADesktopAndItsHeir(t *testing.T) {
	key, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	old, _ := pki.NewBearerToken(time.Now().Add(time.Hour))
	for _, handedOver := range []string{"", key, old} {
		r := newRig(t)
		admin, guest, next := r.operatorKey(pki.Admin), r.guest(source, 1), r.guest(heir, 2)
		guest.paused.Store(true)
		r.nodes[source].Leaving("alice", heir)
		r.nodes[heir].Arriving("alice", source)
		c := r.caller()
		if c.shake(); handedOver == "" {
			c.sign(admin, nil, time.Now())
		} else {
			c.say(access.Login, "alice", handedOver)
			c.hear()
		}
		c.say(access.Carry, "", "hello")
		guest.expect("hello")
		next.expect("hello")
	}
}

func TestAGatewayRefusesAnOverheardTicketAndALesserRoles(t *testing.T) {
	r := newRig(t)
	user, thief, viewer := r.caller(), r.caller(), r.caller()
	for _, c := range []*caller{user, thief, viewer} {
		c.shake()
	}
	ticket, answer := user.sign(userKey(t), nil, time.Now())
	require.Equal(t, access.Granted, answer.Verb)
	thief.say(access.Login, "alice", ticket)
	require.ErrorContains(t, thief.hear().Err(), "another connection's")
	_, answer = viewer.sign(r.operatorKey(pki.Viewer), nil, time.Now())
	require.ErrorContains(t, answer.Err(), "needs the role admin")
}

func TestAClientWithAWrongClockAnswersTheHostsChallenge(t *testing.T) {
	r, key, wrong := newRig(t), userKey(t), time.Now().AddDate(0, -1, 0)
	guest, c := r.guest(source, 1), r.caller()
	c.shake()
	c.sign(key, nil, wrong)
	c.say(access.Carry, "", "dropped")
	challenge := c.hear()
	require.Equal(t, access.Challenge, challenge.Verb)
	c.sign(key, challenge.Body, wrong)
	c.say(access.Carry, "", "hello")
	guest.expect("hello")
}
