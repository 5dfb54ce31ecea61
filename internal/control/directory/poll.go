package directory

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	pollRepeat = 250 * time.Millisecond // a round trip, and a refresh of the ledger; each repeat waits this much longer
	mostPolls  = 5
)

// A poll's messages. Any node answers for its site.
type (
	// Poll asks whether a site has a desktop or an erasure of a name, or else whether it knows of a user, or else of a user's token.
	Poll struct {
		Search uint64
		Name   string
		User   string      `cbor:",omitempty"`
		Token  pki.TokenID `cbor:",omitzero"`
	}

	// Polled answers it. It says nothing unless the ledger is fresh.
	Polled struct {
		Search uint64
		None   bool

		// Grants means that the site has the last word on the Name, whose desktops have had epochs up to Highest.
		Grants  bool          `cbor:",omitempty"`
		Highest cluster.Epoch `cbor:",omitempty"`
	}
)

// Poll asks a site's nodes in turn. It costs two datagrams, where a call of the API would cost a connection.
func (d *Directory) Poll(nodes []cluster.Node, q Poll, done func(Polled, error)) {
	q.Search = d.node.Rand.Uint64()
	d.polls[q.Search] = done
	d.repeatPoll(nodes, q, 0)
}

func (d *Directory) repeatPoll(nodes []cluster.Node, q Poll, turn int) {
	if d.polls[q.Search] == nil || turn == mostPolls || len(nodes) == 0 {
		d.endPoll(Polled{Search: q.Search}, ErrUnreachable)
		return
	}
	d.node.Send(nodes[turn%len(nodes)], q)
	d.node.Loop.After(pollRepeat*time.Duration(turn+1), func() { d.repeatPoll(nodes, q, turn+1) })
}

func (d *Directory) endPoll(a Polled, err error) {
	if done := d.polls[a.Search]; done != nil {
		delete(d.polls, a.Search)
		done(a, err)
	}
}

func (d *Directory) polled(from cluster.Node, q Poll) {
	d.port.Refresh(func(fresh bool) {
		answer := Polled{Search: q.Search}
		if state := d.node.State(); fresh {
			answer.None, answer.Grants, answer.Highest = !q.matches(state), state.Grants(q.Name), state.Desktop(q.Name).Highest
		}
		d.node.Send(from, answer)
	})
}

func (q Poll) matches(state *ledger.State) bool {
	if q.Name == "" && q.User != "" {
		return state.Mentions(q.User)
	} else if q.Name == "" {
		return len(state.OpenedBy(q.Token)) > 0 || state.Records(q.Token)
	}
	return state.Desktop(q.Name).Presence == ledger.Resident || len(state.ErasuresOf(func(e ledger.Erasure) bool { return e.Name == q.Name })) > 0
}
