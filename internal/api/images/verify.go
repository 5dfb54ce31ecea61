package images

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// verifyWithin is how long a node has to read and repair its layers.
const verifyWithin = 6 * time.Hour

// VerifyImage takes a name to mean its layers at every site, since desktops carry layers to sites that lack the name.
func (s *Library) VerifyImage(ctx context.Context, q *apiv1.VerifyImageRequest) (*apiv1.VerifyImageResponse, error) {
	sites, err := s.Fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	answer, request := new(apiv1.VerifyImageResponse), new(apiv1.VerifyLayersRequest)
	var found []*apiv1.Image
	if q.GetName() == "" {
		listed, err := s.ListImages(ctx, &apiv1.ListImagesRequest{Site: q.GetSite()})
		if err != nil {
			return nil, err
		}
		found = listed.GetImages()
	} else {
		if found, answer.Unreachable, err = s.findImages(ctx, "", q.GetName(), ""); err != nil {
			return nil, err
		}
		for _, image := range found {
			request.Layers = append(request.Layers, image.GetLayers()...)
		}
		request.Layers = slices.Compact(slices.Sorted(slices.Values(request.GetLayers())))
	}
	var nodes []cluster.Node
	for _, site := range sites {
		nodes = append(nodes, s.Roster.Nodes(site)...)
	}
	for i, r := range fleet.Gather(ctx, nodes, verifyWithin, func(ctx context.Context, node cluster.Node) (*apiv1.VerifyLayersResponse, error) {
		return fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.VerifyLayers, request)
	}) {
		if answer.Checks = append(answer.Checks, r.Value.GetChecks()...); r.Err != nil {
			answer.Unreachable = append(answer.Unreachable, string(nodes[i]))
		}
	}
	answer.Missing = s.missingImages(ctx, slices.DeleteFunc(found, func(image *apiv1.Image) bool { return !slices.Contains(sites, cluster.Site(image.GetSite())) }), answer.GetChecks())
	return answer, nil
}

// Unheld returns those of the images that have a layer which no node that answers has.
func (s *Library) Unheld(ctx context.Context, images []*apiv1.Image) []*apiv1.Image {
	return s.missingImages(ctx, images, nil)
}

// missingImages returns those with a layer that no check has found, and that no other node has either.
func (s *Library) missingImages(ctx context.Context, images []*apiv1.Image, checks []*apiv1.LayerCheck) []*apiv1.Image {
	held := map[string]bool{}
	for _, check := range checks {
		held[check.GetLayer()] = held[check.GetLayer()] || check.GetState() != apiv1.LayerState_LAYER_STATE_ABSENT
	}
	whole := func(image *apiv1.Image) bool {
		return !slices.ContainsFunc(image.GetLayers(), func(layer string) bool { return !held[layer] })
	}
	if images = slices.DeleteFunc(images, whole); len(images) == 0 {
		return nil
	}
	var nodes []cluster.Node
	for _, site := range s.Fleet.Sites() {
		nodes = append(nodes, s.Roster.Nodes(site)...)
	}
	for _, layers := range s.holdings(ctx, nodes) {
		for _, layer := range layers {
			held[layer] = true
		}
	}
	return slices.DeleteFunc(images, whole)
}

// VerifyLayers is one node's part of VerifyImage.
func (s *Library) VerifyLayers(ctx context.Context, q *apiv1.VerifyLayersRequest) (*apiv1.VerifyLayersResponse, error) {
	var layers []page.Hash
	for _, text := range q.GetLayers() {
		layer, err := page.ParseHash(text)
		if err != nil {
			return nil, fault.Invalid("%w", err)
		}
		layers = append(layers, layer)
	}
	if len(layers) == 0 {
		var err error
		if layers, err = s.Depot.List(); err != nil {
			return nil, err
		}
	}
	answer := new(apiv1.VerifyLayersResponse)
	for _, layer := range layers {
		answer.Checks = append(answer.Checks, s.verifyLayer(ctx, layer))
	}
	return answer, context.Cause(ctx)
}

func (s *Library) verifyLayer(ctx context.Context, layer page.Hash) *apiv1.LayerCheck {
	damage, err := s.Depot.Mend(image.Unhurried(ctx), layer)
	check := &apiv1.LayerCheck{Node: string(s.Self), Layer: layer.String(), SizeBytes: uint64(s.Depot.Bytes(layer))}
	missing := errors.As(err, new(*image.MissingError))
	switch {
	case damage == nil && err == nil:
		check.State = apiv1.LayerState_LAYER_STATE_GOOD
	case damage == nil && missing:
		check.State = apiv1.LayerState_LAYER_STATE_ABSENT
	case damage == nil:
		check.State, check.Problem = apiv1.LayerState_LAYER_STATE_BAD, err.Error()
	case err == nil:
		check.State, check.Problem = apiv1.LayerState_LAYER_STATE_REPAIRED, damage.Cause.Error()
	case missing:
		check.State, check.Problem = apiv1.LayerState_LAYER_STATE_BAD, fmt.Sprintf("%v, and no node has a good copy", damage.Cause)
	default:
		check.State, check.Problem = apiv1.LayerState_LAYER_STATE_BAD, fmt.Sprintf("%v, and the repair failed: %v", damage.Cause, err)
	}
	return check
}
