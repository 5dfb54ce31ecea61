package images

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const (
	maxExtent = 1 << 20

	// MaxDisk is the most bytes in a disk.
	MaxDisk = math.MaxUint32 * page.Size
)

type upload = connect.ClientStream[apiv1.ImportImageRequest]

// ImportImage names the image only once its layers are on two nodes of the site.
func (s *Library) ImportImage(ctx context.Context, stream *upload) (*apiv1.ImportImageResponse, error) {
	if !stream.Receive() || stream.Msg().GetHeader() == nil {
		return nil, cmp.Or(stream.Err(), fault.Invalid("an import must begin with its header"))
	}
	header := stream.Msg().GetHeader()
	name, size := header.GetName(), header.GetSizeBytes()
	if err := cmp.Or(field.CheckName("image", name), revision.ErrIfForAnother(header, s.Roster.Sites())); err != nil {
		return nil, err
	}
	if size == 0 || size > MaxDisk {
		return nil, fault.Invalid("an image has 1 to %d bytes, not %d", MaxDisk, size)
	}
	if err := s.Fleet.Bind(ctx, header); err != nil {
		return nil, err
	}
	if err := s.checkNewImage(ctx, name); err != nil {
		return nil, err
	}
	if node := s.taker(ctx, stream.Msg()); node != "" {
		return s.passUpload(ctx, node, stream)
	}
	stack := ledger.Image{Size: int64(page.Count(int64(size))) * page.Size, Private: header.GetPrivate()}
	if err := s.Ledger.Current(); err != nil {
		return nil, err
	}
	defer s.uploading(name)()
	disk := s.newErrands()
	defer disk.end()
	parent := func() ([]page.Hash, error) { return s.parent(ctx, header.GetParent(), stack.Size) }
	layers, err := s.store(ctx, disk, name, stack, parent, func(write func(int64, []byte) error) error {
		return receive(stream, uint64(stack.Size), func(offset int64, data []byte) error {
			return disk.do(func() error { return write(offset, data) })
		})
	})
	if stack.Layers = layers; err != nil {
		return nil, err
	}
	if err := s.Spread(ctx, &apiv1.StackImageRequest{Name: name, Layers: field.Texts(stack.Layers), Seen: header.GetSeen()}); err != nil {
		return nil, err
	}
	err = s.nameImage(ctx, header, ledger.NameImage{Name: name, Image: stack})
	return &apiv1.ImportImageResponse{Image: describeImage(name, s.Self.Site(), stack)}, err
}

// store makes a layer of what fill writes, on the layers that beneath returns, and returns the image's layers. They are held until the errands end.
func (s *Library) store(ctx context.Context, disk *errands, name string, stack ledger.Image,
	beneath func() ([]page.Hash, error), fill func(write func(offset int64, data []byte) error) error,
) ([]page.Hash, error) {
	var importer *image.Importer
	if err := disk.do(func() error {
		parent, err := beneath()
		if err != nil {
			return err
		}
		disk.finally(s.Depot.Hold(parent...))
		if importer, err = s.Depot.Import(stack.Size, parent); err == nil {
			disk.finally(importer.Abort)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if err := fill(importer.Write); err != nil {
		return nil, err
	}
	var layers []page.Hash
	if err := disk.do(func() (err error) {
		layers, err = importer.CommitIf(func(layer page.Hash) error {
			if disk.finally(s.Depot.Hold(layer)); !stack.Private {
				return nil
			}
			return fault.Passing(s.Site.Apply(ctx, ledger.BeginUpload{Name: name, Layer: layer}))
		})
		return err
	}); err != nil {
		return nil, fmt.Errorf("store the layer on %s: %w", s.Self, err)
	}
	return layers, nil
}

// parent fetches the layers of the image, if any, that one of the given size is to be stacked on.
func (s *Library) parent(ctx context.Context, name string, size int64) ([]page.Hash, error) {
	if name == "" {
		return nil, nil
	}
	if err := field.CheckName("parent image", name); err != nil {
		return nil, err
	}
	parent, err := s.Resolve(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case parent.Private:
		return nil, ErrPrivate(name)
	case size < parent.Size:
		return nil, fault.Invalid("an image of %d bytes cannot be stacked on %s, which has %d", size, name, parent.Size)
	case len(parent.Layers) >= field.MaxLayers:
		return nil, fault.Invalid("image %s has %d layers, which is the most that an image may have", name, field.MaxLayers)
	}
	_, err = s.Depot.Image(ctx, parent.Layers)
	return parent.Layers, fault.Passing(err)
}

// receive writes the extents up to the end marker. It checks them itself, to tell the caller's faults from the disk's.
func receive(stream *upload, size uint64, write func(offset int64, data []byte) error) error {
	var next uint64
	for stream.Receive() {
		if stream.Msg().GetEnd() {
			return nil
		}
		extent := stream.Msg().GetExtent()
		offset, length := extent.GetOffset(), uint64(len(extent.GetData()))
		switch {
		case extent == nil:
			return fault.Invalid("only extents and the end may follow an import's header")
		case offset%page.Size != 0 || length%page.Size != 0 || length > maxExtent:
			return fault.Invalid("an extent of %d bytes at offset %d is not whole blocks of %d, up to %d bytes", length, offset, page.Size, maxExtent)
		case offset < next || offset > size || length > size-offset:
			return fault.Invalid("an extent of %d bytes at offset %d is not between the one before, which ended at %d, and the image's end at %d", length, offset, next, size)
		}
		if err := write(int64(offset), extent.GetData()); err != nil {
			return fmt.Errorf("store the layer: %w", err)
		}
		next = offset + length
	}
	return cmp.Or(stream.Err(), fault.Invalid("the import stopped before its end"))
}
