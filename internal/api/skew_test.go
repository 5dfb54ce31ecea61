package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestOnlyItsOwnSiteCanLackAPrivateLayer(t *testing.T) {
	for private, sites := range map[bool]int{false: 2, true: 1} {
		use := &apiv1.ListLayersResponse_Use{Image: &apiv1.Image{Name: "own", Layers: []string{"top"}}, Desktops: 1, Private: private}
		all := skew(map[string]*apiv1.ListLayersResponse{
			"a": {Uses: []*apiv1.ListLayersResponse_Use{use}, Holdings: []*apiv1.ListLayersResponse_Holding{{Node: "a/1"}}},
			"b": {Holdings: []*apiv1.ListLayersResponse_Holding{{Node: "b/1"}}},
		})
		require.Len(t, all[0].GetSites(), sites)
		require.Len(t, all[0].GetSites()[0].GetLacks(), 1)
	}
}

func TestAUsersDiskThatStillHasItsNameIsNeitherMissedElsewhereNorPushed(t *testing.T) {
	for private, sites := range map[bool]int{false: 2, true: 1} {
		image := describeImage("import-1", "a", ledger.Image{Private: private})
		use := &apiv1.ListLayersResponse_Use{Image: image, Named: true, Private: image.GetPrivate()}
		require.Len(t, skew(map[string]*apiv1.ListLayersResponse{"a": {Uses: []*apiv1.ListLayersResponse_Use{use}}, "b": {}})[0].GetSites(), sites)
		require.Equal(t, private, checkPushable([]*apiv1.Image{image}) != nil)
	}
}
