package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// verifyWithin is how long a node has to read and repair its layers.
const verifyWithin = 6 * time.Hour

// VerifyImage takes a name to mean its layers at every site, since desktops carry layers to sites that lack the name.
func (s *server) VerifyImage(ctx context.Context, q *apiv1.VerifyImageRequest) (*apiv1.VerifyImageResponse, error) {
	sites, err := s.chooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	answer, request := new(apiv1.VerifyImageResponse), new(apiv1.VerifyLayersRequest)
	if q.GetName() != "" {
		var found []*apiv1.Image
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
	for i, r := range gather(ctx, nodes, verifyWithin, func(ctx context.Context, node cluster.Node) (*apiv1.VerifyLayersResponse, error) {
		return atNode(ctx, s, node, peer.VerifyLayers, request)
	}) {
		if answer.Checks = append(answer.Checks, r.value.GetChecks()...); r.err != nil {
			answer.Unreachable = append(answer.Unreachable, string(nodes[i]))
		}
	}
	return answer, nil
}

func (s *server) VerifyLayers(ctx context.Context, q *apiv1.VerifyLayersRequest) (*apiv1.VerifyLayersResponse, error) {
	var layers []page.Hash
	for _, text := range q.GetLayers() {
		layer, err := page.ParseHash(text)
		if err != nil {
			return nil, invalid("%w", err)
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

func (s *server) verifyLayer(ctx context.Context, layer page.Hash) *apiv1.LayerCheck {
	damage, err := s.Depot.Mend(image.Unhurried(ctx), layer)
	check := &apiv1.LayerCheck{Node: string(s.self), Layer: layer.String(), SizeBytes: uint64(s.Depot.Bytes(layer))}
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
