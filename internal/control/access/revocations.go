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
	groundsWeigh   = 3   // how many of those a revocation's grounds count for
)

// The messages by which revocations reach a site that was cut off when they were made. Any node answers for its site.
type (
	// Revoked tells a site of revocations. It can only take rights away.
	Revoked struct{ Revocations []ledger.Revocation }

	// RevokedHeard says which of them are in its ledger.
	RevokedHeard struct{ Revocations []ledger.Revocation }
)

// batch returns the first revocations, as many as one message takes, and whether they fill it.
func batch(all []ledger.Revocation) (_ []ledger.Revocation, full bool) {
	room := maxRevocations
	for i, r := range all {
		if room--; r.Grounds != nil {
			room -= groundsWeigh
		}
		if room <= 0 {
			return all[:i+1], true
		}
	}
	return all, false
}

// sift parts one message's worth of revocations into those that may be an operator's, and the rest.
func (g *Guard) sift(all []ledger.Revocation) (believed, groundless []ledger.Revocation) {
	all, _ = batch(all)
	for _, r := range all {
		if g.node.State().Believes(r, g.node.Roster, g.node.Loop.Wall()) {
			believed = append(believed, r)
		} else {
			groundless = append(groundless, r)
		}
	}
	return believed, groundless
}

// revocationLetters returns the revocations that the site owes to others.
func (g *Guard) revocationLetters() (letters []outbox.Letter) {
	owed := g.node.State().Revoked.Owed
	for _, site := range slices.Sorted(maps.Keys(owed)) {
		some, _ := batch(g.withAges(owed[site]))
		letters = append(letters, outbox.Letter{To: site, Message: Revoked{some}, Every: announceRepeat})
	}
	return letters
}

func (g *Guard) revoked(from cluster.Node, msg Revoked) {
	if believed, _ := g.sift(msg.Revocations); len(believed) > 0 {
		g.hearRevocations(from, Revoked{believed}, g.node.Now(), nil)
	} else {
		g.node.Send(from, RevokedHeard{})
	}
}

// hearRevocations acts on a message that came at the given time. Its sweeps wait until each token of unknown age has been asked about.
func (g *Guard) hearRevocations(from cluster.Node, msg Revoked, came clock.Time, asked suspects) {
	if !g.node.Current() {
		return
	}
	all := g.suspectsOf(msg.Revocations, asked)
	ended, swept := g.sweptTokens(msg.Revocations, came, all)
	if ids := g.ageless(all, asked); swept && len(ids) > 0 {
		ended, swept = slices.DeleteFunc(ended, func(r ledger.Revocation) bool { return slices.Contains(ids, r.Token) }), false
		g.learnAges(ids, g.node.Roster.Sites(), func() { g.hearRevocations(from, msg, came, all) })
	}
	g.spread(append(ended, g.gains(msg.Revocations)...))
	news := slices.DeleteFunc(slices.Clone(msg.Revocations), func(r ledger.Revocation) bool { return !swept && r.Sweep.ID != 0 })
	g.node.Propose(ledger.Revoke{Revocations: news}, func(err error) {
		if err == nil && swept {
			g.node.Send(from, RevokedHeard(msg))
		}
	})
}

// gains returns those of the revocations that the site has yet to record.
func (g *Guard) gains(all []ledger.Revocation) []ledger.Revocation {
	return slices.DeleteFunc(slices.Clone(all), func(r ledger.Revocation) bool { return !g.node.State().Revoked.Gains(r, g.node.Loop.Wall()) })
}

// spread records revocations, and owes them to every other site, since any may have missed them too (R13).
func (g *Guard) spread(news []ledger.Revocation) {
	if len(news) > 0 {
		g.node.Propose(ledger.Revoke{Revocations: news, Tell: g.node.Roster.Sites()}, nil)
	}
}

// revokedHeard also gives up those that neither site believes.
func (g *Guard) revokedHeard(from cluster.Node, msg RevokedHeard) {
	owed := g.node.State().Revoked.Owed[from.Site()]
	_, groundless := g.sift(owed)
	if done := slices.Concat(msg.Revocations, groundless); len(msg.Revocations) <= maxRevocations && len(owed) > 0 && len(done) > 0 {
		g.node.Propose(ledger.Delivered{Site: from.Site(), Revocations: done}, nil)
	}
}
