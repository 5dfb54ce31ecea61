package images

import (
	"context"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// InspectImage says what is on a disk, so that a guest can be chosen for it.
func (s *Library) InspectImage(ctx context.Context, q *apiv1.InspectImageRequest) (*apiv1.InspectImageResponse, error) {
	layers, err := field.ParseLayers(q.GetLayers())
	if err != nil {
		return nil, err
	}
	site, err := s.Fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.InspectImage, q)
	}
	content, err := s.Inspect(ctx, layers)
	return &apiv1.InspectImageResponse{Content: content.Name, Bootable: content.Bootable, Blank: content.Blank}, err
}

// Inspect reads the layers themselves, so it makes no difference which release has imported them.
func (s *Library) Inspect(ctx context.Context, layers []page.Hash) (choice.Content, error) {
	head := make([]byte, choice.HeadBytes)
	var content choice.Content
	err := s.Read(ctx, layers, func(disk *image.Image) error {
		err := disk.Read(0, head)
		content = contentOf(head, disk.Next)
		return err
	})
	return content, err
}

// Read calls read, and once more if the layers had to be fetched or mended.
func (s *Library) Read(ctx context.Context, layers []page.Hash, read func(*image.Image) error) error {
	defer s.Depot.Hold(layers...)()
	if disk, err := s.Depot.Open(layers); err == nil && read(disk) == nil {
		return nil
	}
	disk, err := s.Depot.Image(ctx, layers)
	if err == nil {
		err = read(disk)
	}
	if err != nil {
		return fault.Passing(fmt.Errorf("read the image at %s, to choose a guest: %w", s.Self, err))
	}
	return nil
}

func contentOf(head []byte, nextBlock func(page.Number) (page.Number, bool)) choice.Content {
	if _, used := nextBlock(0); !used {
		return choice.Content{Blank: true}
	}
	return choice.Inspect(head)
}
