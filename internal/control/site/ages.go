package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A node that is about to sweep a token of unknown age asks all others this often, and waits this long after each time.
const (
	ageQuestions = 3
	ageWait      = 500 * time.Millisecond
)

// The messages by which a node learns the age of a token that was issued elsewhere, or before its daemon started.
type (
	// AskAges asks how old some tokens are.
	AskAges struct {
		Nonce  uint64
		Tokens []pki.TokenID
	}

	// Ages answers it, for those of them that the node knows.
	Ages struct {
		Nonce  uint64
		AtMost map[pki.TokenID]time.Duration
	}
)

// ageless returns the tokens that new sweeps among the news would end for want of an age.
func (a *Agent) ageless(news []ledger.Revocation) (ids []pki.TokenID) {
	for _, r := range news {
		if !a.isNewSweep(r) {
			continue
		}
		for _, id := range a.ledger.Sweepable(r.Sweep.User) {
			if _, known := a.tokenAges.issuedAfter[id]; !known && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// learnAges asks every node about the tokens, and calls done when the answers have had their time.
func (a *Agent) learnAges(ids []pki.TokenID, done func()) {
	nonce := a.cfg.Rand.Uint64()
	a.tokenAges.askedAt[nonce] = a.now()
	var ask func(left int)
	ask = func(left int) {
		if left == 0 {
			delete(a.tokenAges.askedAt, nonce)
			done()
			return
		}
		for _, site := range a.cfg.Roster.Sites() {
			for _, node := range a.cfg.Roster.Nodes(site) {
				for some := range slices.Chunk(ids, ledger.MaxTokens*4) {
					a.Send(node, AskAges{nonce, some})
				}
			}
		}
		a.cfg.Loop.After(ageWait, func() { ask(left - 1) })
	}
	ask(ageQuestions)
}

func (a *Agent) askedForAges(from cluster.Node, q AskAges) {
	ages := map[pki.TokenID]time.Duration{}
	for _, id := range q.Tokens {
		if after, known := a.tokenAges.issuedAfter[id]; known {
			ages[id] = a.now().Sub(after)
		}
	}
	if len(ages) > 0 {
		a.Send(from, Ages{q.Nonce, ages})
	}
}

// agesCame counts back from the question, so that an answer which was held up makes no token seem younger.
func (a *Agent) agesCame(msg Ages) {
	asked, waiting := a.tokenAges.askedAt[msg.Nonce]
	if !waiting {
		return
	}
	for id, age := range msg.AtMost {
		after := asked.Add(-atMost(age))
		if before, known := a.tokenAges.issuedAfter[id]; !known || before < after {
			a.tokenAges.issuedAfter[id] = after
		}
	}
}

// atMost is the counterpart of atLeast.
func atMost(theirs time.Duration) time.Duration { return theirs / 20 * 21 }
