package images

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

func TestSkewTellsANodesLackFromASites(t *testing.T) {
	type (
		use     = apiv1.ListLayersResponse_Use
		holding = apiv1.ListLayersResponse_Holding
	)
	old, now := &apiv1.Image{Name: "os", Layers: []string{"a"}}, &apiv1.Image{Name: "os", Layers: []string{"a", "b"}}
	images := skew(map[string]*apiv1.ListLayersResponse{
		"x": {Uses: []*use{{Image: now, Named: true}}, Holdings: []*holding{{Node: "x/1", Layers: []string{"a", "b"}}, {Node: "x/2", Layers: []string{"a"}}}},
		"y": {Uses: []*use{{Image: old, Desktops: 3}}, Holdings: []*holding{{Node: "y/1", Layers: []string{"a"}}}},
	})
	require.Len(t, images, 2)
	require.Equal(t, []*apiv1.SiteSkew{{Site: "x"}, {Site: "y", Desktops: 3}}, images[0].GetSites())
	require.Equal(t, []*apiv1.SiteSkew{
		{Site: "x", Named: true, Lacks: []*apiv1.Lack{{Layer: "b", Nodes: []string{"x/2"}}}},
		{Site: "y", Lacks: []*apiv1.Lack{{Layer: "b", Nodes: []string{"y/1"}, WholeSite: true}}},
	}, images[1].GetSites())
}
