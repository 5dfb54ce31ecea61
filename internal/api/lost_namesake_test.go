package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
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

func (s *story) opensANewDesktop(name string, at cluster.Site, same bool) bool {
	s.create(name, at)
	s.assign(name, same)
	s.deliver()
	return len(s.record(name).Unrevoked()) > 0
}

func TestALostDesktopLeavesItsNameInDoubtWheneverNoOtherKeepsIt(t *testing.T) {
	for name, end := range map[string]ledger.Command{
		"deleted":    ledger.Trash{Name: "second", For: time.Hour},
		"erased":     ledger.Delete{Name: "second"},
		"taken away": ledger.SetUser{Name: "second"},
	} {
		for _, silent := range []cluster.Site{"", "b"} {
			for _, standbys := range [][]cluster.Site{nil, {"d"}} {
				s := losesADesktop(t, standbys...)
				require.True(t, s.opensANewDesktop("second", "b", true))
				s.create("next", "c")
				require.False(t, s.asks("next"))
				s.do("b", end)
				s.deliver()
				s.silent = silent
				require.True(t, s.asks("next"), "%s, with %q silent", name, silent)
				s.assign("next", true)
				require.NotEmpty(t, s.record("next").Unrevoked())
			}
		}
	}
}

func TestALostDesktopThatIsNeverReplacedLeavesANewcomerNoToken(t *testing.T) {
	s := losesADesktop(t)
	s.create("newcomers", "c")
	require.True(t, s.asks("newcomers"))
	s.remove("c")
	s.assign("newcomers", false)
	s.deliver()
	require.Empty(t, s.record("newcomers").Unrevoked())
}
