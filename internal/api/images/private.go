package images

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// ErrPrivate refuses to share a user's disk, since no erasure would reach the copies.
func ErrPrivate(what string) error {
	return fault.Errorf(connect.CodeFailedPrecondition, "%s is a user's disk, which only the desktop that it was imported for may use: to share a disk, run 'driftdesk image import'", what)
}

// errIfPrivate refuses a caller who names a user's disk by its hash. It asks every site, since a node fetches a layer from any that answers.
func (s *Library) errIfPrivate(ctx context.Context, layers []string) error {
	var private, public []string
	var unheard error
	for _, r := range fleet.Gather(ctx, s.Fleet.Sites(), fleet.AnswerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.FindImageResponse, error) {
		return s.FindImage(ctx, &apiv1.FindImageRequest{Site: string(site), Layers: layers})
	}) {
		private, public = append(private, r.Value.GetPrivateLayers()...), append(public, r.Value.GetPublicLayers()...)
		unheard = cmp.Or(unheard, r.Err)
	}
	for _, layer := range private {
		if !slices.Contains(public, layer) {
			return ErrPrivate("layer " + layer)
		}
	}
	for _, layer := range field.Without(layers, public) {
		if hash, err := page.ParseHash(layer); err == nil && unheard != nil && !s.Depot.Has(hash) { // this site would know of one that it has
			return fault.Unavailable("layer %s may be a user's disk at a site that does not answer: %s", layer, client.Message(unheard))
		}
	}
	return nil
}

// privacyOf is this site's part of errIfPrivate.
func (s *Library) privacyOf(asked []string) (*apiv1.FindImageResponse, error) {
	layers, err := field.ParseLayers(asked)
	if err != nil {
		return nil, err
	}
	answer := new(apiv1.FindImageResponse)
	return answer, s.Ledger.Read(func(state *ledger.State) {
		for i, layer := range layers {
			if private, public := state.Privacy(layer); public {
				answer.PublicLayers = append(answer.PublicLayers, asked[i])
			} else if private {
				answer.PrivateLayers = append(answer.PrivateLayers, asked[i])
			}
		}
	})
}
