package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var beforeTheUpgrade = config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true, version: ledger.OldestServed}

// inVersion5 is upgraded to version 6, since no running cluster skips one.
var inVersion5 = config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true, version: ledger.Version5}

// upgrades restarts the nodes' daemons on the newest version.
func (s stage) upgrades(nodes ...*node) { s.upgradesTo(0, nodes...) }

func (s stage) upgradesTo(version int, nodes ...*node) {
	for _, n := range nodes {
		s.stormy, n.speaks = true, version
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
