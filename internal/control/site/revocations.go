package site

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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

// announceRevocations repeats the revocations that the site owes to others. Every node keeps the alarm, and the leader sends.
func (a *Agent) announceRevocations() {
	owed := a.ledger.Revoked.Owed
	if len(owed) == 0 || a.joined == 0 {
		return
	}
	_, leading := a.member.Leading()
	a.announced++
	for _, site := range slices.Sorted(maps.Keys(owed)) {
		if all := a.withAges(owed[site]); leading {
			a.node.SendSite(site, a.announced, Revoked{all[:min(len(all), maxRevocations)]})
		}
	}
	a.announceAlarm.In(announceRepeat)
}

// repeatRevocations owes a site all revocations again as it begins a name sync. It may be new, have lost
// entries, or be about to recover a desktop whose tokens a lost site had no time to tell it of.
func (a *Agent) repeatRevocations(site cluster.Site, q ListNames) {
	if q.After != "" || q.View != a.ledger.Directory.View || !a.Current() || a.now() < a.standing.repeated[site] {
		return
	}
	if all := a.ledger.Revoked.All(); len(all) > 0 {
		a.standing.repeated[site] = a.now().Add(announceRepeat)
		for some := range slices.Chunk(all, maxRevocations) {
			a.Propose(ledger.Revoke{Revocations: some, Tell: []cluster.Site{site}}, nil)
		}
	}
}

func (a *Agent) revoked(from cluster.Node, msg Revoked) { a.hearRevocations(from, msg, a.now(), nil) }

// hearRevocations acts on a message that came at the given time. Its sweeps wait until each token of unknown age has been asked about.
func (a *Agent) hearRevocations(from cluster.Node, msg Revoked, came clock.Time, asked suspects) {
	if len(msg.Revocations) > maxRevocations || !a.Current() {
		return
	}
	all := a.suspectsOf(msg.Revocations, asked)
	ended, swept := a.sweptTokens(msg.Revocations, came, all)
	if ids := a.ageless(all, asked); swept && len(ids) > 0 {
		ended, swept = slices.DeleteFunc(ended, func(r ledger.Revocation) bool { return slices.Contains(ids, r.Token) }), false
		a.learnAges(ids, a.cfg.Roster.Sites(), func() { a.hearRevocations(from, msg, came, all) })
	}
	if len(ended) > 0 {
		a.Propose(ledger.Revoke{Revocations: ended, Tell: a.cfg.Roster.Sites()}, nil)
	}
	news := slices.DeleteFunc(slices.Clone(msg.Revocations), func(r ledger.Revocation) bool { return !swept && r.Sweep.ID != 0 })
	a.Propose(ledger.Revoke{Revocations: news}, func(err error) {
		if err == nil && swept {
			a.Send(from, RevokedHeard(msg))
		}
	})
}

func (a *Agent) revokedHeard(from cluster.Node, msg RevokedHeard) {
	if len(msg.Revocations) <= maxRevocations && len(a.ledger.Revoked.Owed[from.Site()]) > 0 {
		a.Propose(ledger.Delivered{Site: from.Site(), Revocations: msg.Revocations}, nil)
	}
}
