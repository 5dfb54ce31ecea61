package images

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/spelling"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// ListImages lists the names of one site or of all, sorted.
func (s *Library) ListImages(ctx context.Context, q *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	sites, err := s.Fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	images, unreachable := fleet.List(ctx, s.Fleet, sites, s.images, s.At)
	slices.SortFunc(images, func(a, b *apiv1.Image) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(a.GetSite(), b.GetSite()))
	})
	return &apiv1.ListImagesResponse{Images: images, UnreachableSites: unreachable}, nil
}

func (s *Library) images(ctx context.Context) (images []*apiv1.Image, err error) {
	err = s.Ledger.ReadLatest(ctx, func(state *ledger.State) {
		for name, image := range state.Images {
			images = append(images, describeImage(name, state.Site, image))
		}
	})
	return images, err
}

// At returns the images of another site.
func (s *Library) At(ctx context.Context, site cluster.Site) ([]*apiv1.Image, error) {
	answer, err := fleet.ListAt(ctx, s.Fleet, site, fleet.Peer.ListImages, &apiv1.ListImagesRequest{Site: string(site)})
	return answer.GetImages(), err
}

// Resolve looks a name up at this site, and failing that at the site of the node that took the call.
func (s *Library) Resolve(ctx context.Context, name string) (image ledger.Image, err error) {
	found := false
	if err = s.Ledger.ReadLatest(ctx, func(state *ledger.State) { image, found = state.Images[name] }); err != nil || found {
		return image, err
	}
	asked := string(s.Self.Site())
	if via := auth.CallerOf(ctx).Via; len(via) > 0 && via[0].Site() != s.Self.Site() {
		asked += " or " + string(via[0].Site())
		images, err := s.At(ctx, via[0].Site())
		if err != nil {
			return image, err
		}
		if i := slices.IndexFunc(images, func(m *apiv1.Image) bool { return m.GetName() == name }); i >= 0 {
			layers, err := field.ParseLayers(images[i].GetLayers())
			return ledger.Image{Layers: layers, Size: int64(images[i].GetSizeBytes()), Private: images[i].GetPrivate()}, err
		}
	}
	return image, fault.Errorf(connect.CodeNotFound, "no image is named %s at site %s", name, asked)
}

// StackImage leaves the site's layers as they are, good or bad, unless this node cannot learn the image's size from its own.
func (s *Library) StackImage(ctx context.Context, q *apiv1.StackImageRequest) (*apiv1.StackImageResponse, error) {
	layers, err := field.ParseLayers(q.GetLayers())
	if err = cmp.Or(field.CheckName("image", q.GetName()), err); err != nil {
		return nil, err
	}
	site, err := s.Fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.StackImage, q)
	}
	fetch := auth.CallerOf(ctx).Fetch
	if !fetch {
		if err := s.errIfPrivate(ctx, q.GetLayers()); err != nil {
			return nil, err
		}
	}
	defer s.Depot.Hold(layers...)()
	stack, err := s.Depot.Open(layers)
	if err != nil || fetch {
		s.Depot.Readmit(layers...)
		var importer []cluster.Node
		if via := auth.CallerOf(ctx).Via; fetch {
			importer = via[max(len(via)-1, 0):]
		}
		if stack, err = s.Depot.ImageFrom(ctx, layers, importer...); err != nil {
			return nil, fault.Passing(fmt.Errorf("image %s at %s: %w", q.GetName(), s.Self, err))
		}
	}
	image := ledger.Image{Layers: layers, Size: stack.Size()}
	if !fetch {
		err = s.nameImage(ctx, q, ledger.NameImage{Name: q.GetName(), Image: image})
	}
	return &apiv1.StackImageResponse{Image: describeImage(q.GetName(), site, image)}, err
}

// nameImage refuses an image that has a twin by now, or is about to.
func (s *Library) nameImage(ctx context.Context, q client.Order, c ledger.NameImage) error {
	ctx, release := context.WithCancel(ctx)
	defer release()
	for s.Spelling.Hold(ctx, "image", c.Name) != nil { // an upload cannot be repeated, so it waits for the other order's outcome
		if err := clock.Sleep(ctx, spelling.Within/10); err != nil {
			return err
		}
	}
	if err := s.checkNewImage(ctx, c.Name); err != nil {
		return err
	}
	return s.Ledger.Set(ctx, q, c, c.Name)
}

func (s *Library) checkNewImage(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, spelling.Within)
	defer cancel()
	images, _ := fleet.List(ctx, s.Fleet, s.Fleet.Sites(), s.images, s.At)
	return spelling.ErrIfTwin("image", name, cluster.Twin(name, field.Each(images, (*apiv1.Image).GetName)))
}

func describeImage(name string, site cluster.Site, image ledger.Image) *apiv1.Image {
	return &apiv1.Image{Name: name, Site: string(site), Layers: field.Texts(image.Layers), SizeBytes: uint64(image.Size), Pushed: image.Pushed, Private: image.Private}
}
