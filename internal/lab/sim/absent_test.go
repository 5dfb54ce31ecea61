package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// bootsDespite reports whether the desktop boots again in good time after the faults, which are healed afterwards.
func bootsDespite(t *testing.T, cfg config, faults func(stage)) (booted bool) {
	playOn(t, cfg, 1, func(s stage) {
		s.stormy = true
		faults(s)
		s.run(2*s.failoverAfter + failoverWithin)
		booted = s.d.boots > 1
	})
	return booted
}

func TestASiteGoesOnWhenAVoterRebootsWhileAnotherIsDown(t *testing.T) {
	booted := bootsDespite(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, func(s stage) {
		s.node("a/3").crash()
		s.keepsWriting(time.Second)
		s.node("a/1").crash().heal()
	})
	openbug.Shows(t, "reboot-awaits-absent-voter", func(t openbug.T) { require.True(t, booted, "two of three voters are up") })
}

func TestADesktopBootsAfterAPowerCutThatOneReplicaDoesNotReturnFrom(t *testing.T) {
	booted := bootsDespite(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, func(s stage) {
		s.tour("a/4")
		s.run(soon)
		s.node("a/4").crash()
		for _, n := range s.site("a")[:3] {
			n.crash().heal()
		}
	})
	openbug.Shows(t, "power-cut-awaits-non-voter", func(t openbug.T) { require.True(t, booted, "every voter and two replicas are up") })
}
