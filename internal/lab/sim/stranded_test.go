package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// giveUpCutover accepts the loss of what the desktop did after it left site a.
func (s stage) giveUpCutover() {
	s.command("a", ledger.GiveUpCutover{Name: s.d.name, Epoch: s.record("a/1").Attempt.Epoch})
}

func TestADesktopThatHasWrittenAtALostSiteWaitsForLeaveAndResumesInAHigherEpoch(t *testing.T) {
	for name, end := range map[string]func(stage){
		"that is off":          func(s stage) { s.writeOffNodes(s.site("b")...) },
		"that is only cut off": func(stage) {},
		"after a daemon's restart": func(s stage) {
			s.writeOffNodes(s.site("b")...)
			s.node("a/1").crashDaemon().heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(3), 2**plays, func(s stage) {
				s.stormy, s.loss.site = true, "b"
				s.net.listen(s.noteMoment)
				s.atStep(handoff.Open{}, "b")
				s.maroon("b")
				s.runsOn("b", soon)
				s.keepsWriting(time.Second)
				atB := s.d.epoch
				end(s)
				for _, site := range []cluster.Site{"a", "c"} {
					s.command(site, ledger.LoseSite{Site: "b"})
				}
				s.run(pick(s.world, soon, 2*shortSiteLease))
				require.NotNil(s, s.record("a/1").Attempt)

				s.giveUpCutover()
				s.runsOn("a/1", 2*shortSiteLease) // the world fails if it still runs at b
				require.Greater(s, s.d.epoch, atB)
				s.keepsWriting(time.Second)
				s.neverRebooted()
			})
		})
	}
}
