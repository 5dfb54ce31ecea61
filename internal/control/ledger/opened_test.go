package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestATokenOpensWhatListsItHereOrIsArriving(t *testing.T) {
	_, id := pki.NewUserToken(time.Now().Add(time.Hour))
	_, other := pki.NewUserToken(time.Now().Add(time.Hour))
	listing := func(token Token) History { return History{Access: Access{User: "ann", Tokens: []Token{token}}} }
	own := listing(Token{ID: id})
	s := &State{Desktops: map[string]*Desktop{
		"here":     {Name: "here", Presence: Resident, History: own},
		"left":     {Name: "left", Presence: Away, History: own},
		"arriving": {Name: "arriving", Presence: Away, Attempt: &Attempt{Replicas: make([]cluster.Member, 3), History: own}},
		"revoked":  {Name: "revoked", Presence: Resident, History: listing(Token{ID: id, Revoked: true})},
		"another":  {Name: "another", Presence: Resident, History: listing(Token{ID: other})},
	}}
	require.ElementsMatch(t, []Opened{{"here", "ann"}, {"arriving", "ann"}}, s.OpenedBy(id))
}
