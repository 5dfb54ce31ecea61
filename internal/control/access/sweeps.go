package access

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
// They last until every node that knows them has rebooted. Without them a sweep may end a token that it could have spared, but never the reverse.
type tokenAges struct {
	issuedAfter map[pki.TokenID]clock.Time // of the tokens that this node saw its site issue, or has asked about
	askedAt     map[uint64]clock.Time      // of the open questions about ages, by nonce
	owedSince   map[uint64]clock.Time      // of the sweeps that its site owes, by ID
	pruneAt     int                        // the size of issuedAfter
}

func newAges() tokenAges {
	return tokenAges{
		issuedAfter: map[pki.TokenID]clock.Time{}, askedAt: map[uint64]clock.Time{},
		owedSince: map[uint64]clock.Time{},
	}
}

// freshness returns a time since which the node's ledger has missed nothing.
func (g *Guard) freshness() clock.Time { return g.port.Lease().Add(-consensus.Lease) }

// noteAges follows the ledger.
func (g *Guard) noteAges() {
	ages := &g.tokenAges
	for _, id := range g.node.State().JustIssued() {
		if g.lacksAge(id) && g.port.Lease() != 0 {
			g.setAges(map[pki.TokenID]clock.Time{id: g.freshness()})
		}
	}
	if len(g.node.State().Revoked.Owed) == 0 {
		clear(ages.owedSince)
	}
	for _, owed := range g.node.State().Revoked.Owed { // a new sweep is last, and the others are noted as they are announced
		g.withAges(owed[len(owed)-1:])
	}
}

// withAges returns a copy of owed revocations, in which sweeps are as much older as this node can vouch for.
func (g *Guard) withAges(owed []ledger.Revocation) []ledger.Revocation {
	owed = slices.Clone(owed)
	for i, r := range owed {
		if r.Sweep.ID == 0 {
			continue
		}
		if _, known := g.tokenAges.owedSince[r.Sweep.ID]; !known {
			g.tokenAges.owedSince[r.Sweep.ID] = g.node.Now()
		}
		owed[i].Sweep.Age += g.node.Now().Sub(g.tokenAges.owedSince[r.Sweep.ID])
	}
	return owed
}

func (g *Guard) isNewSweep(r ledger.Revocation) bool {
	return r.Sweep.ID != 0 && !g.node.State().HasSwept(r.Sweep)
}

// suspects are the tokens that sweeps may end, by the sweeps' IDs.
type suspects map[uint64]ledger.Suspects

// suspectsOf returns those of the new sweeps among the news. An earlier suspect that has left the ledger may be in another site's,
// so it stays one, even if another node has finished the sweep.
func (g *Guard) suspectsOf(news []ledger.Revocation, earlier suspects) suspects {
	all := suspects{}
	for _, r := range news {
		isNew, kept := g.isNewSweep(r), ledger.Suspects{}
		if maps.Copy(kept, earlier[r.Sweep.ID]); !isNew && len(kept) == 0 {
			continue
		}
		for id, endorsement := range g.node.State().Suspects(r.Sweep) {
			if delete(kept, id); isNew {
				kept[id] = endorsement
			}
		}
		all[r.Sweep.ID] = kept
	}
	return all
}

// sweptTokens returns revocations of the suspects that the sweeps among the news end. It fails while the ledger may lack a token.
func (g *Guard) sweptTokens(news []ledger.Revocation, came clock.Time, all suspects) (ended []ledger.Revocation, ok bool) {
	for _, r := range news {
		ids, open := all[r.Sweep.ID]
		if !open {
			continue
		}
		given := came.Add(-atLeast(r.Sweep.Age))
		if g.freshness() < given {
			return nil, false
		}
		for _, id := range ids.IDs() {
			if after, known := g.tokenAges.issuedAfter[id]; !known || after < given {
				ended = append(ended, ledger.Revocation{Token: id, Grounds: r.Grounds.For(ids[id])})
			}
		}
	}
	return ended, true
}

// atLeast allows for the rate of another node's clock, as L2 does.
func atLeast(theirs time.Duration) time.Duration { return max(theirs, 0) / 21 * 20 }
