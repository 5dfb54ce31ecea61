package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// wrongly is how a script of an open bug fails, so that no other failure passes for that.
const wrongly = "the desktop runs where it must not"

// showsARun plays a script after which the desktop must not run at site a.
func showsARun(t *testing.T, bug string, script func(stage)) {
	t.Helper()
	err := staged(withStandbys, func(s stage) {
		script(s)
		if p := s.d.running(); p != nil && p.node.name.Site() == "a" {
			s.failf(wrongly)
		}
	})(0, nil)
	breaksOnly(t, err, wrongly)
	openbug.Shows(t, bug, func(t openbug.T) { require.NoError(t, err) })
}

func TestALostSiteThatStaysCutOffStopsADesktopThatOthersCouldRecover(t *testing.T) {
	showsARun(t, "declared-lost-site-still-runs", func(s stage) {
		s.checkpoints()
		s.stormy, s.d.idle = true, true
		s.cut("a", "", bothWays)
		for _, site := range []cluster.Site{"b", "c", "d"} {
			s.command(site, ledger.LoseSite{Site: "a"})
		}
		s.run(soon)
	})
}

func TestADesktopThatHasWrittenAtALostSiteDoesNotResumeFromItsPause(t *testing.T) {
	err := staged(withStandbys, func(s stage) {
		s.stormy = true
		s.atStep(handoff.Open{}, "b")
		s.cut("b", "", bothWays)
		s.runsOn("b", soon)
		s.keepsWriting(time.Second)
		s.writeOff("b/1", "b/2", "b/3")
		s.faults = nil // the site stays off
		for _, site := range []cluster.Site{"a", "c", "d"} {
			s.command(site, ledger.LoseSite{Site: "b"})
		}
		s.run(2 * soon)
	})(0, nil)
	breaksOnly(t, err, "C2")
	openbug.Shows(t, "declare-lost-resumes-old-state", func(t openbug.T) { require.NoError(t, err) })
}
