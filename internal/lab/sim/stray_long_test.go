//go:build long || external

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

var twoSites = config{sites: []int{3, 3}, failoverAfter: shortFailover, keepStandbys: true}

// forgetful is how many starts of a site of three would replace all the branches of a lineage that forgets.
const forgetful = lineage.Kept/3 + 3

func TestAStrayWhoseLineageHasForgottenThePresentCostsNoWrite(t *testing.T) {
	restartsWithAStray(t, twoSites, 1, func(s stage) map[*node]*memfs.FS { return s.undoesTuesday(2 * forgetful) })
}

func TestAStrayWhoseClockWasAheadCostsNoWrite(t *testing.T) {
	err := staged(twoSites, func(s stage) {
		monday := s.backsUp()
		for range 2 * forgetful {
			s.reboots(func(n *node) { n.skew = time.Hour })
		}
		tuesday := s.backups()
		for _, n := range s.site("a") {
			n.skew = 0
		}
		clear(s.listings)
		monday()
		s.rest()
		s.reboots(func(n *node) {
			if n.name == "a/2" {
				n.fs = tuesday[n]
			}
		})
	})(*firstSeed, nil)
	require.NoError(t, err)
}

// Tuesday has had more elections and more epochs than the present, in fewer entries.
func TestAStrayThatTheLineageHasForgottenCostsNoWrite(t *testing.T) {
	restartsWithAStray(t, twoSites, 1, func(s stage) map[*node]*memfs.FS {
		monday := s.backsUpUnseen()
		for range 2 * forgetful {
			s.reboots(func(*node) {})
		}
		s.rest()
		tuesday, last := s.backups(), s.node("a/1").daemon.agent.State().Index
		defer lose[directory.NameList](s).stop()
		clear(s.listings)
		monday()
		s.lengthensLedger(int(last))
		for range forgetful {
			s.rebootsUnanswered(func(*node) {})
		}
		require.Greater(s, len(s.node("a/1").daemon.agent.State().Lineage), lineage.Kept)
		return tuesday
	})
}
