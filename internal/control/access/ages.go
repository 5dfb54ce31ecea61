package access

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A node asks for the ages that it lacks this often, and waits this long after each time.
const (
	ageQuestions = 3
	ageWait      = 500 * time.Millisecond
)

// suspendFor lasts from the first question until the ledger has the verdict.
const suspendFor = (ageQuestions + 1) * ageWait

// The messages by which a node learns the age of a token that was issued elsewhere, or before its daemon started.
type (
	// AskAges asks how old some tokens are.
	AskAges struct {
		Nonce  uint64
		Tokens []pki.TokenID
		Swept  bool `cbor:",omitempty"` // they are about to be revoked unless they are young, and open nothing meanwhile
	}

	// Ages answers it, for those of them that the node knows.
	Ages struct {
		Nonce  uint64
		AtMost map[pki.TokenID]time.Duration
	}
)

// ageless returns the suspects that would be ended for want of an age, and have not been asked about.
func (g *Guard) ageless(all, asked suspects) (ids []pki.TokenID) {
	for _, sweep := range slices.Sorted(maps.Keys(all)) {
		for _, id := range all[sweep].IDs() {
			if _, done := asked[sweep][id]; g.lacksAge(id) && !done && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// recallAges has a daemon that has just started ask its neighbours about the site's tokens, so that restarts in turn lose no age.
func (g *Guard) recallAges() {
	var ids []pki.TokenID
	for _, name := range g.node.State().Names() {
		d := g.node.State().Desktop(name)
		ids = append(append(ids, d.Departed.Tokens...), d.Unrevoked()...)
	}
	g.fetchAges(ids, g.node.Site())
}

// followAges asks the site from which a desktop arrives about its tokens, since that site may be silent by the time of a sweep.
func (g *Guard) followAges(d *ledger.Desktop) {
	if in := d.Attempt; in.Inbound() && in.Index == g.node.State().Index && in.From.Node.Site() != g.node.Site() {
		g.fetchAges(in.History.Unrevoked(), in.From.Node.Site())
	}
}

// fetchAges waits a little first, which keeps its messages out of a move's freeze.
func (g *Guard) fetchAges(ids []pki.TokenID, from cluster.Site) {
	if slices.ContainsFunc(ids, g.lacksAge) {
		g.node.Loop.After(ageWait, func() { g.learnAges(ids, []cluster.Site{from}, nil) })
	}
}

func (g *Guard) lacksAge(id pki.TokenID) bool {
	_, known := g.tokenAges.issuedAfter[id]
	return !known
}

// learnAges asks the sites' nodes about the tokens, and goes on with the sweep, if there is one, when the answers have had their time.
func (g *Guard) learnAges(ids []pki.TokenID, sites []cluster.Site, sweep func()) {
	nonce := g.node.Rand.Uint64()
	g.tokenAges.askedAt[nonce] = g.node.Now()
	var ask func(left int)
	ask = func(left int) {
		if left == 0 {
			if delete(g.tokenAges.askedAt, nonce); sweep != nil {
				sweep()
			}
			return
		}
		lacking := slices.DeleteFunc(slices.Clone(ids), func(id pki.TokenID) bool { return !g.lacksAge(id) })
		for _, site := range sites {
			for _, node := range g.node.Roster.Nodes(site) {
				for some := range slices.Chunk(lacking, ledger.MaxTokens*4) {
					g.node.Send(node, AskAges{nonce, some, sweep != nil})
				}
			}
		}
		g.node.Loop.After(ageWait, func() { ask(left - 1) })
	}
	ask(ageQuestions)
}

func (g *Guard) askedForAges(from cluster.Node, q AskAges) {
	maps.DeleteFunc(g.suspended, func(_ pki.TokenID, until clock.Time) bool { return until <= g.node.Now() })
	ages := map[pki.TokenID]time.Duration{}
	for _, id := range q.Tokens {
		if q.Swept && from.Site() == g.node.Site() {
			g.suspended[id] = g.node.Now().Add(suspendFor)
		}
		if after, known := g.tokenAges.issuedAfter[id]; known {
			ages[id] = g.node.Now().Sub(after)
		}
	}
	if len(ages) > 0 {
		g.node.Send(from, Ages{q.Nonce, ages})
	}
}

// agesCame counts back from the question, so that an answer which was held up makes no token seem younger.
func (g *Guard) agesCame(msg Ages) {
	asked, waiting := g.tokenAges.askedAt[msg.Nonce]
	if !waiting {
		return
	}
	learnt := map[pki.TokenID]clock.Time{}
	for id, age := range msg.AtMost {
		after := asked.Add(-atMost(age))
		if before, known := g.tokenAges.issuedAfter[id]; !known || before < after {
			learnt[id] = after
		}
	}
	g.setAges(learnt)
}

// atMost is the counterpart of atLeast.
func atMost(theirs time.Duration) time.Duration { return theirs / 20 * 21 }
