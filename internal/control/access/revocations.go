package access

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
)

const (
	announceRepeat = time.Second
	maxRevocations = 128 // in one message
)

// The messages by which revocations reach a site that was cut off when they were made. Any node answers for its site.
type (
	// Revoked tells a site of revocations. It can only take rights away.
	Revoked struct{ Revocations []ledger.Revocation }

	// RevokedHeard says that they are in its ledger.
	RevokedHeard struct{ Revocations []ledger.Revocation }
)

// revocationLetters returns the revocations that the site owes to others.
func (g *Guard) revocationLetters() (letters []outbox.Letter) {
	owed := g.node.State().Revoked.Owed
	for _, site := range slices.Sorted(maps.Keys(owed)) {
		all := g.withAges(owed[site])
		letters = append(letters, outbox.Letter{To: site, Message: Revoked{all[:min(len(all), maxRevocations)]}, Every: announceRepeat})
	}
	return letters
}

func (g *Guard) revoked(from cluster.Node, msg Revoked) {
	g.hearRevocations(from, msg, g.node.Now(), nil)
}

// hearRevocations acts on a message that came at the given time. Its sweeps wait until each token of unknown age has been asked about.
func (g *Guard) hearRevocations(from cluster.Node, msg Revoked, came clock.Time, asked suspects) {
	if len(msg.Revocations) > maxRevocations || !g.node.Current() {
		return
	}
	all := g.suspectsOf(msg.Revocations, asked)
	ended, swept := g.sweptTokens(msg.Revocations, came, all)
	if ids := g.ageless(all, asked); swept && len(ids) > 0 {
		ended, swept = slices.DeleteFunc(ended, func(r ledger.Revocation) bool { return slices.Contains(ids, r.Token) }), false
		g.learnAges(ids, g.node.Roster.Sites(), func() { g.hearRevocations(from, msg, came, all) })
	}
	if len(ended) > 0 {
		g.node.Propose(ledger.Revoke{Revocations: ended, Tell: g.node.Roster.Sites()}, nil)
	}
	news := slices.DeleteFunc(slices.Clone(msg.Revocations), func(r ledger.Revocation) bool { return !swept && r.Sweep.ID != 0 })
	g.node.Propose(ledger.Revoke{Revocations: news}, func(err error) {
		if err == nil && swept {
			g.node.Send(from, RevokedHeard(msg))
		}
	})
}

func (g *Guard) revokedHeard(from cluster.Node, msg RevokedHeard) {
	if len(msg.Revocations) <= maxRevocations && len(g.node.State().Revoked.Owed[from.Site()]) > 0 {
		g.node.Propose(ledger.Delivered{Site: from.Site(), Revocations: msg.Revocations}, nil)
	}
}
