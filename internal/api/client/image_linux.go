package client

import (
	"context"
	"errors"
	"io"
	"iter"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// A Source is a disk's content, such as an *image.Source. Extents may be called more than once.
type Source interface {
	Size() int64
	Extents() iter.Seq2[image.Extent, error]
}

// Import stores source as a layer on top of the parent image, if any, and names the result
// at the site of the node that takes the call. Use At to choose that site.
func (c *Client) Import(ctx context.Context, name, parent string, source Source) (*apiv1.Image, error) {
	return c.importAs(ctx, &apiv1.ImportImageRequest_Header{Name: name, Parent: parent}, source)
}

// ImportPrivate is Import for one user's disk, which the site erases unless a desktop takes it.
func (c *Client) ImportPrivate(ctx context.Context, name, parent string, source Source) (*apiv1.Image, error) {
	return c.importAs(ctx, &apiv1.ImportImageRequest_Header{Name: name, Parent: parent, Private: true}, source)
}

func (c *Client) importAs(ctx context.Context, header *apiv1.ImportImageRequest_Header, source Source) (*apiv1.Image, error) {
	header.SizeBytes = uint64(source.Size())
	if err := Bind(ctx, c, header); err != nil {
		return nil, err
	}
	var answer *apiv1.ImportImageResponse
	err := c.repeat(ctx, func(func()) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.ImportImage(ctx)
		if err != nil {
			return err
		}
		// Connect's own EOF means that the node has answered early. The source's is a fault.
		err = upload(stream.Send, header, source)
		if early := errors.Is(err, io.EOF) && errors.As(err, new(*connect.Error)); err != nil && !early {
			cancel()
			_, _ = stream.CloseAndReceive()
			return err
		}
		answer, err = stream.CloseAndReceive()
		return err
	})
	return answer.GetImage(), err
}

// upload sends the end only after all the rest, so the node never keeps part of a disk.
func upload(send func(*apiv1.ImportImageRequest) error, header *apiv1.ImportImageRequest_Header, source Source) error {
	if err := send(&apiv1.ImportImageRequest{Part: &apiv1.ImportImageRequest_Header_{Header: header}}); err != nil {
		return err
	}
	for e, err := range source.Extents() {
		if err != nil {
			return err
		}
		extent := &apiv1.ImportImageRequest_Extent{Offset: uint64(e.Offset), Data: e.Data}
		if err := send(&apiv1.ImportImageRequest{Part: &apiv1.ImportImageRequest_Extent_{Extent: extent}}); err != nil {
			return err
		}
	}
	return send(&apiv1.ImportImageRequest{Part: &apiv1.ImportImageRequest_End{End: true}})
}
