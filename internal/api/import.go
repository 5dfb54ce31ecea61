package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const (
	maxExtent = 1 << 20
	maxDisk   = math.MaxUint32 * page.Size
)

type upload = connect.ClientStream[apiv1.ImportImageRequest]

// ImportImage names the image only once its layers are on two nodes of the site.
func (s *server) ImportImage(ctx context.Context, stream *upload) (*apiv1.ImportImageResponse, error) {
	if !stream.Receive() || stream.Msg().GetHeader() == nil {
		return nil, cmp.Or(stream.Err(), invalid("an import must begin with its header"))
	}
	header := stream.Msg().GetHeader()
	name, size := header.GetName(), header.GetSizeBytes()
	if err := checkName("image", name); err != nil {
		return nil, err
	}
	if size == 0 || size > maxDisk {
		return nil, invalid("an image has 1 to %d bytes, not %d", maxDisk, size)
	}
	if err := s.bind(ctx, header); err != nil {
		return nil, err
	}
	if err := s.checkNewImage(ctx, name); err != nil {
		return nil, err
	}
	stack := ledger.Image{Size: int64(page.Count(int64(size))) * page.Size}
	parent, err := s.parent(ctx, header.GetParent(), stack.Size)
	if err != nil {
		return nil, err
	}
	defer s.Depot.Hold(parent...)()
	importer, err := s.Depot.Import(stack.Size, parent)
	if err != nil {
		return nil, err
	}
	defer importer.Abort()
	if err := receive(stream, importer, uint64(stack.Size)); err != nil {
		return nil, err
	}
	if stack.Layers, err = importer.Commit(); err != nil {
		return nil, fmt.Errorf("store the layer on %s: %w", s.self, err)
	}
	defer s.Depot.Hold(stack.Layers...)()
	if err := s.spread(ctx, &apiv1.StackImageRequest{Name: name, Layers: texts(stack.Layers), Seen: header.GetSeen()}); err != nil {
		return nil, err
	}
	err = s.set(ctx, header, ledger.NameImage{Name: name, Image: stack}, name)
	return &apiv1.ImportImageResponse{Image: describeImage(name, s.self.Site(), stack)}, err
}

// parent fetches the layers of the image, if any, that one of the given size is to be stacked on.
func (s *server) parent(ctx context.Context, name string, size int64) ([]page.Hash, error) {
	if name == "" {
		return nil, nil
	}
	if err := checkName("parent image", name); err != nil {
		return nil, err
	}
	parent, err := s.resolve(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case size < parent.Size:
		return nil, invalid("an image of %d bytes cannot be stacked on %s, which has %d", size, name, parent.Size)
	case len(parent.Layers) >= maxLayers:
		return nil, invalid("image %s has %d layers, which is the most that an image may have", name, maxLayers)
	}
	_, err = s.Depot.Image(ctx, parent.Layers)
	return parent.Layers, passing(err)
}

// receive writes the extents up to the end marker. It checks them itself, to tell the caller's faults from the disk's.
func receive(stream *upload, importer *image.Importer, size uint64) error {
	var next uint64
	for stream.Receive() {
		if stream.Msg().GetEnd() {
			return nil
		}
		extent := stream.Msg().GetExtent()
		offset, length := extent.GetOffset(), uint64(len(extent.GetData()))
		switch {
		case extent == nil:
			return invalid("only extents and the end may follow an import's header")
		case offset%page.Size != 0 || length%page.Size != 0 || length > maxExtent:
			return invalid("an extent of %d bytes at offset %d is not whole blocks of %d, up to %d bytes", length, offset, page.Size, maxExtent)
		case offset < next || offset > size || length > size-offset:
			return invalid("an extent of %d bytes at offset %d is not between the one before, which ended at %d, and the image's end at %d", length, offset, next, size)
		}
		if err := importer.Write(int64(offset), extent.GetData()); err != nil {
			return fmt.Errorf("store the layer: %w", err)
		}
		next = offset + length
	}
	return cmp.Or(stream.Err(), invalid("the import stopped before its end"))
}

// spread has the site's other nodes that are up fetch an image's layers. It fails if none of them has.
func (s *server) spread(ctx context.Context, q *apiv1.StackImageRequest) error {
	nodes := slices.Clone(s.Roster.Nodes(s.self.Site()))
	err := s.read(func(state *ledger.State) {
		nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return n == s.self || state.Nodes[n].Health != ledger.Up })
	})
	if err != nil {
		return err
	}
	if len(nodes) == 0 {
		return fmt.Errorf("image %s needs a second copy, and site %s %w", q.GetName(), s.self.Site(), ledger.ErrDegraded)
	}
	errs := make([]error, len(nodes))
	var fetching sync.WaitGroup
	for i, node := range nodes {
		fetching.Go(func() {
			if _, errs[i] = atNode(ctx, s, node, peer.StackImage, q, fetchHeader); errs[i] != nil {
				s.Log.Warn("a node did not fetch an imported image", "image", q.GetName(), "node", node, "error", errs[i])
			}
		})
	}
	fetching.Wait()
	if !slices.Contains(errs, nil) {
		return errorf(connect.CodeOf(errs[0]), "image %s was not named, because no second node took a copy: %s", q.GetName(), client.Message(errs[0]))
	}
	return nil
}
