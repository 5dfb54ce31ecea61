package access

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
)

const maxUsers = 32 // in one message

// The messages by which users' records reach the registrars of their names. Any node answers for its site.
type (
	// UserNews has records as they were at an Index of the sender's ledger. One is empty if its tokens have expired.
	UserNews struct {
		Users ledger.Users
		Index uint64
	}

	// UsersHeard says that they are in the registrar's ledger.
	UsersHeard struct {
		Users []string
		Index uint64
	}
)

func (g *Guard) userLetters() (letters []outbox.Letter) {
	state := g.node.State()
	if state.MayHaveForgotten() { // N11
		return nil
	}
	for _, site := range slices.Sorted(maps.Keys(state.OwedUsers)) {
		news, owed := UserNews{ledger.Users{}, state.Index}, slices.Sorted(maps.Keys(state.OwedUsers[site]))
		for _, user := range owed[:min(len(owed), maxUsers)] {
			news.Users[user] = state.Users[user]
		}
		letters = append(letters, outbox.Letter{To: site, Message: news, Every: announceRepeat})
	}
	return letters
}

func (g *Guard) usersCame(from cluster.Node, msg UserNews) {
	if len(msg.Users) > maxUsers || !g.node.Current() {
		return
	}
	users := ledger.Users{}
	for user, tokens := range msg.Users {
		users[user] = slices.Clone(tokens)
		for i, t := range tokens { // such a one opens desktops
			users[user][i].Missed = t.Missed && g.node.Roster.Genuine(t.Endorsement, user, t.ID)
		}
	}
	g.node.Propose(ledger.LearnUsers{From: from.Site(), Users: users}, func(err error) {
		if err == nil {
			g.node.Send(from, UsersHeard{slices.Sorted(maps.Keys(msg.Users)), msg.Index})
		}
	})
}

func (g *Guard) usersHeard(from cluster.Node, msg UsersHeard) {
	if len(msg.Users) <= maxUsers && len(g.node.State().OwedUsers[from.Site()]) > 0 {
		g.node.Propose(ledger.UsersDelivered{Site: from.Site(), Users: msg.Users, Index: msg.Index}, nil)
	}
}
