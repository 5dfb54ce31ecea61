package images

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// PushImage returns once the sites' ledgers have the image. Their nodes do the rest.
func (s *Library) PushImage(ctx context.Context, q *apiv1.PushImageRequest) (*apiv1.PushImageResponse, error) {
	sites := s.Fleet.Sites()
	if len(q.GetSites()) > 0 {
		for _, site := range q.GetSites() {
			if _, err := s.Fleet.ChooseSite(site); err != nil || site == "" {
				return nil, cmp.Or(err, fault.Invalid("a site's name is empty"))
			}
		}
		sites = slices.DeleteFunc(sites, func(site cluster.Site) bool { return !slices.Contains(q.GetSites(), string(site)) })
	}
	found, silent, err := s.findImages(ctx, q.GetSeen(), q.GetName(), q.GetFromSite())
	if err = cmp.Or(err, checkPushable(found)); err != nil {
		return nil, err
	}
	// A site that did not say what the name means there may hold a newer image, which must not be overwritten unasked.
	answer := new(apiv1.PushImageResponse)
	var images []*apiv1.Image
	for _, site := range sites {
		if slices.Contains(silent, string(site)) {
			answer.UnreachableSites = append(answer.UnreachableSites, string(site))
			continue
		}
		images = append(images, &apiv1.Image{Name: q.GetName(), Site: string(site), Layers: found[0].GetLayers(), SizeBytes: found[0].GetSizeBytes(), Pushed: true})
	}
	done, missed, late := s.recordImages(ctx, images, &apiv1.RecordImageRequest{Seen: q.GetSeen()})
	answer.Images, answer.UnreachableSites = done, append(answer.UnreachableSites, missed...)
	return answer, late
}

// checkPushable judges what a name means at the sites that have it.
func checkPushable(found []*apiv1.Image) error {
	for _, image := range found {
		switch {
		case image.GetPrivate():
			return ErrPrivate(image.GetName())
		case !slices.Equal(image.GetLayers(), found[0].GetLayers()):
			return fault.Errorf(connect.CodeFailedPrecondition, "image %s differs between %s and %s: say which site to push it from", image.GetName(), found[0].GetSite(), image.GetSite())
		}
	}
	return nil
}

// RemoveImage also tells the sites that lack the name, so that they refuse a push which is still on its way.
func (s *Library) RemoveImage(ctx context.Context, q *apiv1.RemoveImageRequest) (*apiv1.RemoveImageResponse, error) {
	found, silent, err := s.searchImages(ctx, q.GetSeen(), q.GetName(), q.GetSite(), func(answer *apiv1.FindImageResponse) *apiv1.Image {
		return cmp.Or(answer.GetImage(), answer.GetRemoved()) // as by a try whose answer was lost
	})
	if err != nil {
		return nil, err
	}
	sites, err := s.Fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	for _, site := range field.Without(sites, silent) {
		if !slices.ContainsFunc(found, func(image *apiv1.Image) bool { return image.GetSite() == string(site) }) {
			found = append(found, &apiv1.Image{Name: q.GetName(), Site: string(site)})
		}
	}
	done, missed, late := s.recordImages(ctx, found, &apiv1.RecordImageRequest{Remove: true, Erase: q.GetErase(), Seen: q.GetSeen()})
	done = slices.DeleteFunc(done, func(image *apiv1.Image) bool { return len(image.GetLayers()) == 0 })
	return &apiv1.RemoveImageResponse{Images: done, UnreachableSites: append(silent, missed...)}, late
}

// findImages returns what a name means at one site, or if that is empty, at each that has it. It fails unless it finds one,
// and if any has changed since the revision that was seen.
func (s *Library) findImages(ctx context.Context, seen, name, at string) (found []*apiv1.Image, silent []string, _ error) {
	return s.searchImages(ctx, seen, name, at, (*apiv1.FindImageResponse).GetImage)
}

// searchImages is findImages for the part of each site's answer that pick returns.
func (s *Library) searchImages(ctx context.Context, seen, name, at string, pick func(*apiv1.FindImageResponse) *apiv1.Image) (found []*apiv1.Image, silent []string, _ error) {
	sites, err := s.Fleet.ChooseSites(at)
	if err = cmp.Or(field.CheckName("image", name), err); err != nil {
		return nil, nil, err
	}
	find := func(ctx context.Context, site cluster.Site) ([]*apiv1.Image, error) {
		answer, err := s.FindImage(ctx, &apiv1.FindImageRequest{Name: name, Site: string(site), UnchangedSince: seen})
		if pick(answer) == nil {
			return nil, err
		}
		return []*apiv1.Image{pick(answer)}, err
	}
	switch found, silent, err = fleet.CollectOrder(ctx, sites, find); {
	case err != nil:
		return nil, nil, err
	case len(found) > 0:
		return found, silent, nil
	case len(silent) > 0:
		return nil, nil, fault.Unavailable("no site that answered has an image named %s, and there was no answer from %s", name, prose.Enumerate(silent))
	}
	return nil, nil, fault.Errorf(connect.CodeNotFound, "no image is named %s at %s", name, cmp.Or(at, "any site"))
}

// FindImage is one site's part of a search for a name or for layers.
func (s *Library) FindImage(ctx context.Context, q *apiv1.FindImageRequest) (*apiv1.FindImageResponse, error) {
	site, err := s.Fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.HedgeAfter, fleet.Peer.FindImage, q)
	}
	answer := new(apiv1.FindImageResponse)
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	} else if len(q.GetLayers()) > 0 {
		return s.privacyOf(q.GetLayers())
	}
	failed := s.Ledger.Read(func(state *ledger.State) {
		image, ok := state.Images[q.GetName()]
		if !ok {
			var seen *revision.Revision
			seen, err = revision.Parse(q.GetUnchangedSince())
			if image, ok = state.Withdrawn(q.GetName(), seen.Seen(string(site))); ok {
				answer.Removed = describeImage(q.GetName(), site, image)
			}
			return
		}
		answer.Image, image.Pushed = describeImage(q.GetName(), site, image), true
		var push ledger.Order // which changes no layers, and may be the first try of the very order that asks
		if push, err = s.Ledger.SettingOrder(ctx, q.GetUnchangedSince(), ledger.NameImage{Name: q.GetName(), Image: image}, q.GetName()); err == nil {
			err = state.Overtaken(push)
		}
	})
	return answer, cmp.Or(failed, err)
}

// recordImages pushes each image to its site, or removes it from there.
func (s *Library) recordImages(ctx context.Context, images []*apiv1.Image, how *apiv1.RecordImageRequest) (done []*apiv1.Image, missed []string, late error) {
	var sites []cluster.Site
	for _, image := range images {
		sites = append(sites, cluster.Site(image.GetSite()))
	}
	record := func(ctx context.Context, site cluster.Site) ([]*apiv1.Image, error) {
		image := images[slices.Index(sites, site)]
		if _, err := s.recordImage(ctx, &apiv1.RecordImageRequest{Image: image, Remove: how.GetRemove(), Erase: how.GetErase(), Seen: how.GetSeen()}); err != nil {
			return nil, err
		}
		return []*apiv1.Image{image}, nil
	}
	return fleet.CollectOrder(ctx, sites, record)
}

// RecordImage is one site's part of a push or a removal.
func (s *Library) RecordImage(ctx context.Context, q *apiv1.RecordImageRequest) (*apiv1.RecordImageResponse, error) {
	if len(auth.CallerOf(ctx).Via) == 0 && !q.GetRemove() { // and so no part of a push, which has looked at the image
		if err := s.errIfPrivate(ctx, q.GetImage().GetLayers()); err != nil {
			return nil, err
		}
	}
	return s.recordImage(ctx, q)
}

func (s *Library) recordImage(ctx context.Context, q *apiv1.RecordImageRequest) (*apiv1.RecordImageResponse, error) {
	name, size := q.GetImage().GetName(), q.GetImage().GetSizeBytes()
	site, err := s.Fleet.ChooseSite(q.GetImage().GetSite())
	switch err = cmp.Or(field.CheckName("image", name), err); {
	case err != nil:
		return nil, err
	case site != s.Self.Site():
		return fleet.AtSite(ctx, s.Fleet, site, fleet.HedgeAfter, fleet.Peer.RecordImage, q)
	case q.GetRemove():
		return &apiv1.RecordImageResponse{}, s.Ledger.Set(ctx, q, ledger.ForgetImage{Name: name, Erase: q.GetErase()}, name)
	case size == 0 || size > MaxDisk || size%page.Size != 0:
		return nil, fault.Invalid("an image is whole blocks of %d bytes, up to %d bytes, not %d", page.Size, MaxDisk, size)
	}
	layers, err := field.ParseLayers(q.GetImage().GetLayers())
	if err != nil {
		return nil, err
	}
	image := ledger.Image{Layers: layers, Size: int64(size), Pushed: true}
	return &apiv1.RecordImageResponse{}, s.Ledger.Set(ctx, q, ledger.NameImage{Name: name, Image: image}, name)
}
