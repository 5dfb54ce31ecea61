package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// losesADesktop gives the user a token and a desktop at a, which is then lost.
func losesADesktop(t *testing.T, standbys ...cluster.Site) *story {
	s := newStory(t, 0)
	s.create("lost", "a")
	for _, site := range standbys {
		s.do("a", ledger.Spread{Name: "lost", Site: site})
		s.do(site, ledger.Keep{Sighting: s.record("lost").Sighting(), Spec: s.record("lost").Spec})
	}
	s.assign("lost", false)
	s.issue()
	s.deliver()
	s.losesA()
	return s
}

func (s *story) losesA() {
	for _, site := range townSites[1:] {
		s.do(site, ledger.LoseSite{Site: "a"})
	}
	s.lost = []string{"a"}
}

func (s *story) opensANewDesktop(name string, at cluster.Site) bool {
	s.create(name, at)
	s.assign(name, false)
	s.deliver()
	return len(s.record(name).Unrevoked()) > 0
}

func TestALostDesktopKeepsNoNameOnceItsReplacementHasGone(t *testing.T) {
	for name, end := range map[string]ledger.Command{
		"deleted":    ledger.Trash{Name: "second", For: time.Hour},
		"erased":     ledger.Delete{Name: "second"},
		"taken away": ledger.SetUser{Name: "second"},
	} {
		for _, silent := range []cluster.Site{"", "b"} {
			s := losesADesktop(t)
			require.True(t, s.opensANewDesktop("second", "b"))
			s.do("b", end)
			s.deliver()
			s.silent = silent
			require.False(t, s.opensANewDesktop("newcomers", "c"), "%s, with %q silent", name, silent)
		}
	}
}

func TestALostDesktopWithAStandbyKeepsItsNameBeyondALoan(t *testing.T) {
	s := losesADesktop(t, "d")
	require.True(t, s.opensANewDesktop("lent", "b"))
	s.do("b", ledger.Trash{Name: "lent", For: time.Hour})
	s.deliver()
	require.True(t, s.opensANewDesktop("next", "c"))
}

func TestAStandbyThatNeverHeardOfItsUserKeepsTheirNameToo(t *testing.T) {
	s := newStory(t, 0)
	s.create("lost", "a")
	s.assign("lost", false)
	s.issue()
	s.deliver()
	standby := ledger.Except(townSites[1:], s.ledgers["a"].Registrars("lost")...)[0]
	s.do("a", ledger.Spread{Name: "lost", Site: standby})
	s.do(standby, ledger.Keep{Sighting: s.record("lost").Sighting(), Spec: s.record("lost").Spec})
	s.losesA()
	require.True(t, s.opensANewDesktop("lent", "b"))
	s.do("b", ledger.Trash{Name: "lent", For: time.Hour})
	s.deliver()
	require.True(t, s.opensANewDesktop("next", "c"))
}

func TestALostDesktopThatIsNeverReplacedLeavesANewcomerNoToken(t *testing.T) {
	opens := losesADesktop(t).opensANewDesktop("newcomers", "c")
	openbug.Shows(t, "lost-desktop-keeps-leavers-name", func(t openbug.T) { require.False(t, opens) })
}
