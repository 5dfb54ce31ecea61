//go:build long || external

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestTwoNewerDisksArePutBackWhileTheThirdNodeStaysOn(t *testing.T) {
	err := staged(config{sites: []int{3}, failoverAfter: shortFailover}, func(s stage) {
		newer := s.restoresTwoAfterAFailover()
		for _, n := range s.site("a")[1:] {
			n.crashOnto(newer[n])
		}
		s.heal()
		s.failsOver("a")
	})(0, nil)
	openbug.Shows(t, "newer-disks-wedge-site", func(t openbug.T) { require.NoError(t, err) })
}
