package site

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// tokenAges orders tokens and sweeps as leases are judged: by how much time has passed on each node, and never by the date.
// They last while any daemon that knows them does. Without them a sweep may end a token that it could have spared, but never the reverse.
type tokenAges struct {
	issuedAfter map[pki.TokenID]clock.Time // of the tokens that this daemon saw its site issue, or has asked about
	askedAt     map[uint64]clock.Time      // of the open questions about ages, by nonce
	owedSince   map[uint64]clock.Time      // of the sweeps that its site owes, by ID
	pruneAt     int                        // the size of issuedAfter

	strangers map[Locate]finding // by a desktop's name and a token that it does not list
}

func newAges() tokenAges {
	return tokenAges{
		issuedAfter: map[pki.TokenID]clock.Time{}, askedAt: map[uint64]clock.Time{},
		owedSince: map[uint64]clock.Time{}, strangers: map[Locate]finding{},
	}
}

// freshness returns a time since which the node's ledger has missed nothing.
func (a *Agent) freshness() clock.Time { return a.lease.Add(-consensus.Lease) }

// noteAges follows the ledger.
func (a *Agent) noteAges() {
	g := &a.tokenAges
	for _, id := range a.ledger.JustIssued() {
		if _, known := g.issuedAfter[id]; !known && a.lease != 0 {
			g.issuedAfter[id] = a.freshness()
		}
	}
	if len(g.issuedAfter) > g.pruneAt {
		maps.DeleteFunc(g.issuedAfter, func(id pki.TokenID, _ clock.Time) bool { return id.Expired(a.cfg.Loop.Wall()) })
		g.pruneAt = 2 * len(g.issuedAfter)
	}
	if len(a.ledger.Revoked.Owed) == 0 {
		clear(g.owedSince)
	}
	for _, owed := range a.ledger.Revoked.Owed { // a new sweep is last, and the others are noted as they are announced
		a.withAges(owed[len(owed)-1:])
	}
}

// withAges returns a copy of owed revocations, in which sweeps are as much older as this node can vouch for.
func (a *Agent) withAges(owed []ledger.Revocation) []ledger.Revocation {
	owed = slices.Clone(owed)
	for i, r := range owed {
		if r.Sweep.ID == 0 {
			continue
		}
		if _, known := a.tokenAges.owedSince[r.Sweep.ID]; !known {
			a.tokenAges.owedSince[r.Sweep.ID] = a.now()
		}
		owed[i].Sweep.Age += a.now().Sub(a.tokenAges.owedSince[r.Sweep.ID])
	}
	return owed
}

func (a *Agent) isNewSweep(r ledger.Revocation) bool {
	return r.Sweep.ID != 0 && a.ledger.Guarded() && !a.ledger.HasSwept(r.Sweep)
}

// suspects are the tokens that sweeps may end, by the sweeps' IDs.
type suspects map[uint64][]pki.TokenID

// suspectsOf returns those of the new sweeps among the news. An earlier suspect that has left the ledger may be in another site's,
// so it stays one, even if another node has finished the sweep.
func (a *Agent) suspectsOf(news []ledger.Revocation, earlier suspects) suspects {
	all := suspects{}
	for _, r := range news {
		isNew, kept := a.isNewSweep(r), slices.Clone(earlier[r.Sweep.ID])
		if !isNew && len(kept) == 0 {
			continue
		}
		listed := a.ledger.Sweepable(r.Sweep)
		if kept = slices.DeleteFunc(kept, func(id pki.TokenID) bool { return slices.Contains(listed, id) }); isNew {
			kept = append(kept, listed...)
		}
		all[r.Sweep.ID] = kept
	}
	return all
}

// sweptTokens returns revocations of the suspects that the sweeps among the news end. It fails while the ledger may lack a token.
func (a *Agent) sweptTokens(news []ledger.Revocation, came clock.Time, all suspects) (ended []ledger.Revocation, ok bool) {
	for _, r := range news {
		ids, open := all[r.Sweep.ID]
		if !open {
			continue
		}
		given := came.Add(-atLeast(r.Sweep.Age))
		if a.freshness() < given {
			return nil, false
		}
		for _, id := range ids {
			if after, known := a.tokenAges.issuedAfter[id]; !known || after < given {
				ended = append(ended, ledger.Revocation{Token: id})
			}
		}
	}
	return ended, true
}

// atLeast allows for the rate of another node's clock, as L2 does.
func atLeast(theirs time.Duration) time.Duration { return max(theirs, 0) / 21 * 20 }
