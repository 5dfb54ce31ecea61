package images

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// layersWithin is how long a node has to list its layers. It leaves its site the time to answer without it.
const layersWithin = 1500 * time.Millisecond

// GetImageSkew says which sites and nodes lack the layers of each image.
func (s *Library) GetImageSkew(ctx context.Context, _ *apiv1.GetImageSkewRequest) (*apiv1.GetImageSkewResponse, error) {
	sites, stocks := s.Fleet.Sites(), map[string]*apiv1.ListLayersResponse{}
	answer := new(apiv1.GetImageSkewResponse)
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, fleet.UnlessDown(s.Fleet, func(ctx context.Context, site cluster.Site) (*apiv1.ListLayersResponse, error) {
		return s.ListLayers(ctx, &apiv1.ListLayersRequest{Site: string(site)})
	})) {
		if r.Err != nil {
			answer.UnreachableSites = append(answer.UnreachableSites, string(sites[i]))
			continue
		}
		stocks[string(sites[i])], answer.UnreachableNodes = r.Value, append(answer.UnreachableNodes, r.Value.GetUnreachableNodes()...)
	}
	answer.Images = skew(stocks)
	return answer, nil
}

// skew holds every image that any site knows against every site's layers, and an imported desktop's disk against its own site's.
func skew(stocks map[string]*apiv1.ListLayersResponse) (all []*apiv1.ImageSkew) {
	uses := map[string]map[string]*apiv1.ListLayersResponse_Use{} // by version, then site
	images := map[string]*apiv1.Image{}
	for site, stock := range stocks {
		for _, use := range stock.GetUses() {
			key := version(use.GetImage())
			if images[key] == nil {
				images[key], uses[key] = use.GetImage(), map[string]*apiv1.ListLayersResponse_Use{}
			}
			uses[key][site] = use
		}
	}
	for _, key := range slices.Sorted(maps.Keys(images)) {
		image := &apiv1.ImageSkew{Name: images[key].GetName(), Layers: images[key].GetLayers(), SizeBytes: images[key].GetSizeBytes()}
		private := !slices.ContainsFunc(slices.Collect(maps.Values(uses[key])), func(use *apiv1.ListLayersResponse_Use) bool { return !use.GetPrivate() })
		for _, site := range slices.Sorted(maps.Keys(stocks)) {
			use := uses[key][site]
			if private && use == nil {
				continue
			}
			image.Sites = append(image.Sites, &apiv1.SiteSkew{
				Site: site, Named: use.GetNamed(), Desktops: use.GetDesktops() - use.GetDeleted(), Lacks: lacks(image.GetLayers(), stocks[site].GetHoldings()),
			})
		}
		all = append(all, image)
	}
	return all
}

// version tells apart the images that have had one name.
func version(image *apiv1.Image) string {
	return image.GetName() + " " + strings.Join(image.GetLayers(), " ")
}

func lacks(layers []string, holdings []*apiv1.ListLayersResponse_Holding) (all []*apiv1.Lack) {
	for _, layer := range layers {
		var nodes []string
		for _, h := range holdings {
			if !slices.Contains(h.GetLayers(), layer) {
				nodes = append(nodes, h.GetNode())
			}
		}
		if len(nodes) > 0 {
			all = append(all, &apiv1.Lack{Layer: layer, Nodes: nodes, WholeSite: len(nodes) == len(holdings)})
		}
	}
	return all
}

// ListLayers says what a site or a node uses and holds.
func (s *Library) ListLayers(ctx context.Context, q *apiv1.ListLayersRequest) (*apiv1.ListLayersResponse, error) {
	if q.GetThisNode() {
		layers, err := s.Depot.Sound()
		return &apiv1.ListLayersResponse{
			Holdings: []*apiv1.ListLayersResponse_Holding{{Node: string(s.Self), Layers: field.Texts(layers)}}, Unobtainable: field.Texts(s.Maintainer.Unobtainable()),
		}, err
	}
	site, err := s.Fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.HedgeAfter, fleet.Peer.ListLayers, q)
	}
	answer := new(apiv1.ListLayersResponse)
	s.Site.Read(func(state *ledger.State) { _, answer.Drained = state.Drains[ledger.WholeSite] })
	if answer.Uses, err = s.imageUses(ctx); err != nil {
		return nil, err
	}
	nodes := s.Roster.Nodes(site)
	for i, r := range fleet.Gather(ctx, nodes, layersWithin, s.layersOf) {
		if answer.Holdings = append(answer.Holdings, r.Value.GetHoldings()...); r.Err != nil {
			answer.UnreachableNodes = append(answer.UnreachableNodes, string(nodes[i]))
		}
	}
	return answer, nil
}

// imageUses returns the images that this site names, and those that its desktops were made from.
func (s *Library) imageUses(ctx context.Context) ([]*apiv1.ListLayersResponse_Use, error) {
	named, err := s.images(ctx)
	uses := map[string]*apiv1.ListLayersResponse_Use{}
	for _, image := range named {
		uses[version(image)] = &apiv1.ListLayersResponse_Use{Image: image, Named: true, Private: image.GetPrivate()}
	}
	for _, v := range s.allResidents() {
		image := describeImage(v.Spec.Image, v.Site, ledger.Image{Layers: v.Spec.Layers, Size: v.Spec.DiskBytes - v.Spec.Grown})
		key := version(image)
		if uses[key] == nil {
			uses[key] = &apiv1.ListLayersResponse_Use{Image: image, Private: v.Spec.Private}
		}
		if uses[key].Desktops++; !v.InUse() {
			uses[key].Deleted++
		}
	}
	return slices.Collect(maps.Values(uses)), err
}

// allResidents returns the site's desktops, however old this node's ledger is.
func (s *Library) allResidents() (all []*ledger.Desktop) {
	s.Site.Do(func() {
		for _, d := range s.Site.Agent.State().Desktops {
			if d.Presence == ledger.Resident {
				all = append(all, d)
			}
		}
	})
	return all
}
