package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestNoKeyIsRetiredWhileASiteMayKnowOfAnotherLoss(t *testing.T) {
	lost := []cluster.Site{"b"}
	require.True(t, knowsOnly(&apiv1.Site{Leader: "a/1", Protocol: ledger.OldestServed, LostSites: []string{"b"}}, lost))
	for _, site := range []*apiv1.Site{nil, {Protocol: ledger.OldestServed}, {Leader: "a/1", Protocol: ledger.OldestServed - 1}, {Leader: "a/1", Protocol: ledger.OldestServed, LostSites: []string{"b", "c"}}} {
		require.False(t, knowsOnly(site, lost), "%v", site)
	}
}
