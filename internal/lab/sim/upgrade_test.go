package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var beforeTheUpgrade = config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true, version: ledger.Version4 - 1}

// upgrades restarts the nodes' daemons on the newest version.
func (s stage) upgrades(nodes ...*node) {
	for _, n := range nodes {
		s.stormy, n.speaks = true, 0
		n.crashDaemon()
		s.rest()
	}
}

func (g *saga) upgradeASite() {
	if behind := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n.speaks == 0 }); len(behind) > 0 {
		g.upgrades(g.site(pick(g.world, behind...).site)...)
	}
}

func (g *saga) cutPower() { g.reboots(func(*node) {}) }

func TestPowerCutsDuringAnUpgradeSetNoCheckpointAside(t *testing.T) {
	playOn(t, beforeTheUpgrade, 6**plays, func(s stage) {
		g := newSaga(s)
		g.play(12, g.upgradeASite, g.upgradeASite, g.refresh, g.refresh, g.refresh, g.cutPower, g.cutPower, g.evict, g.undelete, g.move, g.move)
		for _, n := range s.nodes {
			require.Empty(s, n.aside(s.d), n)
		}
		s.d.remove()
	})
}

func TestRestoresDuringAnUpgradeLoseNoLaterCheckpoint(t *testing.T) {
	playOn(t, beforeTheUpgrade, 6**plays, func(s stage) {
		g := newSaga(s)
		s.doubtful = true
		g.play(12, g.upgradeASite, g.upgradeASite, g.backUp, g.refresh, g.refresh, g.refresh, g.restore, g.restore, g.cutPower, g.evict, g.move)
		s.upgrades(s.nodes...)
		s.d.remove()
	})
}

// The power cut and the restore boot the desktop in the same epoch. Without the trigger, its site is upgraded first.
func TestAWrongWordAtAVersion3SiteCostsNoLaterCheckpoint(t *testing.T) {
	showsOn(t, beforeTheUpgrade, "v3-wrong-word-loses-checkpoint", "no copy is left", func(s stage, trigger bool) {
		s.doubtful = true
		if s.upgrades(s.site("b")...); !trigger {
			s.upgrades(s.site("a")...)
		}
		s.checkpoints()
		restore := s.backsUpUnseen()
		s.reboots(func(*node) {})
		s.checkpoints()
		restore()
		s.rest()
		s.keepsWriting(time.Second)
		s.checkpoints()
		require.NotEmpty(s, s.node("b/1").aside(s.d), "no copy is left")
		s.d.remove()
	})
}
