package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// comesBackAfter moves the desktop to b, whose verdict never reaches a. Site b is then lost, and a takes the desktop back.
func (s stage) comesBackAfter(atB func()) {
	s.stormy, s.loss.site = true, "b"
	s.net.listen(s.noteMoment)
	lose[handoff.Verdict](s, to("a"))
	s.d.move("b")
	s.until("it is at b", soon, func() bool {
		rec := s.record("b/1")
		return rec.Presence == ledger.Resident && (rec.Stopped || s.d.running() != nil)
	})
	atB()
	s.writeOffNodes(s.site("b")...)
	for _, site := range []cluster.Site{"a", "c"} {
		s.command(site, ledger.LoseSite{Site: "b"})
	}
	if s.state("a").AwaitsLeave(s.record("a/1")) {
		s.giveUpCutover()
	}
	s.until("the doubt ends", 2*shortSiteLease, func() bool { return s.record("a/1").Attempt == nil })
}

// resumesAfter is that for a desktop that runs.
func (s stage) resumesAfter(atB func()) {
	s.comesBackAfter(atB)
	s.runsOn("a", soon)
}

func (s stage) getsAStandbyAtC() {
	s.command("b", ledger.Spread{Name: s.d.name, Site: "c"})
	rec := s.record("b/1")
	s.command("c", ledger.Keep{Sighting: rec.Sighting(), Spec: rec.Spec, Worth: ledger.Hinted})
}

func TestAResumedDesktopIsPausedForAStandbyThatItGotAfterItsCutover(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		s.resumesAfter(s.getsAStandbyAtC)
		cut := s.cut("a", "", bothWays)
		s.run(shortSiteLease + 2*soon)
		require.Contains(s, s.record("a/1").Standbys, cluster.Site("c"))
		cut.heal()
		s.runsOn("a", 2*soon)
		s.dropsStandbys() // which reaches the one at c
	})
}

func TestAResumedDesktopKeepsTheUserThatItGotAfterItsCutover(t *testing.T) {
	for name, c := range map[string]struct {
		user    string
		stopped bool // as it was assigned, so that its memory was not handed over
		told    cluster.Site
	}{
		"with its memory":       {"heir", false, "c"},
		"without its memory":    {"heir", true, "c"},
		"nobody":                {"", false, "c"},
		"as its own site heard": {"heir", false, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(3), *plays, func(s stage) {
				_, token := pki.NewBearerToken(time.Now().Add(time.Hour))
				s.command("a", ledger.SetUser{Name: s.d.name, User: "leaver", Tokens: []ledger.Token{{ID: token}}})
				s.resumesAfter(func() {
					s.command("b", ledger.Spread{Name: s.d.name, Site: "c"})
					s.cut("b", map[cluster.Site]string{"a": "c", "c": "a"}[c.told], bothWays)
					if c.stopped {
						s.command("b", ledger.SetPower{Name: s.d.name})
					}
					s.command("b", ledger.SetUser{Name: s.d.name, User: c.user})
					s.until("another site has the handover", 2*soon, func() bool {
						h := s.record(cluster.Node(c.told + "/1")).HandedOver.Handover
						return h.ID == s.d.id && h.User == c.user
					})
				})
				rec := s.record(s.d.last.node.name)
				require.Equal(s, c.user, rec.User)
				require.Equal(s, ledger.Stranger, rec.Standing(token))
				require.Equal(s, c.stopped, s.d.boots > 1)
				s.keepsWriting(time.Second)
				s.dropsStandbys()
			})
		})
	}
}
